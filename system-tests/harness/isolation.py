"""Runs each test in its own pytest process, in new namespaces.

The kernel removes all that a test has started when that process ends. Its reports go through a
file to the outer pytest, which publishes them as its own.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NoReturn

import pytest

from harness import network
from harness.support import TestFailure

REPORT_FILE_NAME = "reports.json"
LOG_FILE_NAME = "case.log"
LOG_TAIL_CHARACTERS = 4000


class TestIsolator:
    """The plugin of the outer pytest, and of its xdist workers."""

    def __init__(self, config: pytest.Config) -> None:
        self._config = config

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_protocol(self, item: pytest.Item) -> bool:
        item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
        directory = self._create_directory(item)
        reports = self._run_test(item, directory)
        if "cluster" in getattr(item, "fixturenames", ()):
            # The data of a case can have gigabytes, so only its logs are kept.
            shutil.rmtree(directory / "nodes", ignore_errors=True)
        for report in reports:
            if report.failed:
                log_path = directory / LOG_FILE_NAME
                log_tail = log_path.read_text(errors="replace")[-LOG_TAIL_CHARACTERS:]
                report.sections.append((f"end of {log_path}", log_tail))
            if report.passed and hasattr(report, "wasxfail"):
                # JUnit XML has no such outcome, and takes the properties from the last report.
                reports[-1].user_properties.append(("unexpected_pass", report.wasxfail))
            item.ihook.pytest_runtest_logreport(report=report)
        if not (self._config.option.directory or any(report.failed for report in reports)):
            shutil.rmtree(directory)
        item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
        return True

    def _create_directory(self, item: pytest.Item) -> Path:
        name = re.sub(r"[^\w.]+", "-", f"{item.path.stem}.{item.name.removeprefix('test_')}")
        if not self._config.option.directory:
            return Path(tempfile.mkdtemp(prefix=f"flotilla-{name}-"))
        directory = self._config.option.directory.resolve() / name.rstrip("-")
        if directory.exists():
            raise pytest.UsageError(f"--directory already has the logs of this test: {directory}")
        directory.mkdir(parents=True)
        return directory

    def _run_test(self, item: pytest.Item, directory: Path) -> list[pytest.TestReport]:
        command = [*network.get_isolation_prefix(), sys.executable, "-m", "pytest", item.nodeid]
        command += [
            "--capture=no",
            "--no-header",
            "-pno:cacheprovider",
            f"--execute-in={directory}",
        ]
        command += ["--control"] if self._config.option.control else []
        command += [f"--set={assignment}" for assignment in self._config.option.assignments]
        command += [f"--timeout={self._config.option.timeout_seconds}"]
        with (directory / LOG_FILE_NAME).open("w") as log:
            exit_status = subprocess.call(
                command, cwd=self._config.rootpath, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        report_path = directory / REPORT_FILE_NAME
        if not report_path.exists():
            message = f"The test's process has ended without a report: {exit_status=}"
            return [pytest.TestReport(item.nodeid, item.location, {}, "failed", message, "call")]
        reports = [
            self._config.hook.pytest_report_from_serializable(config=self._config, data=data)
            for data in json.loads(report_path.read_text())
        ]
        for report in reports:
            # JSON has turned the location and reason of a skipped test into a list.
            if isinstance(report.longrepr, list):
                report.longrepr = tuple(report.longrepr)
        return reports


class IsolatedTest:
    """The plugin of the pytest that executes one test."""

    def __init__(self, config: pytest.Config) -> None:
        self._config = config
        self._reports: list[dict[str, object]] = []

    def pytest_sessionstart(self) -> None:
        network.set_up_router()
        for signal_number in (signal.SIGALRM, signal.SIGTERM):
            signal.signal(signal_number, raise_timeout)
        signal.alarm(self._config.option.timeout_seconds)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        print(report.longreprtext, flush=True)
        crash = getattr(report.longrepr, "reprcrash", None)
        if crash and hasattr(report, "wasxfail"):
            report.wasxfail = crash.message[:400]
        self._reports.append(
            self._config.hook.pytest_report_to_serializable(config=self._config, report=report)
        )

    def pytest_runtest_logfinish(self) -> NoReturn:
        (self._config.option.execute_in / REPORT_FILE_NAME).write_text(json.dumps(self._reports))
        sys.stdout.flush()
        # The destructors of librdkafka's clients would wait for the killed nodes.
        os._exit(0)


def raise_timeout(*_: object) -> NoReturn:
    raise TestFailure("The test was interrupted or has exceeded --timeout")
