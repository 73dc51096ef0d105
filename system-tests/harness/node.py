"""A server process in its own network namespace."""

import os
import signal

from harness import network
from harness.admin import send_request
from harness.launcher import Launcher
from harness.support import LAUNCHER, check_condition, wait_until

JAVA_OPTIONS = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:-AOTCompileEagerly"
PORTS = {"kafka": 27000, "peer": 27001, "admin": 27002}


class Node:
    def __init__(self, node_id, directory):
        self.node_id = node_id
        self.directory = directory / "nodes" / str(node_id)
        self.data_directory = self.directory / "data"
        self.state_directory = self.directory / "state"
        self.log_path = directory / f"node-{node_id}.log"
        self.host = network.get_host(node_id)
        self.ports = dict(PORTS)
        self.process = None
        self.java_options = JAVA_OPTIONS
        self.command_prefix = []
        self.launcher_command = [LAUNCHER]
        # Each value replaces the default of that server flag. None omits the flag.
        self.flags = {}
        network.create_namespace(node_id)

    def get_address(self, port_name):
        return f"{self.host}:{self.ports[port_name]}"

    def wait_until_live(self):
        def is_live():
            self.check_process()
            return send_request(self.get_address("admin"), "GET", "/health/live")[0] == 200

        wait_until(f"node {self.node_id} listens", is_live, 120)

    def start_process(self, join_addresses, stderr=None):
        flags = {
            "node-id": self.node_id,
            "listen-host": self.host,
            "insecure": "true",
            "data-directory": self.data_directory,
            "state-directory": self.state_directory,
            "join": ",".join(join_addresses),
        }
        flags |= {f"{name}-port": port for name, port in self.ports.items()} | self.flags
        prefix = [*network.get_command_prefix(self.node_id), *self.command_prefix]
        environment = os.environ | {"FLOTILLA_JAVA_OPTIONS": self.java_options}
        launcher = Launcher(*prefix, *self.launcher_command, environment=environment)
        self.process = launcher.start_server(flags, self.log_path, stderr)

    def check_process(self):
        """Fails if the process has ended without being killed."""
        exit_status = self.process and self.process.poll()
        check_condition(
            exit_status is None,
            f"Node {self.node_id} has stopped: exit_status={exit_status} log={self.log_path}",
        )

    def kill_process(self):
        self.check_process()
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def pause_process(self):
        """Returns when all threads have stopped, so that a copy of the disk is consistent."""
        self.check_process()
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_process(self):
        self.process.send_signal(signal.SIGCONT)
