"""A cluster of real processes, driven only through `flotilla local`, signals and the admin API."""

import http.client
import json
import os
import random
import shutil
import signal
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from harness.launcher import Launcher
from harness.local_cluster import LocalCluster, is_process_alive, list_thread_states

CLOCK_SCRIPT = Path(__file__).resolve().with_name("node_clock.sh")
NODE_HEAP_MB = 256
WAIT_TIMEOUT_SECONDS = 60

_pausing_thread_ids: set[int] = set()


class AdminRefusal(Exception):
    """The admin API answered with a status that is not retriable."""


@contextmanager
def pause_timeouts():
    """Pauses `wait_until` timeouts of other threads, while the caller withholds a majority."""
    _pausing_thread_ids.add(threading.get_ident())
    try:
        yield
    finally:
        _pausing_thread_ids.remove(threading.get_ident())


def wait_until(get_result, description, timeout_seconds=WAIT_TIMEOUT_SECONDS):
    """Returns the first true result of `get_result`."""
    poll_time = time.monotonic()
    deadline = poll_time + timeout_seconds
    while not (result := get_result()):
        previous_time, poll_time = poll_time, time.monotonic()
        if _pausing_thread_ids - {threading.get_ident()}:
            deadline += poll_time - previous_time
        if poll_time > deadline or timeout_seconds == 0:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.05)
    return result


def remove_faketime_objects(pid):
    """libfaketime leaks these after SIGKILL, and then fails in a process that reuses `pid`."""
    for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
        Path("/dev/shm", name).unlink(missing_ok=True)


class Cluster(LocalCluster):
    def __init__(self, directory, checkout):
        self._clock_directory = directory.with_name("clocks")
        self._clock_directory.mkdir()
        self.build_directory = None
        self._suspended_ids = set()
        self._deleted_ids = set()
        launcher = Launcher(checkout / "bin/flotilla", environment=self.create_environment())
        super().__init__(launcher, directory)

    def start_cluster(self, node_count, group_count, base_port):
        flags = [f"--node-heap-mb={NODE_HEAP_MB}", "--node-processors=2"]
        super().start_cluster(node_count, group_count, base_port, *flags)
        # Later commands use this build, even if the sources change during the run.
        arguments = Path(f"/proc/{self.pids[1]}/cmdline").read_text().split("\0")
        (build_option,) = [a for a in arguments if a.startswith("-Dflotilla.build=")]
        self.build_directory = Path(build_option.partition("=")[2])
        self.launcher.environment = self.create_environment()

    def add_node(self):
        self.add_nodes(1)
        return max(self.nodes)

    def kill_nodes(self, node_ids):
        pids = [self.pids[node_id] for node_id in node_ids]
        super().kill_nodes(node_ids)
        for pid in pids:
            remove_faketime_objects(pid)

    def delete_node(self, node_id):
        self._deleted_ids.add(node_id)
        self.kill_nodes([node_id])
        shutil.rmtree(self.get_data_directory(node_id))

    def suspend_nodes(self, node_ids):
        """Returns when every thread of the nodes has stopped."""
        self._suspended_ids.update(node_ids)
        pids = [self.pids[node_id] for node_id in node_ids]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(
            lambda: all(set(list_thread_states(pid)) == {"T"} for pid in pids),
            f"SIGSTOP of {pids=}",
        )

    def resume_nodes(self, node_ids):
        for node_id in node_ids:
            os.kill(self.pids[node_id], signal.SIGCONT)
        self._suspended_ids.difference_update(node_ids)

    def list_running_ids(self):
        return sorted(self.pids)

    def list_crashed_ids(self):
        return [node_id for node_id, pid in self.pids.items() if not is_process_alive(pid)]

    def create_backup(self, node_id, destination):
        """Copies the data and the state directory, without the files that only reserve space."""
        source = self.get_data_directory(node_id).parent
        self.suspend_nodes([node_id])
        shutil.copytree(source, destination, ignore=shutil.ignore_patterns("reserve"))
        self.resume_nodes([node_id])

    def set_clock_offset(self, node_id, offset_seconds):
        """Shifts the wall clock of one node's process, within about a second."""
        path = self._clock_directory / f"{node_id}.new"
        path.write_text(f"{offset_seconds:+d}\n")
        path.replace(path.with_suffix(""))

    def create_environment(self):
        return {
            # Saves 5 s of CPU time at each of the many starts of a node.
            "FLOTILLA_JAVA_OPTIONS": "-XX:+UnlockExperimentalVMOptions -XX:-AOTCompileEagerly",
            **os.environ,
            "FLOTILLA_BUILD": str(self.build_directory or ""),
            "BASH_ENV": str(CLOCK_SCRIPT),
            "AUDIT_CLOCK_DIRECTORY": str(self._clock_directory),
        }

    def get_kafka_port(self, node_id):
        return int(self.nodes[node_id]["kafka_address"].rpartition(":")[2])

    def list_kafka_ports(self):
        return [self.get_kafka_port(node["id"]) for node in self._list_present_nodes()]

    def get_bootstrap_servers(self):
        return ",".join(node["kafka_address"] for node in self._list_present_nodes())

    def get_data_directory(self, node_id):
        return Path(self.nodes[node_id]["data_directory"])

    def recover_group(self, group):
        addresses = ",".join(self.nodes[node_id]["admin_address"] for node_id in self.pids)
        self.launcher.run_command(
            "group", "recover", group, "--accept-data-loss", "--admin", addresses
        )

    def call_admin(self, path, body=None):
        """Repeats the request at random nodes until one answers it."""
        return wait_until(lambda: self.try_admin_call(path, body), f"an answer to {path} {body}")

    def try_admin_call(self, path, body=None):
        """Returns the response of a random node, or None if it is unavailable."""
        node_ids = sorted(set(self.pids) - self._suspended_ids)
        if not node_ids:
            return None
        connection = http.client.HTTPConnection(
            self.nodes[random.choice(node_ids)]["admin_address"], timeout=3
        )
        try:
            if body is None:
                connection.request("GET", path)
            else:
                connection.request(
                    "POST", path, json.dumps(body), {"Content-Type": "application/json"}
                )
            response = connection.getresponse()
            document = json.load(response)
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()
        if response.status == 503:
            return None
        if response.status >= 300:
            raise AdminRefusal(f"{path} {body}: status={response.status} {document}")
        return document

    def _list_present_nodes(self):
        return [node for node_id, node in self.nodes.items() if node_id not in self._deleted_ids]
