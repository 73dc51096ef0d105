"""A launcher and a local cluster that it runs."""

import contextlib
import json
import random
import socket
import subprocess

from harness.launcher import Launcher
from harness.local_cluster import LocalCluster
from harness.support import log_event

PEER_PORT_OFFSET = 348
ADMIN_PORT_OFFSET = 548


def is_port_free(port):
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


def find_base_port(node_count):
    """Chooses below the ephemeral range, where no outgoing connection takes a port."""
    offsets = [
        offset + index
        for offset in (0, PEER_PORT_OFFSET, ADMIN_PORT_OFFSET)
        for index in range(node_count)
    ]
    return next(
        port
        for port in random.sample(range(12_000, 31_000), 100)
        if all(is_port_free(port + offset) for offset in offsets)
    )


class Installation:
    """Runs commands in `directory`. Leaving the context stops every process that it started."""

    def __init__(self, launcher_path, directory, base_port, environment):
        self.launcher = Launcher(launcher_path, directory=directory, environment=environment)
        self.cluster = LocalCluster(self.launcher, directory / "cluster")
        self.directory = directory
        self.base_port = base_port
        self._processes = []
        self.select_nodes([1])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self._processes:
            process.kill()
            process.wait()
        self.cluster.__exit__()

    def format_addresses(self, node_ids, port_offset=0):
        return ",".join(
            f"127.0.0.1:{self.base_port + port_offset + node_id - 1}" for node_id in node_ids
        )

    def select_nodes(self, node_ids):
        """Later commands connect to these nodes."""
        self.launcher.environment["FLOTILLA_BOOTSTRAP"] = self.format_addresses(node_ids)
        self.launcher.environment["FLOTILLA_ADMIN"] = self.format_addresses(
            node_ids, ADMIN_PORT_OFFSET
        )

    def get_admin_url(self, node_id):
        return f"http://127.0.0.1:{self.base_port + ADMIN_PORT_OFFSET + node_id - 1}/"

    def run_command(self, arguments, input_text="", exit_status=0):
        """Spaces separate the arguments. Returns standard output, or the errors of a failure."""
        log_event(f"flotilla {arguments}")
        return self.launcher.run_command(
            *arguments.split(), input_text=input_text, exit_status=exit_status
        )

    def run_json(self, arguments):
        return json.loads(self.run_command(f"{arguments} --json"))

    def start_command(self, arguments, log_name=None):
        """Its output goes to log_name, by default COMMAND.log."""
        log_event(f"flotilla {arguments} &")
        with open(self.directory / (log_name or f"{arguments.split()[0]}.log"), "a") as log:
            process = self.launcher.start_command(
                *arguments.split(), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self._processes.append(process)
        return process
