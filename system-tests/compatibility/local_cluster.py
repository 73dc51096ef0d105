"""A temporary cluster from `flotilla local`, and helpers that both suites use."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

from harness.support import LAUNCHER, check_condition, wait_until

SUITE_DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 180


def run_command(command, input_text="", timeout_seconds=TIMEOUT_SECONDS):
    """Returns the standard output of command, which must succeed."""
    result = subprocess.run(
        command, input=input_text, capture_output=True, text=True, timeout=timeout_seconds
    )
    check_condition(
        result.returncode == 0,
        f"Command failed: exit_status={result.returncode} arguments={command[-12:]}\n"
        + result.stdout[-2000:]
        + result.stderr[-4000:],
    )
    return result.stdout


def get_java_command(class_path, main_class):
    return [
        f"{os.environ['JAVA_HOME']}/bin/java",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-Xmx256m",
        "-XX:-UsePerfData",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
        "--class-path",
        class_path,
        main_class,
    ]


class LocalCluster:
    def __init__(self, directory):
        self.directory = directory
        status = json.loads(self.run_local_command("status", "--json"))
        self.bootstrap_servers = status["bootstrap_servers"]
        self._admin_addresses = status["admin"]
        self._live_nodes = self._list_nodes()

    def _list_nodes(self):
        status = json.loads(self.run_local_command("status", "--json"))
        return {node["id"]: node for node in status["nodes"]}

    def get_live_address(self):
        return next(iter(self._live_nodes.values()))["kafka_address"]

    def run_local_command(self, *arguments):
        return run_command(
            [LAUNCHER, "local", *arguments, "--directory", self.directory / "cluster"]
        )

    def run_admin_command(self, *arguments):
        command = [LAUNCHER, *arguments, "--json", "--admin", self._admin_addresses]
        return json.loads(run_command(command))

    def kill_leader(self, group_id):
        def find_leader_id():
            groups = self.run_admin_command("status")["groups"]
            return next(group.get("leader") for group in groups if group["id"] == group_id)

        leader_id = wait_until(f"group {group_id} has a leader", find_leader_id, TIMEOUT_SECONDS)
        os.kill(self._live_nodes.pop(leader_id)["pid"], signal.SIGKILL)

    def restart_killed_nodes(self):
        self.run_local_command("start")
        self._live_nodes = self._list_nodes()


@contextlib.contextmanager
def start_cluster(directory, node_count, group_count):
    location = ["--directory", directory / "cluster"]
    size = ["--nodes", str(node_count), "--groups", str(group_count)]
    try:
        # The launcher may have to build first.
        run_command(
            [LAUNCHER, "local", "start", *location, *size, "--base-port", "22000"],
            timeout_seconds=900,
        )
        yield LocalCluster(directory)
    finally:
        subprocess.run([LAUNCHER, "local", "stop", *location], stdout=subprocess.DEVNULL)
