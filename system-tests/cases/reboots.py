"""Reboots and moves to another machine. Each node has its own /dev/shm, which a reboot empties."""

import signal
import time

from harness import network, wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until


def initialize_cluster(cluster, node_count):
    """Returns a partition of auth on the last three nodes, and its acknowledged values."""
    for node_id in range(1, node_count + 1):
        cluster.get_node(node_id).change_boot_id()
    group_count = node_count // 3
    cluster.initialize(node_count, group_count)
    cluster.create_topic("auth", group_count)
    partition = cluster.find_partition("auth", group_count)
    acknowledged = wire.append_values(cluster, partition, wire.create_values("first", 10))
    check_condition(acknowledged, "the first append failed")
    return partition, acknowledged


def check_append(cluster, partition, description):
    acknowledged = wire.append_values(cluster, partition, [description.encode()], 40)
    check_promise(
        acknowledged,
        f"an append is acknowledged within 40 s after {description}",
        acknowledged or cluster.list_problems(),
    )
    return acknowledged


def check_no_loss(cluster, partition, acknowledged):
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    check_equal(f"{lost_count=}", "lost_count=0")


def check_return_to_former_machine(cluster, node_count, has_confirmation=False):
    """A node moves to a new machine, which fails, and is started on the former machine again.

    With has_confirmation, the lagging voter is down before the move, so it never hears of it.
    A control run reboots the former machine first.
    """
    partition, acknowledged = initialize_cluster(cluster, node_count)
    holder_id, moved_id, lagging_id = range(node_count - 2, node_count + 1)
    moved = cluster.nodes[moved_id]
    if has_confirmation:
        cluster.kill_nodes([lagging_id])
    cluster.stop_nodes([moved_id])
    former_prefix, former_directory = moved.command_prefix, moved.directory.with_name("former")
    moved.directory.rename(former_directory)
    copy_directory(former_directory, moved.directory)
    moved.change_boot_id()
    if has_confirmation:
        cluster.start_nodes([moved_id])
        cluster.confirm_disk(moved_id)
    else:
        cluster.add_nodes([moved_id])
    time.sleep(3)
    cluster.kill_nodes([lagging_id])
    acknowledged |= wire.append_values(cluster, partition, wire.create_values("moved", 100))
    check_condition(len(acknowledged) == 110, f"acknowledged_count={len(acknowledged)}")
    time.sleep(2)

    cluster.kill_nodes([holder_id, moved_id])
    moved.directory.rename(moved.directory.with_name("failed"))
    former_directory.rename(moved.directory)
    moved.command_prefix = former_prefix
    if cluster.is_control:
        moved.change_boot_id()
    cluster.start_nodes([moved_id, lagging_id])
    wire.append_values(cluster, partition, wire.create_values("returned", 20), 15)
    cluster.start_nodes([holder_id])
    time.sleep(5)
    poll_until(cluster.is_healthy, 20)
    check_no_loss(cluster, partition, acknowledged)


@mark_ci
def test_return_to_former_machine(cluster):
    check_return_to_former_machine(cluster, 3)


@mark_ci
def test_reboot_after_link_failure(cluster):
    """Node 6 is dead. Node 5 loses its link for 5 s, and is rebooted. Nodes 1 to 4 keep running.

    A control run leaves the link intact.
    """
    partition, acknowledged = initialize_cluster(cluster, 6)
    cluster.kill_nodes([6])
    time.sleep(5)
    acknowledged |= check_append(cluster, partition, "the failure of node 6")
    if not cluster.is_control:
        cluster.cut_links([5])
    time.sleep(5)
    cluster.stop_nodes([5], signal.SIGKILL)
    network.set_rules([])
    cluster.nodes[5].change_boot_id()
    cluster.start_nodes([5])
    cluster.confirm_disk(5)
    acknowledged |= check_append(cluster, partition, "the reboot of node 5")
    check_no_loss(cluster, partition, acknowledged)


@mark_ci
def test_volume_returns_to_former_machine(cluster):
    """The intact volume of node 5 is attached to a second machine, and then to the first again.

    Node 6 has failed before, and returns with empty directories. A control run uses a third
    machine instead of the first.
    """
    partition, acknowledged = initialize_cluster(cluster, 6)
    moved = cluster.nodes[5]
    first_prefix = moved.command_prefix
    cluster.stop_nodes([5])
    moved.change_boot_id()
    cluster.add_nodes([5])
    time.sleep(3)
    cluster.kill_nodes([6])
    time.sleep(4)
    acknowledged |= check_append(cluster, partition, "the failure of node 6")
    cluster.stop_nodes([5])
    moved.command_prefix = first_prefix
    if cluster.is_control:
        moved.change_boot_id()
    cluster.nodes[6].erase_directories("data", "state")
    cluster.start_nodes([5, 6])
    acknowledged |= check_append(cluster, partition, "the return of the volume")
    check_no_loss(cluster, partition, acknowledged)


@mark_ci
def test_return_to_former_machine_beside_running_catalog(cluster):
    """The catalog's three voters run throughout, and have heard the run on the new machine."""
    check_return_to_former_machine(cluster, 6)


@mark_ci
def test_return_to_former_machine_after_confirmation(cluster):
    """Of the running nodes, only the catalog's voters have heard the run on the new machine."""
    check_return_to_former_machine(cluster, 6, has_confirmation=True)


@mark_ci
def test_restart_soon_after_reboot(cluster):
    """Node 1 is dead. Nodes 2 and 3 are killed as soon as node 3 serves after its reboot.

    A control run waits 3 s before the kill.
    """
    partition, acknowledged = initialize_cluster(cluster, 3)
    cluster.kill_nodes([1])
    for _ in range(3):
        time.sleep(4)
        cluster.stop_nodes([3])
        cluster.nodes[3].change_boot_id()
        cluster.start_nodes([3])
        cluster.confirm_disk(3)
        acknowledged |= check_append(cluster, partition, "the reboot of node 3")
        time.sleep(3 if cluster.is_control else 0)
        cluster.kill_nodes([2, 3])
        cluster.start_nodes([2, 3])
        acknowledged |= check_append(cluster, partition, "the restart of nodes 2 and 3")
    check_no_loss(cluster, partition, acknowledged)


def check_reboot_after_isolated_start(cluster, is_first_start_reboot):
    partition, acknowledged = initialize_cluster(cluster, 6)
    cluster.kill_nodes([6])
    time.sleep(5)
    acknowledged |= check_append(cluster, partition, "the failure of node 6")
    cluster.cut_links([5])
    time.sleep(4)
    if not cluster.is_control:
        cluster.stop_nodes([5])
        if is_first_start_reboot:
            cluster.nodes[5].change_boot_id()
        cluster.start_nodes([5])
        time.sleep(2)
    cluster.stop_nodes([5])
    network.set_rules([])
    cluster.nodes[5].change_boot_id()
    cluster.start_nodes([5])
    cluster.confirm_disk(5)
    acknowledged |= check_append(cluster, partition, "the reboot of node 5")
    check_no_loss(cluster, partition, acknowledged)


@mark_slow
def test_restart_without_link_then_reboot(cluster):
    """Node 6 is dead. Node 5 loses its link, is restarted, and regains the link by a reboot.

    A control run omits the restart.
    """
    check_reboot_after_isolated_start(cluster, is_first_start_reboot=False)


@mark_slow
def test_reboot_without_link_then_reboot(cluster):
    """Node 6 is dead. Node 5 loses its link, and regains it only by a second reboot.

    A control run omits the first reboot.
    """
    check_reboot_after_isolated_start(cluster, is_first_start_reboot=True)
