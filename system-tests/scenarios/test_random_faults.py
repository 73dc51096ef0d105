"""Injects random process, network and disk faults under load and continual operations.

The seed fixes the random choices, but not the timing of the processes.
"""

import collections
import contextlib
import random
import time

from harness import faults, network
from harness.load_run import RECOVERY_TIMEOUT_SECONDS, check_recovery, start_operations
from harness.operations import OperationDriver
from harness.promise import mark_ci, mark_slow
from harness.support import log_event, print_report, wait_until
from harness.workload import Workload
from scenarios.cluster import Cluster


class FaultInjector:
    """Injects every kind of fault once per round, in random order."""

    def __init__(self, cluster, seed):
        self.counts = collections.Counter()
        self._cluster = cluster
        self._random = random.Random(seed)
        self._remaining_faults = []

    def inject_next_fault(self):
        if not self._remaining_faults:
            self._remaining_faults = [
                self.kill_node,
                self.kill_several_nodes,
                self.pause_node,
                self.isolate_node,
                self.split_network,
                self.block_one_direction,
                self.pause_and_kill_during_partition,
                self.empty_disk,
                self.roll_back_disk,
                self.roll_back_disk_and_marker,
            ]
            self._random.shuffle(self._remaining_faults)
        create_fault = self._remaining_faults.pop()
        with create_fault():
            time.sleep(self._random.choice((0.2, 0.5, 1, 2, 3, 4)))
        log_event(f"fault ended: {create_fault.__name__}")
        self.counts[create_fault.__name__] += 1
        time.sleep(self._random.uniform(0.5, 3))

    def has_finished_round(self):
        return self.counts.total() > 0 and not self._remaining_faults

    def kill_node(self):
        return faults.kill_nodes(self._cluster, self._choose_ids(1))

    def kill_several_nodes(self):
        node_count = self._random.choice((2, 3, len(self._cluster.nodes)))
        return faults.kill_nodes(self._cluster, self._choose_ids(node_count))

    def pause_node(self):
        return faults.pause_node(self._cluster.nodes[self._choose_ids(1)[0]])

    def isolate_node(self):
        """Clients can still reach the node, so a deposed leader gets appends and reads."""
        return faults.drop_packets(network.create_partition_rules(*self._split_ids(1)))

    def split_network(self):
        first_ids, second_ids = self._split_ids(len(self._cluster.nodes) // 2)
        # The last participant reaches both sides: the clients, or else a node.
        second_ids = [*second_ids, network.CLIENT_ID]
        del second_ids[self._random.choice((0, -1))]
        return faults.drop_packets(network.create_partition_rules(first_ids, second_ids))

    def block_one_direction(self):
        """Blocks connections that one side opens. Each peer connection carries one direction."""
        sides = list(self._split_ids(self._random.choice((1, 2))))
        self._random.shuffle(sides)
        condition = f"tcp dport {self._cluster.peer_port}"
        return faults.drop_packets([network.create_drop_rule(*sides, condition)])

    @contextlib.contextmanager
    def pause_and_kill_during_partition(self):
        paused_id, killed_id = self._choose_ids(2)
        with self.isolate_node(), faults.pause_node(self._cluster.nodes[paused_id]):
            time.sleep(self._random.uniform(0, 1))
            with faults.kill_nodes(self._cluster, [killed_id]):
                yield

    @contextlib.contextmanager
    def empty_disk(self):
        node = self._choose_node_for_disk_fault()
        with faults.kill_nodes(self._cluster, [node.node_id]):
            faults.replace_directory(node.data_directory)
            if self._random.random() < 0.5:
                faults.replace_directory(node.state_directory)
            yield

    @contextlib.contextmanager
    def roll_back_disk(self, with_marker=False):
        """Restores the node's copy, which is from its first rollback and so can be minutes old."""
        node = self._choose_node_for_disk_fault()
        directories = [node.data_directory, node.state_directory]
        if not node.data_directory.with_suffix(".copy").exists():
            with faults.pause_node(node):
                for directory in directories:
                    faults.replace_directory(directory.with_suffix(".copy"), directory)
            time.sleep(2)
        with faults.kill_nodes(self._cluster, [node.node_id]):
            for directory in directories if with_marker else directories[:1]:
                faults.replace_directory(directory, directory.with_suffix(".copy"))
            yield

    @contextlib.contextmanager
    def roll_back_disk_and_marker(self):
        """Only the peers can detect this, so a further fault would be a majority failure."""
        with self.roll_back_disk(with_marker=True):
            yield
        self._wait_for_redundancy()

    def _wait_for_redundancy(self):
        # A status counts a killed node as up and current for at most 2 s.
        time.sleep(2)

        def is_healthy():
            self._cluster.check_processes()
            return self._cluster.admin.get_status()["healthy"]

        wait_until("all voters are current", is_healthy, RECOVERY_TIMEOUT_SECONDS)

    def _choose_node_for_disk_fault(self):
        """The failure model allows no second disk fault in a group before the first is repaired."""
        self._wait_for_redundancy()
        status = self._cluster.admin.get_status()
        voter_ids = {
            node_id
            for group in [status["catalog"], *status["groups"]]
            for node_id in group["voters"]
        }
        node_id = self._random.choice(sorted(voter_ids))
        log_event(f"disk fault: node_id={node_id}")
        return self._cluster.nodes[node_id]

    def _choose_ids(self, node_count):
        return self._split_ids(node_count)[0]

    def _split_ids(self, first_count):
        node_ids = self._random.sample(sorted(self._cluster.nodes), len(self._cluster.nodes))
        return node_ids[:first_count], node_ids[first_count:]


class NodeReplacer:
    """Adds a node for the operation driver to use as a successor, and destroys retired nodes."""

    INTERVAL_SECONDS = 25

    def __init__(self, cluster, seed):
        self._cluster = cluster
        self._random = random.Random(seed)
        self._max_node_count = len(cluster.nodes) + 2
        self._next_addition_time = 0
        self._successor_ids = collections.deque()
        self._retired_ids = set()

    def update_nodes(self):
        """Runs on the main thread, between faults."""
        for node_id in self._retired_ids & self._cluster.nodes.keys():
            log_event(f"destroying a retired node: node_id={node_id}")
            self._cluster.destroy_node(node_id)
        is_due = time.monotonic() >= self._next_addition_time and not self._successor_ids
        if is_due and len(self._cluster.nodes) < self._max_node_count:
            self._successor_ids.append(self._cluster.add_node())
            self._next_addition_time = time.monotonic() + self.INTERVAL_SECONDS

    def find_replacement(self, status):
        """Runs on the thread of the operation driver, between operations."""
        self._retired_ids = {node["id"] for node in status["nodes"] if node["state"] == "retired"}
        up_ids = [node["id"] for node in status["nodes"] if node["state"] == "up"]
        if len(up_ids) < 2 or not self._successor_ids or self._successor_ids[0] not in up_ids:
            return None
        successor_id = self._successor_ids.popleft()
        up_ids.remove(successor_id)
        return self._random.choice(up_ids), successor_id


def run_random_faults(arguments):
    cluster = Cluster(arguments.directory, arguments.nodes, group_count=3)
    injector = FaultInjector(cluster, arguments.seed)
    replacer = NodeReplacer(cluster, arguments.seed)
    driver = OperationDriver(
        cluster.admin,
        random.Random(arguments.seed),
        arguments.partitions,
        replacer.find_replacement,
    )
    bootstrap_addresses = cluster.list_addresses("kafka")
    max_seconds = arguments.duration + 600
    with Workload(arguments.directory, bootstrap_addresses, arguments, max_seconds) as workload:
        wait_until("the load has started", workload.has_started, 60)
        operation_task = start_operations(driver)
        deadline = time.monotonic() + arguments.duration
        while time.monotonic() < deadline or not injector.has_finished_round():
            injector.inject_next_fault()
            replacer.update_nodes()
            cluster.check_processes()
            workload.check_running()
            operation_task.raise_error()
        report = check_recovery(
            cluster.admin, operation_task, workload, lambda: cluster.list_addresses("kafka")
        )
    cluster.destroy_nodes()
    print_report(report | {"faults": injector.counts, "operations": driver.counts})


@mark_ci
def test_short_run(create_arguments):
    load = {"rate": 300, "partitions": 60, "clients": 10, "client": "light"}
    run_random_faults(create_arguments(seed=1, duration=60, nodes=6, **load))


@mark_slow
def test_long_run(create_arguments):
    load = {"rate": 2000, "partitions": 200, "clients": 20, "client": "light"}
    run_random_faults(create_arguments(seed=1, duration=300, nodes=6, **load))
