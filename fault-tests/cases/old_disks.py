"""A node with an old disk catches up before it votes, and an intact majority serves."""

import time

from harness import wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, check_promise
from harness.support import check_condition, poll_until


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


def test_rollback_of_both_directories(cluster):
    check_rollback(cluster, has_later_term=False)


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


def test_reboot_with_dead_voter(cluster):
    def reboot_voter():
        if not cluster.is_control:
            cluster.nodes[5].change_boot_id()
        cluster.start_nodes([5])

    check_service_after_restart(cluster, reboot_voter)


def test_lost_state_and_lost_data_directory(cluster):
    def erase_directories():
        cluster.nodes[6].erase_directories("data")
        if not cluster.is_control:
            cluster.nodes[5].erase_directories("state")
        cluster.start_nodes([5, 6])

    check_service_after_restart(cluster, erase_directories)


def test_restore_after_change_of_port(cluster):
    """Node 3 is backed up, gets another peer port, and is restored with its former configuration.

    The machine does not reboot. A control run keeps the port.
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
    if not cluster.is_control:
        restored.ports["peer"] = 28001
    cluster.start_nodes([3])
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
