"""The cluster of one case. Its nodes are created on first use, and may exit."""

import contextlib
import os
import shlex
import signal
import ssl
import subprocess

from harness import network
from harness.admin import FINAL_STATES
from harness.launcher import Launcher
from harness.machine import Machine
from harness.support import LAUNCHER, check_condition, log_event, poll_until, wait_until

MAX_SECURE_NODE_ID = 5
TIMEOUT_EXIT_STATUS = 124
JAVA_OPTIONS = "-XX:ActiveProcessorCount=2 -XX:-AOTCompileEagerly -XX:TieredStopAtLevel=1"


class CaseCluster:
    def __init__(self, directory, is_control):
        self.directory = directory
        # In a control run the case leaves out its trigger, so the promise must hold.
        self.is_control = is_control
        self.nodes = {}
        self.seed_ids = [1, 2, 3]
        self.heap_mb = 256
        self.java_options = JAVA_OPTIONS
        self.tls_directory = None
        self.before_kill, self.after_kill = contextlib.ExitStack(), contextlib.ExitStack()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.before_kill.close()
        self.kill_nodes(self.nodes)
        self.after_kill.close()

    def get_node(self, node_id):
        if node_id not in self.nodes:
            self.nodes[node_id] = Machine(node_id, self.directory)
        return self.nodes[node_id]

    def enable_tls(self, max_node_id=MAX_SECURE_NODE_ID):
        """Each certificate is valid for the clients' host too, where a proxy can listen."""
        self.tls_directory = self.directory / "tls"
        flags = " ".join(
            f"--node={network.get_host(node_id)},{network.CLIENT_HOST}"
            for node_id in range(1, max_node_id + 1)
        )
        self.run_command(f"tls init --directory {self.tls_directory} {flags}")

    def create_tls_context(self, certificate_name=None):
        context = ssl.create_default_context(cafile=self.tls_directory / "ca.crt")
        if certificate_name:
            prefix = self.tls_directory / certificate_name
            context.load_cert_chain(f"{prefix}.crt", f"{prefix}.key")
        return context

    def start_node(self, node_id, stderr=None):
        """Returns the node without waiting for it."""
        node = self.get_node(node_id)
        node.java_options = f"-Xmx{self.heap_mb}m -Xms{self.heap_mb}m {self.java_options}"
        if self.tls_directory:
            node.flags |= {"insecure": None} | self._get_tls_flags(node.host)
            node.tls_context = self.create_tls_context("admin")
        node.start_process(self.list_addresses("peer", self.seed_ids), stderr)
        return node

    def _get_tls_flags(self, name):
        names = {"tls-ca": "ca.crt", "tls-cert": f"{name}.crt", "tls-key": f"{name}.key"}
        return {flag: str(self.tls_directory / file_name) for flag, file_name in names.items()}

    def start_nodes(self, node_ids):
        for node in [self.start_node(node_id) for node_id in node_ids]:
            node.wait_until_live()

    def add_nodes(self, node_ids):
        self.start_nodes(node_ids)
        self.wait_until_healthy()

    def set_zones(self, zones):
        """Node N gets the zone at index N - 1."""
        for node_id, zone in enumerate(zones, 1):
            self.get_node(node_id).flags["zone"] = zone

    def initialize(self, node_count, group_count, replication_factor=3):
        self.seed_ids = self.seed_ids[:node_count]
        for node_id in range(1, node_count + 1):
            if not self.get_node(node_id).process:
                self.start_node(node_id)
        for node_id in range(1, node_count + 1):
            self.nodes[node_id].wait_until_live()
        self.run_command(
            f"init --groups {group_count} --expected-nodes {node_count}"
            f" --replication-factor {min(replication_factor, node_count)}"
        )
        self.wait_until_healthy()

    def stop_nodes(self, node_ids, signal_number=signal.SIGTERM):
        nodes = [self.nodes[node_id] for node_id in node_ids]
        for node in nodes:
            if node.process:
                node.process.send_signal(signal_number)
        for node in nodes:
            node.stop_process(signal_number)

    def kill_nodes(self, node_ids):
        self.stop_nodes(node_ids, signal.SIGKILL)

    def list_running_ids(self):
        nodes = sorted(self.nodes.items())
        return [node_id for node_id, node in nodes if node.is_running() and not node.is_paused]

    def list_exited_ids(self):
        """Returns the nodes that have ended without being stopped."""
        nodes = sorted(self.nodes.items())
        return [node_id for node_id, node in nodes if node.process and not node.is_running()]

    def list_addresses(self, port_name, node_ids=None):
        nodes = map(self.get_node, node_ids or self.list_running_ids() or list(self.nodes))
        return [
            f"{node.flags.get('advertised-host', node.host)}:{node.ports[port_name]}"
            for node in nodes
        ]

    def get_bootstrap(self, node_ids=None):
        return ",".join(self.list_addresses("kafka", node_ids))

    def start_command(self, command_line, node_ids=None, **options):
        """Starts `flotilla` with the addresses of node_ids, by default of all running nodes."""
        variables = {
            "admin": ",".join(self.list_addresses("admin", node_ids)),
            "bootstrap": self.get_bootstrap(node_ids),
        } | (self._get_tls_flags("admin") if self.tls_directory else {})
        environment = os.environ | {
            f"FLOTILLA_{name.upper().replace('-', '_')}": value for name, value in variables.items()
        }
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        launcher = Launcher(LAUNCHER, environment=environment)
        return launcher.start_command(*shlex.split(command_line), **(pipes | options))

    def try_command(self, command_line, input_text="", timeout_seconds=120, node_ids=None):
        """Returns the result, whose exit status after timeout_seconds is TIMEOUT_EXIT_STATUS."""
        process = self.start_command(command_line, node_ids)
        try:
            stdout, stderr = process.communicate(input_text, timeout_seconds)
            exit_status = process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            (stdout, stderr), exit_status = process.communicate(), TIMEOUT_EXIT_STATUS
        output = (stdout[:1000] + (stderr[-1000:] if exit_status else "")).strip()
        log_event(f"flotilla {command_line[:200]}: exit_status={exit_status} {output}")
        return subprocess.CompletedProcess(command_line, exit_status, stdout, stderr)

    def run_command(self, command_line, **options):
        """Returns the standard output of a command that must succeed."""
        result = self.try_command(command_line, **options)
        check_condition(result.returncode == 0, f"flotilla {command_line}: {result.stderr[-500:]}")
        return result.stdout

    def call_admin(self, path, body=None, node_ids=None):
        """Returns the document of the first node that answers, also of a failure, or {}."""
        for node_id in node_ids or self.list_running_ids():
            http_status, document = self.nodes[node_id].call_admin(path, body)
            if http_status:
                return document
        return {}

    def require_admin(self, path, body=None, node_id=None):
        node = self.nodes[node_id or self.list_running_ids()[0]]
        http_status, document = node.call_admin(path, body)
        check_condition(http_status == 200, f"{path}: http_status={http_status} {document}")
        return document

    def get_status(self):
        return self.call_admin("/v1/status")

    def get_node_states(self):
        return {node["id"]: node["state"] for node in self.get_status().get("nodes", [])}

    def is_healthy(self):
        return bool(self.get_status().get("healthy"))

    def wait_until_healthy(self, timeout_seconds=90):
        """Also waits until the catalog knows every running node."""

        def is_complete():
            states = self.get_node_states()
            return all(states.get(node_id, "down") != "down" for node_id in self.list_running_ids())

        description = "the cluster is healthy"
        wait_until(description, lambda: self.is_healthy() and is_complete(), timeout_seconds)

    def list_problems(self):
        return self.call_admin("/v1/problems").get("problems", [])

    def count_problems(self, kind):
        return sum(problem["kind"] == kind for problem in self.list_problems())

    def get_group(self, group_id=1):
        return next(group for group in self.get_status()["groups"] if group["id"] == group_id)

    def get_leader(self, group_id=1):
        description = f"group {group_id} has a leader"
        return self.nodes[wait_until(description, lambda: self.get_group(group_id)["leader"], 30)]

    def list_followers(self, group_id=1):
        leader = self.get_leader(group_id)
        voters = [self.nodes[node_id] for node_id in self.get_group(group_id)["voters"]]
        return [node for node in voters if node is not leader]

    def wait_for_distinct_leaders(self):
        def has_distinct_leaders():
            leader_ids = [group["leader"] for group in self.get_status()["groups"]]
            return all(leader_ids) and len(set(leader_ids)) == len(leader_ids)

        wait_until("each group has another leader", has_distinct_leaders, 60)

    def create_topic(self, name, partition_count=1):
        self.require_admin("/v1/topics", {"names": [name], "partition_count": partition_count})

    def list_partitions(self, topic):
        return self.require_admin(f"/v1/topics/{topic}")["partitions"]

    def find_partition(self, topic, group_id):
        partitions = self.list_partitions(topic)
        return next(entry["index"] for entry in partitions if entry["group"] == group_id)

    def create_separate_partition(self):
        """Initializes 6 nodes. Returns a partition of auth on nodes 4 to 6, outside the catalog."""
        self.initialize(6, 2)
        self.create_topic("auth", 2)
        return self.find_partition("auth", 2)

    def count_records(self, topic, node_ids=None):
        partitions = self.call_admin(f"/v1/topics/{topic}", None, node_ids).get("partitions", [])
        return sum(
            (entry["end_offset"] or 0) - (entry["start_offset"] or 0) for entry in partitions
        )

    def append_megabytes(self, partition, megabytes):
        lines = "".join(os.urandom(50_000).hex() + "\n" for _ in range(10 * megabytes))
        self.run_command(f"append {partition}", input_text=lines)

    def submit_operation(self, **spec):
        return self.require_admin("/v1/operations", {"spec": spec})["operation_id"]

    def get_operation(self, operation_id):
        return self.call_admin(f"/v1/operations/{operation_id}")

    def wait_for_operation(self, operation_id, timeout_seconds):
        """Returns the operation when it has finished, or as it is after timeout_seconds."""
        poll_until(
            lambda: self.get_operation(operation_id).get("state") in FINAL_STATES, timeout_seconds
        )
        return self.get_operation(operation_id)

    def confirm_disk(self, *node_ids):
        """Requires that the nodes wait for a confirmation, and that the status says so."""
        command_line = f"node confirm-disk {' '.join(map(str, node_ids))}"
        wait_until(
            f"a problem names '{command_line}'",
            lambda: command_line in str(self.list_problems()),
            30,
        )
        self.run_command(f"{command_line} --yes")

    def recover_group(self, group, node_ids=None):
        """Repeats the command, because an election can outdate its plan."""
        command_line = f"group recover {group} --accept-data-loss"
        check_condition(
            any(not self.try_command(command_line, node_ids=node_ids).returncode for _ in range(3)),
            f"flotilla {command_line} has failed 3 times",
        )

    def cut_links(self, first_ids, second_ids=None):
        """Drops all packets between first_ids and second_ids, by default all other nodes."""
        other_ids = second_ids or [node_id for node_id in self.nodes if node_id not in first_ids]
        network.set_rules(network.create_partition_rules(first_ids, other_ids))
        log_event(f"cut the links between nodes {first_ids} and {other_ids}")
