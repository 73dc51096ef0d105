"""A node with an old disk catches up before it votes, and an intact majority serves."""

import contextlib
import subprocess
import time

from harness import wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, check_promise, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, wait_until


def check_rollback(cluster, has_later_term):
    """Both directories of a voter are copied back while the other holder of appends is down.

    A control run copies back only the data directory.
    """
    partition = cluster.create_separate_partition()
    holder_id = cluster.get_leader(2).node_id
    restored, lagging = cluster.list_followers(2)
    acknowledged = wire.append_values(cluster, partition, wire.create_values("before-backup", 10))
    backup_directory = restored.directory.with_name("backup")
    cluster.stop_nodes([restored.node_id])
    copy_directory(restored.directory, backup_directory)
    cluster.add_nodes([restored.node_id])
    cluster.kill_nodes([lagging.node_id])
    if has_later_term:
        cluster.kill_nodes([holder_id])
        cluster.start_nodes([holder_id])
    acknowledged |= wire.append_values(cluster, partition, wire.create_values("after-backup", 100))
    check_condition(len(acknowledged) == 110, f"acknowledged_count={len(acknowledged)}")
    time.sleep(2)

    cluster.kill_nodes([holder_id, restored.node_id])
    name = "data" if cluster.is_control else ""
    copy_directory(backup_directory / name, restored.directory / name)
    cluster.start_nodes([restored.node_id, lagging.node_id])
    wire.append_values(cluster, partition, wire.create_values("after-restore", 20))
    cluster.start_nodes([holder_id])
    time.sleep(10)
    poll_until(cluster.is_healthy, 40)
    lost_counts = [wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))]
    if has_later_term:
        # With a reused term, the log depends on which voter leads.
        wire.append_values(cluster, partition, [b"after-return"])
        for node_id in (4, 5, 6):
            cluster.try_command(f"node maintenance start {node_id} --wait")
            stored = wire.read_values(cluster, partition)
            lost_counts.append(wire.count_lost_values(acknowledged, stored))
            cluster.try_command(f"node maintenance stop {node_id} --wait")
    check_equal(f"lost_count={max(lost_counts)}", "lost_count=0")


@mark_ci
def test_rollback_of_both_directories(cluster):
    check_rollback(cluster, has_later_term=False)


@mark_ci
def test_rollback_of_a_term(cluster):
    check_rollback(cluster, has_later_term=True)


def check_service_after_restart(cluster, restart_voters):
    """Node 4 never stops, and node 5 keeps its complete log."""
    partition = cluster.create_separate_partition()
    acknowledged = wire.append_values(cluster, partition, wire.create_values("before", 100))
    time.sleep(1)
    cluster.kill_nodes([5, 6])
    restart_voters()
    check_promise(
        wire.append_values(cluster, partition, [b"after"], 20),
        "an append is acknowledged within 20 s",
        cluster.list_problems(),
    )
    check_equal(wire.count_lost_values(acknowledged, wire.read_values(cluster, partition)), 0)


def reboot_voter(cluster):
    if not cluster.is_control:
        cluster.nodes[5].change_boot_id()
    cluster.start_nodes([5])


@mark_ci
def test_reboot_with_dead_voter(cluster):
    def reboot_and_confirm_voter():
        reboot_voter(cluster)
        if not cluster.is_control:
            cluster.confirm_disk(5)

    check_service_after_restart(cluster, reboot_and_confirm_voter)


@mark_expected_failure
def test_unattended_reboot_with_dead_voter(cluster):
    check_service_after_restart(cluster, lambda: reboot_voter(cluster))


@mark_ci
def test_lost_state_and_lost_data_directory(cluster):
    def erase_directories():
        cluster.nodes[6].erase_directories("data")
        if not cluster.is_control:
            cluster.nodes[5].erase_directories("state")
        cluster.start_nodes([5, 6])

    check_service_after_restart(cluster, erase_directories)


def check_restore_after_move(cluster, move_node, restore_port=None):
    """Node 3 is backed up, restarted by `move_node`, and restored without a reboot.

    `restore_port` defaults to its peer port at the backup. A control run keeps all ports.
    """
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    partition = 0
    restored = cluster.nodes[3]
    acknowledged = wire.append_values(cluster, partition, wire.create_values("before-backup", 10))
    backup_directory = restored.directory.with_name("backup")
    cluster.stop_nodes([3])
    cluster.kill_nodes([2])
    copy_directory(restored.directory, backup_directory)
    peer_port = restored.ports["peer"]
    if cluster.is_control:
        cluster.start_nodes([3])
    else:
        move_node(restored)
        peer_port = restore_port or peer_port
    acknowledged |= wire.append_values(cluster, partition, wire.create_values("after-backup", 100))
    check_condition(len(acknowledged) == 110, f"acknowledged_count={len(acknowledged)}")
    time.sleep(2)

    cluster.kill_nodes([1, 3])
    for name in ("data", "state"):
        copy_directory(backup_directory / name, restored.directory / name)
    restored.ports["peer"] = peer_port
    cluster.start_nodes([2, 3])
    wire.append_values(cluster, partition, wire.create_values("after-restore", 20))
    cluster.start_nodes([1])
    time.sleep(5)
    poll_until(cluster.is_healthy, 30)
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    check_equal(f"{lost_count=}", "lost_count=0")


