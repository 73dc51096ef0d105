"""Runs the audit, whose clients and checker share no code with the other tests."""

import os
import subprocess

from harness.promise import mark_ci, mark_slow, mark_timed
from harness.support import LAUNCHER, ROOT_DIRECTORY


def run_audit(directory, *flags):
    command = [ROOT_DIRECTORY / "system-tests/audit/run", f"--checkout={LAUNCHER.parents[1]}"]
    subprocess.run([*command, *flags], env=os.environ | {"TMPDIR": str(directory)}, check=True)


@mark_ci
@mark_timed
def test_each_fault(directory):
    run_audit(directory, "--seed=1", "--duration=0", "--base-port=25000")


@mark_slow
def test_recoveries(directory):
    run_audit(directory, "--seed=1", "--recoveries")
