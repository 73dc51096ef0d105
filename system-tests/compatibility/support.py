"""The cluster and the commands that the compatibility tests share."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from harness.launcher import Launcher
from harness.local_cluster import LocalCluster
from harness.support import LAUNCHER, check_condition, wait_until

SUITE_DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 180
BASE_PORT = 22000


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


class CompatibilityCluster(LocalCluster):
    def get_live_address(self):
        return self.nodes[self.list_running_ids()[0]]["kafka_address"]

    def run_admin_command(self, *arguments):
        return self.launcher.run_json(*arguments, "--admin", self.admin_addresses)

    def kill_leader(self, group_id):
        def find_leader_id():
            groups = self.run_admin_command("status")["groups"]
            return next(group.get("leader") for group in groups if group["id"] == group_id)

        leader_id = wait_until(f"group {group_id} has a leader", find_leader_id, TIMEOUT_SECONDS)
        os.kill(self.pids.pop(leader_id), signal.SIGKILL)


@contextlib.contextmanager
def start_cluster(directory, node_count, group_count):
    launcher = Launcher(LAUNCHER, timeout_seconds=TIMEOUT_SECONDS)
    with CompatibilityCluster(launcher, directory / "cluster") as cluster:
        cluster.start_cluster(node_count, group_count, BASE_PORT)
        yield cluster
