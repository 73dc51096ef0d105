"""Runs the cases in cases/, each in its own process and namespaces. run-cases starts it."""

import argparse
import concurrent.futures
import contextlib
import importlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from harness import network
from harness.case_cluster import CaseCluster
from harness.promise import PromiseBroken
from harness.support import TestFailure

CASE_DIRECTORY = Path(__file__).resolve().parent / "cases"
CASE_TIMEOUT_SECONDS = 1500
HELD, BROKEN, SETUP_FAILED = 0, 10, 11


def find_cases():
    """Returns the test functions by MODULE.NAME."""
    return {
        f"{path.stem}.{name.removeprefix('test_')}": function
        for path in sorted(CASE_DIRECTORY.glob("*.py"))
        for name, function in vars(importlib.import_module(f"cases.{path.stem}")).items()
        if name.startswith("test_")
    }


def read_expected_failures(cases):
    lines = (CASE_DIRECTORY / "expected-failures.txt").read_text().splitlines()
    names = {line for line in lines if line and not line.startswith("#")}
    if unknown_names := sorted(names - cases.keys()):
        sys.exit(f"error: expected-failures.txt has unknown cases: {unknown_names}")
    return names


def select_cases(cases, arguments):
    names = []
    for selector in arguments.names or cases:
        matches = [name for name in cases if selector in (name, name.partition(".")[0])]
        if not matches:
            sys.exit(f"error: no case or module is named '{selector}'; --list prints the cases")
        names += matches
    return [name for name in names if not (arguments.quick and hasattr(cases[name], "is_slow"))]


def execute_case(test_function, arguments):
    """Runs in the case's own process, and returns its exit status and the cause of a failure."""

    def raise_timeout(*_):
        raise TestFailure(f"The case was interrupted or exceeded {CASE_TIMEOUT_SECONDS} s")

    network.enter_private_namespaces()
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, raise_timeout)
    signal.alarm(CASE_TIMEOUT_SECONDS)
    try:
        with CaseCluster(arguments.execute_in, arguments.control) as cluster:
            test_function(cluster)
    except PromiseBroken as error:
        return BROKEN, str(error)
    except Exception as error:
        traceback.print_exc()
        return SETUP_FAILED, repr(error)
    return HELD, ""


def run_case(name, is_failure_expected, output_directory, arguments):
    """Prints the result, and returns passed, known or failed."""
    directory = output_directory / name
    directory.mkdir()
    (directory / "cause").touch()
    command = [sys.executable, __file__, name, f"--execute-in={directory}"]
    command += ["--control"] if arguments.control else []
    start_time = time.monotonic()
    with (directory / "case.log").open("w") as log:
        result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    shutil.rmtree(directory / "nodes", ignore_errors=True)
    outcome, text = {
        (HELD, False): ("passed", "held"),
        (HELD, True): ("passed", "HELD, BUT IS LISTED AS AN EXPECTED FAILURE"),
        (BROKEN, False): ("failed", "BROKEN"),
        (BROKEN, True): ("known", "BROKEN, AS EXPECTED"),
    }.get((result.returncode, is_failure_expected), ("failed", "SETUP FAILED"))
    detail = (directory / "cause").read_text()[:400]
    print(f"{name} ({time.monotonic() - start_time:.0f} s): {text}. {detail}\n", end="", flush=True)
    if outcome != "failed" and not arguments.directory:
        shutil.rmtree(directory)
    return outcome


def run_cases(names, expected_failures, arguments):
    output_directory = arguments.directory or Path(tempfile.mkdtemp(prefix="flotilla-cases-"))
    output_directory.mkdir(parents=True, exist_ok=True)

    def run_named_case(name):
        is_failure_expected = name in expected_failures and not arguments.control
        return run_case(name, is_failure_expected, output_directory.resolve(), arguments)

    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(run_named_case, names))
    print(f"Expected failures: {outcomes.count('known')}")
    print(f"{outcomes.count('passed')} passed, {outcomes.count('failed')} failed")
    with contextlib.suppress(OSError):
        output_directory.rmdir()
    if "failed" in outcomes:
        sys.exit(f"error: the logs are in {output_directory}")


def main():
    parser = argparse.ArgumentParser(prog="system-tests/fault-tests/run-cases")
    parser.add_argument("names", nargs="*", metavar="MODULE[.CASE]", help="default: all cases")
    parser.add_argument("--list", action="store_true", help="print the names, and run nothing")
    parser.add_argument("--quick", action="store_true", help="skip the cases that take minutes")
    parser.add_argument("--control", action="store_true", help="leave out each case's trigger")
    parser.add_argument("--jobs", type=int, default=1, help="cases at a time (default: 1)")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps all logs")
    parser.add_argument("--execute-in", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    cases = find_cases()
    names = select_cases(cases, arguments)
    if arguments.list:
        print("\n".join(names))
    elif arguments.execute_in:
        exit_status, cause = execute_case(cases[names[0]], arguments)
        (arguments.execute_in / "cause").write_text(cause)
        sys.stdout.flush()
        # The destructors of librdkafka's clients would wait for the killed nodes.
        os._exit(exit_status)
    else:
        run_cases(names, read_expected_failures(cases), arguments)


main()