def start_isolated_node(cluster, node, peer_port):
    """Starts `node` at `peer_port` as its own only seed."""
    node.ports["peer"] = peer_port
    node.flags["join"] = node.get_address("peer")
    cluster.start_nodes([node.node_id])
    address_file = node.data_directory / "address"
    wait_until("the node is isolated", lambda: b":%d" % peer_port in address_file.read_bytes(), 60)
    del node.flags["join"]


def rejoin_after_isolation(cluster, node, peer_port):
    """Isolates `node` at port 28001, and applies the documented repair at `peer_port`."""
    start_isolated_node(cluster, node, 28001)
    cluster.stop_nodes([node.node_id])
    (node.data_directory / "isolation").unlink()
    node.ports["peer"] = peer_port
    cluster.start_nodes([node.node_id])


@mark_ci
def test_restore_after_change_of_port(cluster):
    def change_port(node):
        node.ports["peer"] = 28001
        cluster.start_nodes([node.node_id])

    check_restore_after_move(cluster, change_port)


@mark_ci
def test_restore_after_mistaken_isolation(cluster):
    check_restore_after_move(cluster, lambda node: rejoin_after_isolation(cluster, node, 28001))


@mark_ci
def test_restore_after_isolation_and_second_move(cluster):
    check_restore_after_move(cluster, lambda node: rejoin_after_isolation(cluster, node, 28002))


@mark_ci
def test_restore_after_move_of_all_nodes(cluster):
    """The backup predates the isolated cluster, and joins it at a third port."""

    def move_all_nodes(node):
        cluster.stop_nodes([1])
        start_isolated_node(cluster, node, 28001)
        for node_id in (1, 2):
            cluster.nodes[node_id].ports["peer"] = 28010 + node_id
        cluster.start_nodes([1])
        check_condition(wire.append_values(cluster, 0, [b"moved"], 40, [1, 3]), "no quorum")
        # Node 2 joins while node 3 is down, so it stores no start counter from after the backup.
        cluster.kill_nodes([3])
        cluster.start_nodes([2])
        check_condition(wire.append_values(cluster, 0, [b"moved"], 40, [1, 2]), "no quorum")
        cluster.kill_nodes([2])
        cluster.start_nodes([3])

    check_restore_after_move(cluster, move_all_nodes, restore_port=28002)


@mark_ci
def test_return_to_former_port(cluster):
    """Node 3 changes its peer port and back while node 2 is dead, and completes the quorum."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.kill_nodes([2])
    node = cluster.nodes[3]
    for port in (28001, node.ports["peer"]):
        cluster.stop_nodes([3])
        node.ports["peer"] = port
        cluster.start_nodes([3])
        is_appended = bool(wire.append_values(cluster, 0, [b"%d" % port], 40))
        check_promise(is_appended, f"an append succeeds at {port=}", "none within 40 s")


@mark_ci
def test_reverted_change_of_port(cluster):
    """Node 2 is dead. Node 3 starts once at another port, where only a control run can join."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.kill_nodes([2])
    check_condition(wire.append_values(cluster, 0, [b"first"], 40), "no quorum")
    node = cluster.nodes[3]
    cluster.stop_nodes([3])
    peer_port, seed_ids = node.ports["peer"], cluster.seed_ids
    node.ports["peer"] = 28001
    if not cluster.is_control:
        cluster.seed_ids = [2]
    cluster.start_nodes([3])
    wait_until("the node has started", lambda: node.find_log_lines("Waiting for --join"), 60)
    time.sleep(5)
    cluster.stop_nodes([3])
    node.ports["peer"], cluster.seed_ids = peer_port, seed_ids
    cluster.start_nodes([3])
    is_appended = bool(wire.append_values(cluster, 0, [b"second"], 40))
    check_promise(is_appended, "an append succeeds at the former port", "none within 40 s")


def check_change_of_owner(cluster, has_reboot):
    """`chown -R` updates the change time of every file of all stopped nodes, as a copy does."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    acknowledged = wire.append_values(cluster, 0, wire.create_values("before", 100))
    check_condition(acknowledged, "The append was not acknowledged")
    node_ids = list(cluster.nodes)
    cluster.stop_nodes(node_ids)
    for node in cluster.nodes.values():
        subprocess.run(["chown", "-R", "0:0", node.directory], check=True)
        if has_reboot:
            node.change_boot_id()
    cluster.start_nodes(node_ids)
    if has_reboot:
        check_equal(wire.append_values(cluster, 0, [b"unconfirmed"], 8), {})
        cluster.confirm_disk(*node_ids)
    appended = wire.append_values(cluster, 0, [b"after"], 40)
    check_equal(appended, {100: b"after"})
    check_equal(wire.read_values(cluster, 0), acknowledged | appended)


@mark_slow
def test_change_of_owner(cluster):
    check_change_of_owner(cluster, has_reboot=False)


@mark_slow
def test_change_of_owner_and_reboot(cluster):
    check_change_of_owner(cluster, has_reboot=True)


@mark_ci
def test_metadata_of_empty_node(cluster):
    """librdkafka stops permanently after a response without brokers.

    Node 1 has lost its disk, except in a control run, and reaches no other node.
    """
    cluster.initialize(3, 1)
    cluster.kill_nodes([1, 2, 3])
    if not cluster.is_control:
        cluster.nodes[1].erase_directories("data", "state")
    cluster.start_nodes([1])
    with contextlib.suppress(ConnectionError), wire.KafkaConnection(cluster.nodes[1]) as connection:
        response = connection.call_api(wire.METADATA, 1, wire.encode_array([]))
        broker_count = int.from_bytes(response[:4])
        check_promise(broker_count, "a response lists a broker", f"{broker_count=}")
