"""Starts the longest tests of a parallel run first, by their durations in earlier runs."""

from typing import Any

import pytest

DURATIONS_KEY = "flotilla/durations"
DEFAULT_SECONDS = 60
DEFAULT_SLOW_SECONDS = 300


class DurationRecorder:
    """The plugin of the xdist controller. All workers get one copy, so that their orders agree."""

    def __init__(self, config: pytest.Config) -> None:
        self._config = config
        self._new_durations: dict[str, float] = {}

    def pytest_sessionstart(self) -> None:
        self._earlier_durations = self._config.cache.get(DURATIONS_KEY, {})

    def pytest_configure_node(self, node: Any) -> None:
        node.workerinput[DURATIONS_KEY] = self._earlier_durations

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.when == "call" and not report.failed:
            self._new_durations[report.nodeid] = report.duration

    def pytest_sessionfinish(self) -> None:
        cache = self._config.cache
        cache.set(DURATIONS_KEY, cache.get(DURATIONS_KEY, {}) | self._new_durations)


class TestSorter:
    """The plugin of an xdist worker."""

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, config: Any, items: list[pytest.Item]) -> None:
        def estimate_seconds(item: pytest.Item) -> float:
            default = DEFAULT_SLOW_SECONDS if item.get_closest_marker("slow") else DEFAULT_SECONDS
            return config.workerinput[DURATIONS_KEY].get(item.nodeid, default)

        items.sort(key=estimate_seconds, reverse=True)
        # xdist first assigns two consecutive tests to each worker, so the second is a short one.
        for worker_index in range(min(config.workerinput["workercount"], len(items) // 2)):
            items.insert(2 * worker_index + 1, items.pop())
