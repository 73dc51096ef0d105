"""The outcome of an isolated test reaches the outer pytest, and its JUnit XML."""

import subprocess
import sys
from xml.etree import ElementTree

import pytest

from harness.promise import mark_ci
from harness.support import ROOT_DIRECTORY

SAMPLE_TESTS = """
import os
from harness.promise import check_equal, mark_expected_failure

def test_held(): pass
def test_broken(): check_equal(1, 2)
@mark_expected_failure
def test_expected_failure(): check_equal(1, 2)
@mark_expected_failure
def test_unexpected_pass(): pass
@mark_expected_failure
def test_failed_setup(): raise OSError()
@mark_expected_failure
def test_early_exit(): os._exit(0)
"""
EXPECTED_TAGS = {
    "test_held": [],
    "test_broken": ["failure"],
    "test_expected_failure": ["skipped"],
    "test_unexpected_pass": ["properties"],
    "test_failed_setup": ["failure"],
    "test_early_exit": ["failure"],
}
CONTROL_TAGS = EXPECTED_TAGS | {"test_expected_failure": ["failure"], "test_unexpected_pass": []}


@mark_ci
@pytest.mark.parametrize(
    ("flag", "expected"),
    [("-n0", EXPECTED_TAGS), ("-n2", EXPECTED_TAGS), ("--control", CONTROL_TAGS)],
    ids=["serial", "parallel", "control"],
)
def test_outcomes(directory, flag, expected):
    (directory / "test_sample.py").write_text(SAMPLE_TESTS)
    (directory / "pytest.ini").write_text(
        f"[pytest]\naddopts = -p harness.plugin\npythonpath = '{ROOT_DIRECTORY}/system-tests'\n"
    )

    command = [sys.executable, "-m", "pytest", "--junitxml=results.xml", flag]
    exit_status = subprocess.call([*command, "--directory=logs"], cwd=directory)

    assert exit_status == pytest.ExitCode.TESTS_FAILED
    tests = ElementTree.parse(directory / "results.xml").iter("testcase")
    assert {test.get("name"): [child.tag for child in test] for test in tests} == expected
