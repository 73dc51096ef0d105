"""Runs a node on unusual file systems and JVM options."""

import subprocess
from pathlib import Path

from harness.promise import mark_ci


@mark_ci
def test_environments():
    subprocess.run([Path(__file__).with_name("environments"), "26000"], check=True)
