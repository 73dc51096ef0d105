"""A cluster on loopback, whose processes `flotilla local` starts."""

import os
import signal
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Self

from harness.launcher import Launcher
from harness.support import wait_until

EXIT_TIMEOUT_SECONDS = 60


def list_thread_states(pid: int) -> list[str]:
    states = []
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        try:
            states.append(path.read_text().rpartition(")")[2].split()[0])
        except OSError:
            continue  # The thread has exited.
    return states


def is_process_alive(pid: int) -> bool:
    return any(state not in "ZX" for state in list_thread_states(pid))


class LocalCluster:
    """Leaving the context stops the nodes."""

    def __init__(self, launcher: Launcher, directory: Path) -> None:
        self.launcher = launcher
        self.directory = directory
        self.bootstrap_servers = ""
        self.admin_addresses = ""
        # The entries of `local status` after the last start of a process, by node ID.
        self.nodes: dict[int, dict[str, Any]] = {}
        # Of the nodes that are expected to run.
        self.pids: dict[int, int] = {}
        self._start_flags: list[str] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._has_started():
            self.stop_cluster()

    def start_cluster(self, node_count: int, group_count: int, base_port: int, *flags: str) -> None:
        size_flags = [f"--nodes={node_count}", f"--groups={group_count}"]
        self._start_flags = [*size_flags, f"--base-port={base_port}", *flags]
        self.restart_cluster()

    def restart_cluster(self) -> None:
        """Starts the nodes that are not running."""
        self._start_processes("start", *self._start_flags)

    def start_node(self, node_id: int) -> None:
        self._start_processes("start-node", "--node", node_id)

    def add_nodes(self, node_count: int) -> None:
        self._start_processes("add-nodes", "--count", node_count)

    def stop_node(self, node_id: int) -> None:
        self._run_local_command("stop-node", "--node", node_id)
        del self.pids[node_id]

    def stop_cluster(self) -> None:
        self._run_local_command("stop")
        self.pids.clear()

    def kill_nodes(self, node_ids: Iterable[int]) -> None:
        """Returns when the processes have exited."""
        pids = [self.pids.pop(node_id) for node_id in node_ids]
        for pid in filter(is_process_alive, pids):
            os.kill(pid, signal.SIGKILL)
        wait_until(
            f"{pids=} have exited",
            lambda: not any(map(is_process_alive, pids)),
            EXIT_TIMEOUT_SECONDS,
            interval_seconds=0.05,
        )

    def kill_cluster(self) -> None:
        """Also ends the nodes that an interrupted command has started."""
        if self._has_started():
            self._refresh_nodes()
        self.kill_nodes(self.list_running_ids())

    def list_running_ids(self) -> list[int]:
        return sorted(self.pids)

    def _has_started(self) -> bool:
        return (self.directory / "logs").exists()

    def _start_processes(self, *arguments: object) -> None:
        self._run_local_command(*arguments)
        self._refresh_nodes()

    def _refresh_nodes(self) -> None:
        status = self._run_local_command("status")
        self.bootstrap_servers, self.admin_addresses = status["bootstrap_servers"], status["admin"]
        self.nodes = {node["id"]: node for node in status["nodes"]}
        self.pids.update({node["id"]: node["pid"] for node in status["nodes"] if node["running"]})

    def _run_local_command(self, *arguments: object) -> Any:
        return self.launcher.run_json("local", *arguments, "--directory", self.directory)
