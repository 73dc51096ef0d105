"""The pytest options and fixtures of the system tests."""

import argparse
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.case_cluster import CaseCluster
from harness.isolation import IsolatedTest, TestIsolator


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("flotilla")
    group.addoption(
        "--control",
        action="store_true",
        help="leave out each case's trigger, so that no failure is expected",
    )
    group.addoption("--directory", type=Path, help="a new directory that keeps all logs")
    group.addoption("--execute-in", type=Path, help=argparse.SUPPRESS)


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config: pytest.Config) -> None:
    config.option.runxfail |= config.option.control
    plugin = IsolatedTest(config) if config.option.execute_in else TestIsolator(config)
    config.pluginmanager.register(plugin)


@pytest.fixture(name="directory")
def get_directory(pytestconfig: pytest.Config) -> Path:
    """The test's own directory, which is kept after a failure."""
    return pytestconfig.option.execute_in


@pytest.fixture(name="cluster")
def create_cluster(pytestconfig: pytest.Config, directory: Path) -> Iterator[CaseCluster]:
    """A cluster without nodes."""
    with CaseCluster(directory, pytestconfig.option.control) as cluster:
        yield cluster
