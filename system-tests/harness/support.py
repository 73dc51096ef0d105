"""Logging, polling, background threads and the entry point of a test."""

import json
import os
import signal
import sys
import threading
import time
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
LAUNCHER = Path(os.environ.get("FLOTILLA_LAUNCHER", ROOT_DIRECTORY / "bin" / "flotilla"))


class TestFailure(Exception):
    """The product did not do what the test requires."""


def log_event(message):
    """Prints message with the Unix time, for comparison with the logs of the nodes."""
    sys.stderr.write(f"{time.time():.3f} {message}\n")
    sys.stderr.flush()


def check_condition(condition, message):
    if not condition:
        raise TestFailure(message)


def poll_until(get_result, timeout_seconds, interval_seconds=0.1):
    """Returns the first true value of get_result, or its last one after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_until(description, get_result, timeout_seconds, interval_seconds=0.1):
    """Polls get_result and returns its first true value."""
    result = poll_until(get_result, timeout_seconds, interval_seconds)
    check_condition(
        result, f"Timed out waiting until {description}: timeout_seconds={timeout_seconds}"
    )
    return result


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class RepeatingTask:
    """Calls run_step on a thread until it is stopped, and keeps the first exception."""

    def __init__(self, name, run_step):
        self._name = name
        self._run_step = run_step
        self._stop_requested = threading.Event()
        self._error = None
        self._thread = threading.Thread(target=self._run_steps, name=name, daemon=True)
        self._thread.start()

    def _run_steps(self):
        try:
            while not self._stop_requested.is_set():
                self._run_step()
        except Exception as error:
            self._error = error

    def raise_error(self):
        if self._error:
            raise self._error

    def request_stop(self):
        self._stop_requested.set()

    def wait_for_stop(self, timeout_seconds):
        """Lets the current step finish, and raises the exception of a failed step."""
        self.request_stop()
        self._thread.join(timeout_seconds)
        self.raise_error()
        check_condition(
            not self._thread.is_alive(),
            f"The {self._name} did not finish: timeout_seconds={timeout_seconds}",
        )


def print_report(report):
    print(json.dumps(report, indent=2, sort_keys=True))


def run_test(test_function, arguments):
    """Prints the report that test_function returns, and exits with 1 if it fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        print_report(test_function(arguments))
    except TestFailure as failure:
        log_event(f"FAILED: {failure}")
        print("0 passed, 1 failed")
        sys.exit(1)
    print("1 passed, 0 failed")
