"""Runs the audit, whose clients and checker share no code with the other tests."""

import os
import subprocess

from harness.promise import mark_slow, mark_timed
from harness.support import LAUNCHER, ROOT_DIRECTORY, check_condition


def run_audit(directory, *flags):
    command = [ROOT_DIRECTORY / "system-tests/audit/run", f"--checkout={LAUNCHER.parents[1]}"]
    environment = os.environ | {"TMPDIR": str(directory)}
    result = subprocess.run([*command, *flags], env=environment, stdout=subprocess.PIPE, text=True)
    print(result.stdout)
    # One line, because the summary of CI shows only the first line of a failure.
    failures = [line.strip() for line in result.stdout.splitlines() if not line.startswith("PASS")]
    check_condition(result.returncode == 0, f"exit_status={result.returncode}: {failures}")


@mark_slow
@mark_timed
def test_each_fault(directory):
    run_audit(directory, "--seed=1", "--duration=0", "--base-port=25000")


@mark_slow
def test_recoveries(directory):
    run_audit(directory, "--seed=1", "--recoveries")
