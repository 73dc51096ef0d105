"""Reboots and moves to another machine. Each node has its own /dev/shm, which a reboot empties."""

import signal
import time

from harness import network, releases, wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until, wait_until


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
    cluster.confirm_disk(5)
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


def check_explanation(cluster, explanation):
    check_promise(
        poll_until(lambda: explanation in str(cluster.list_problems()), 30),
        f"a problem says '{explanation}'",
        cluster.list_problems(),
    )


@mark_ci
def test_reboot_of_only_voter(cluster):
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    acknowledged = check_append(cluster, 0, "the initialization")
    cluster.kill_nodes([1])
    cluster.nodes[1].change_boot_id()
    cluster.start_nodes([1])
    check_explanation(cluster, "no other voter can verify them")
    cluster.confirm_disk(1)
    acknowledged |= check_append(cluster, 0, "the confirmation")
    check_no_loss(cluster, 0, acknowledged)


def test_reboot_beside_dead_fifth_voter(cluster):
    """The group keeps its leader, so the problem concerns only the rebooted voter."""
    cluster.initialize(5, 1, replication_factor=5)
    cluster.create_topic("auth")
    cluster.kill_nodes([4, 5])
    cluster.nodes[4].change_boot_id()
    cluster.start_nodes([4])
    check_explanation(cluster, "do not vote: the disks of nodes 4 are not verified")
    cluster.confirm_disk(4)
    cluster.kill_nodes([3])
    check_append(cluster, 0, "the confirmation")


def test_lost_disk_during_replacement(cluster):
    """After a power failure, node 2 starts empty. Node 4 is a learner, except in a control run."""
    node_ids = [1, 2, 3, 4]
    partition, acknowledged = initialize_cluster(cluster, 3)
    cluster.append_megabytes("auth:0", 8)
    cluster.add_nodes([4])
    cluster.run_command("config set max_transfer_rate 256K")
    if not cluster.is_control:
        cluster.run_command("node replace 1 --with 4")
        wait_until("node 4 is a learner", lambda: cluster.get_group()["learners"] == [4], 20)
        wait_until("node 4 votes", lambda: 4 in cluster.get_status()["catalog"]["voters"], 20)
    cluster.kill_nodes(node_ids)
    for node_id in node_ids:
        cluster.nodes[node_id].change_boot_id()
    cluster.nodes[2].erase_directories("data", "state")
    cluster.start_nodes(node_ids)
    check_explanation(cluster, "for nodes 2, which run but report no log")
    cluster.run_command("node confirm-disk 1 3 4 --yes")
    acknowledged |= check_append(cluster, partition, "the confirmation")
    check_no_loss(cluster, partition, acknowledged)


def test_init_of_only_voter_after_reboot(cluster):
    """A control run restarts only the process."""
    cluster.seed_ids = [1]
    cluster.start_nodes([1])
    cluster.stop_nodes([1])
    if not cluster.is_control:
        cluster.nodes[1].change_boot_id()
    cluster.start_nodes([1])
    command_line = "init --groups 1 --expected-nodes 1 --replication-factor 1"
    result = cluster.try_command(command_line, timeout_seconds=40)
    check_promise(not result.returncode, "init succeeds", result.stderr)
    cluster.create_topic("auth")
    check_append(cluster, 0, "the initialization")


@mark_slow
def test_automatic_confirmation_beside_previous_release(cluster):
    """Node 3 is dead, and node 1 reboots. Only node 1 is upgraded, and none in a control run."""
    releases.select_previous_release(cluster, [1, 2, 3], format_version=4)
    partition, _ = initialize_cluster(cluster, 3)
    cluster.run_command("config set auto_confirm_reboots true")
    if not cluster.is_control:
        releases.upgrade_nodes(cluster, [1])
    time.sleep(3)
    cluster.kill_nodes([1, 3])
    cluster.nodes[1].change_boot_id()
    cluster.start_nodes([1])
    check_append(cluster, partition, "the reboot")
