"""The command line, the life cycle and the output of a scenario."""

import argparse
import contextlib
import os
import resource
import signal
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.admin import AdminClient
from harness.launcher import Launcher
from harness.local_cluster import LocalCluster
from harness.support import LAUNCHER, TestFailure, check_condition, log_event

OPERATOR_FILES = {"ca": "ca.crt", "cert": "admin.crt", "key": "admin.key"}


def create_parser(description, node_count=12, group_count=4):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="that of another build")
    parser.add_argument("--directory", type=Path, help="a new directory for logs and histories")
    parser.add_argument("--rate", type=int, default=40_000, help="appends per second")
    parser.add_argument("--partitions", type=int, default=4000)
    parser.add_argument("--warmup-seconds", type=int, default=20)
    local = parser.add_argument_group("a temporary local cluster (the default)")
    local.add_argument("--nodes", type=int, default=node_count)
    local.add_argument("--groups", type=int, default=group_count)
    local.add_argument("--node-heap-mb", type=int, help="default: from the machine's memory")
    local.add_argument("--base-port", type=int, default=9092)
    local.add_argument("--secure", action="store_true", help="TLS, with client certificates")
    existing = parser.add_argument_group(
        "an existing cluster", "The commands are shell templates, which can use {node} and {host}."
    )
    existing.add_argument("--bootstrap", metavar="HOST:PORT[,...]")
    existing.add_argument("--admin", metavar="HOST:PORT[,...]")
    existing.add_argument("--signal-command", help="sends {signal}, such as KILL, to a node")
    existing.add_argument("--start-command", help="starts a node that was killed")
    return parser


class Cluster:
    """An existing cluster, whose processes the operator's commands control."""

    def __init__(self, arguments, bootstrap_addresses, admin_addresses, tls_context=None):
        self.arguments = arguments
        self.bootstrap_addresses = bootstrap_addresses
        self.admin_addresses = admin_addresses
        self.admin = AdminClient(lambda: self.admin_addresses.split(","), tls_context=tls_context)
        self.nodes = {node["id"]: node for node in self.admin.wait_until_healthy(60)["nodes"]}

    def signal_node(self, node_id, signal_name):
        self._run_template("signal_command", node_id, signal=signal_name)

    def start_node(self, node_id):
        self._run_template("start_command", node_id)

    def _run_template(self, name, node_id, **values):
        template = getattr(self.arguments, name)
        check_condition(template, f"With --admin, this scenario needs --{name.replace('_', '-')}")
        host = self.nodes[node_id]["admin_address"].rpartition(":")[0]
        command = template.format(node=node_id, host=host, **values)
        check_condition(subprocess.call(command, shell=True) == 0, f"Failed: {command}")


class TemporaryCluster(Cluster):
    """Starts local_cluster."""

    def __init__(self, arguments, local_cluster):
        flags = [f"--node-heap-mb={arguments.node_heap_mb}"] if arguments.node_heap_mb else []
        if arguments.secure:
            flags.append("--secure")
        local_cluster.start_cluster(arguments.nodes, arguments.groups, arguments.base_port, *flags)
        super().__init__(
            arguments,
            local_cluster.bootstrap_servers,
            local_cluster.admin_addresses,
            export_credentials(local_cluster.directory / "tls") if arguments.secure else None,
        )
        self.local_cluster = local_cluster

    def signal_node(self, node_id, signal_name):
        os.kill(self.local_cluster.pids[node_id], signal.Signals[f"SIG{signal_name}"])

    def start_node(self, node_id):
        self.local_cluster.start_node(node_id)

    def add_nodes(self, node_count: int) -> None:
        self.local_cluster.add_nodes(node_count)
        self.bootstrap_addresses = self.local_cluster.bootstrap_servers
        self.admin_addresses = self.local_cluster.admin_addresses


def export_credentials(directory: Path) -> ssl.SSLContext:
    """Passes the operator's certificate to later commands, and returns a TLS context with it."""
    os.environ.update({f"FLOTILLA_TLS_{key.upper()}": str(directory / name) for key, name in OPERATOR_FILES.items()})
    return create_operator_context(directory)


def list_operator_flags(directory: Path) -> list[str]:
    return [f"--tls-{key}={directory / name}" for key, name in OPERATOR_FILES.items()]


def create_operator_context(directory: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=directory / OPERATOR_FILES["ca"])
    context.load_cert_chain(directory / OPERATOR_FILES["cert"], directory / OPERATOR_FILES["key"])
    return context


def run_flotilla(arguments, *command):
    """Returns the JSON document of a command, which must succeed."""
    return Launcher(arguments.launcher, timeout_seconds=None).run_json(*command)


def print_table(rows):
    """Prints dictionaries with equal keys as a Markdown table."""
    for cells in (rows[0], ["---"] * len(rows[0]), *(row.values() for row in rows)):
        texts = (f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells)
        print(f"| {' | '.join(texts)} |", flush=True)


def run_scenario(parser, scenario):
    """Calls scenario with the cluster that the command line names, and exits with 1 if it fails."""
    arguments = parser.parse_args()
    if bool(arguments.bootstrap) != bool(arguments.admin):
        parser.error("--bootstrap and --admin must be given together")
    if arguments.directory and arguments.directory.exists():
        parser.error(f"--directory exists: {arguments.directory}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    try:
        with contextlib.ExitStack() as cleanup:
            if arguments.directory:
                arguments.directory.mkdir(parents=True)
            else:
                arguments.directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
            if arguments.admin:
                cluster = Cluster(arguments, arguments.bootstrap, arguments.admin)
            else:
                local_cluster = LocalCluster(Launcher(arguments.launcher), arguments.directory / "cluster")
                cluster = TemporaryCluster(arguments, cleanup.enter_context(local_cluster))
            log_event("the cluster is healthy")
            scenario(cluster)
    except TestFailure as failure:
        sys.exit(f"error: {failure}")
