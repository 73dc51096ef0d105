"""The pytest options and fixtures of the system tests."""

import argparse
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.case_cluster import CaseCluster
from harness.isolation import IsolatedTest, TestIsolator
from harness.ordering import DurationRecorder, TestSorter
from harness.support import check_condition


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("flotilla")
    group.addoption(
        "--control",
        action="store_true",
        help="leave out each case's trigger, so that no failure is expected",
    )
    group.addoption("--directory", type=Path, help="a new directory that keeps all logs")
    group.addoption(
        "--set",
        action="append",
        default=[],
        dest="assignments",
        metavar="NAME=VALUE",
        help="replace an argument of a scenario, such as seed=7",
    )
    group.addoption(
        "--timeout",
        type=int,
        default=1500,
        dest="timeout_seconds",
        help="of each test (default: 1500)",
    )
    group.addoption("--execute-in", type=Path, help=argparse.SUPPRESS)


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config: pytest.Config) -> None:
    config.option.runxfail |= config.option.control
    if config.option.execute_in:
        config.pluginmanager.register(IsolatedTest(config))
    else:
        config.pluginmanager.register(TestIsolator(config))
        is_worker = hasattr(config, "workerinput")
        config.pluginmanager.register(TestSorter() if is_worker else DurationRecorder(config))


@pytest.fixture(name="directory")
def get_directory(pytestconfig: pytest.Config) -> Path:
    """The test's own directory, which is kept after a failure."""
    return pytestconfig.option.execute_in


@pytest.fixture(name="create_arguments")
def get_argument_factory(
    pytestconfig: pytest.Config, directory: Path
) -> Callable[..., argparse.Namespace]:
    """A function that applies --set to a scenario's default arguments, and adds `directory`."""

    def create_arguments(**values: int | str) -> argparse.Namespace:
        for assignment in pytestconfig.option.assignments:
            name, _, value = assignment.partition("=")
            check_condition(name in values, f"--set {assignment}: expected one of {list(values)}")
            values[name] = type(values[name])(value)
        return argparse.Namespace(directory=directory, **values)

    return create_arguments


@pytest.fixture(name="cluster")
def create_cluster(pytestconfig: pytest.Config, directory: Path) -> Iterator[CaseCluster]:
    """A cluster without nodes."""
    with CaseCluster(directory, pytestconfig.option.control) as cluster:
        yield cluster
