"""Random reboots, rollbacks and outages under load, with an operator who confirms truthfully.

Each round rolls back or erases at most one node, so no acknowledged append may be lost.
"""

import random
import shutil
import subprocess
import time

import pytest

from harness import network, releases
from harness.file_systems import LoopFileSystem, copy_directory
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import log_event, poll_until

ROUND_COUNT = 8
PARTITIONS = range(4)
FAULTS = ("snapshot", "copy", "data_copy", "empty", "owner", "none")
CONFIRMATION_PREFIX = "flotilla node confirm-disk "


class DiskFaultInjector:
    def __init__(self, cluster, node_count, seed):
        self._cluster, self._random = cluster, random.Random(seed)
        self._disks = {}
        for node in map(cluster.get_node, range(1, node_count + 1)):
            disk = self._disks[node.node_id] = LoopFileSystem(cluster, node.node_id, 600)
            node.state_directory = disk.mount_point / "state"
            node.change_boot_id()

    def _choose_boolean(self):
        return self._random.random() < 0.5

    def _wait_randomly(self):
        time.sleep(self._random.choice([0, 0.3, 1, 3]))

    def run_round(self):
        """The holder and the faulty node acknowledge appends that the lagging node lacks."""
        cluster = self._cluster
        group_id = self._random.choice(cluster.get_status()["groups"])["id"]
        voter_ids = sorted(cluster.get_group(group_id)["voters"])
        faulty_id, holder_id, lagging_id = self._random.sample(voter_ids, 3)
        fault = self._random.choice(FAULTS)
        rebooted_ids = [node_id for node_id in voter_ids if self._choose_boolean()]
        log_event(f"{fault=} {faulty_id=} {holder_id=} {lagging_id=} {rebooted_ids=}")
        if self._choose_boolean():
            cluster.kill_nodes([lagging_id])
        else:
            cluster.cut_links([lagging_id])
        self._wait_randomly()
        apply_fault = self._prepare_fault(fault, cluster.nodes[faulty_id])
        time.sleep(3)
        cluster.kill_nodes([faulty_id, holder_id, *rebooted_ids])
        apply_fault()
        for node_id in rebooted_ids:
            cluster.nodes[node_id].change_boot_id()
        network.set_rules([])
        # The holder stays down while the others have every chance to serve without it.
        self._start_stopped_nodes([faulty_id, lagging_id])
        intact_ids = set(cluster.nodes) - (set() if fault in ("owner", "none") else {faulty_id})
        for _ in range(3):
            time.sleep(2)
            self._confirm_disks(intact_ids)
            if self._choose_boolean():
                cluster.kill_nodes([self._random.choice([faulty_id, lagging_id])])
                self._start_stopped_nodes([faulty_id, lagging_id])
        self._start_stopped_nodes([holder_id])
        is_healthy = poll_until(lambda: self._confirm_disks(intact_ids) or cluster.is_healthy(), 90)
        check_promise(is_healthy, "the cluster becomes healthy", cluster.list_problems())

    def _prepare_fault(self, fault, node):
        """Returns the function that applies the fault to the stopped node."""
        disk, backup_directory = self._disks[node.node_id], node.directory / "backup"
        if fault == "snapshot":
            snapshot_path = disk.take_snapshot()
            return lambda: disk.mount_snapshot(snapshot_path)
        directories = [node.data_directory, node.state_directory]
        if fault == "empty":
            return lambda: [shutil.rmtree(directory) for directory in directories]
        if fault == "owner":
            return lambda: subprocess.run(["chown", "-R", "0:0", *directories], check=True)
        if fault == "none":
            return lambda: None
        directories = directories[:1] if fault == "data_copy" else directories
        backup_directory.mkdir(exist_ok=True)
        self._cluster.kill_nodes([node.node_id])
        for directory in directories:
            copy_directory(directory, backup_directory / directory.name)
        self._cluster.start_nodes([node.node_id])
        return lambda: [copy_directory(backup_directory / path.name, path) for path in directories]

    def _start_stopped_nodes(self, node_ids):
        self._cluster.start_nodes(sorted(set(node_ids) - set(self._cluster.list_running_ids())))

    def _confirm_disks(self, intact_ids):
        """Confirms each intact disk that the problems name."""
        commands = [problem["next_command"] or "" for problem in self._cluster.list_problems()]
        named_ids = {
            int(word)
            for command in commands
            if command.startswith(CONFIRMATION_PREFIX)
            for word in command.removeprefix(CONFIRMATION_PREFIX).split()
        }
        if node_ids := " ".join(map(str, sorted(named_ids & intact_ids))):
            self._cluster.try_command(f"node confirm-disk {node_ids} --yes")


@mark_slow
@pytest.mark.parametrize(("node_count", "format_version"), [(3, 5), (6, 5), (3, 3)])
def test_random_rounds(cluster, create_arguments, node_count, format_version):
    """At format 3, a node returns to release 0.3 and is upgraded again after each round."""
    injector = DiskFaultInjector(cluster, node_count, create_arguments(seed=1).seed + node_count)
    if format_version == 3:
        releases.select_previous_release(cluster, cluster.nodes)
    cluster.initialize(node_count, node_count // 3)
    cluster.create_topic("auth", len(PARTITIONS))
    settings = FAILOVER_SETTINGS | {"message.timeout.ms": 0}
    producer = RecordingProducer(cluster, "auth", PARTITIONS, settings=settings).start_load(300)
    if format_version == 3:
        releases.upgrade_nodes(cluster, cluster.nodes)
    for round_index in range(ROUND_COUNT):
        injector.run_round()
        start_time = time.monotonic()
        is_served = poll_until(lambda since=start_time: producer.count_acknowledgments(since), 30)
        check_equal(f"is_served={bool(is_served)}", "is_served=True")
        check_no_exit(cluster)
        if format_version == 3:
            node_ids = [round_index % node_count + 1]
            cluster.stop_nodes(node_ids)
            releases.select_previous_release(cluster, node_ids)
            cluster.add_nodes(node_ids)
            releases.upgrade_nodes(cluster, node_ids)
    check_equal(producer.stop_load().find_violations(15), [])
