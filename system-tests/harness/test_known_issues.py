"""The tests that docs/known-issues.md names are exactly the cases that are expected to fail."""

import fnmatch
import re

from harness.support import ROOT_DIRECTORY

MARKED_TEST = re.compile(r"^@mark_expected_failure\n(?:@.*\n)*def test_(\w+)", re.MULTILINE)
# A name without a module has the module of its predecessor.
CASE_PATTERN = re.compile(r"`([a-z0-9_]*)\.([\w*]+)`(?! fails at times)")


def list_marked_cases():
    paths = (ROOT_DIRECTORY / "system-tests/cases").glob("*.py")
    return {
        f"{path.stem}.{name}" for path in paths for name in MARKED_TEST.findall(path.read_text())
    }


def list_case_patterns():
    patterns, module = [], ""
    for line in (ROOT_DIRECTORY / "docs/known-issues.md").read_text().splitlines():
        last_cell = line.split("|")[-2] if line.startswith("|") else ""
        for named_module, name in CASE_PATTERN.findall(last_cell):
            module = named_module or module
            patterns.append(f"{module}.{name}")
    return patterns


def test_each_expected_failure_is_listed():
    cases = list_marked_cases()
    listed = {case for pattern in list_case_patterns() for case in fnmatch.filter(cases, pattern)}
    assert cases
    assert sorted(cases - listed) == []


def test_each_listed_case_is_expected_to_fail():
    cases = list_marked_cases()
    assert [pattern for pattern in list_case_patterns() if not fnmatch.filter(cases, pattern)] == []
