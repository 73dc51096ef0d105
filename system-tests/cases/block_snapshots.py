"""Both directories of a voter return to earlier blocks, while a silent one has the only copy."""

import time

from harness import network, wire
from harness.file_systems import LoopFileSystem
from harness.promise import check_equal, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until

CONTACT_LOSS_SECONDS = 5
SETTING_DELAY_SECONDS = 3


def initialize_cluster(cluster):
    """Returns the file system of both directories of node 2. Each node has its own /dev/shm."""
    disk = LoopFileSystem(cluster, 2, 600)
    cluster.nodes[2].state_directory = disk.mount_point / "state"
    for node_id in (1, 2, 3):
        cluster.get_node(node_id).change_boot_id()
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    check_condition(wire.append_values(cluster, 0, [b"first"]), "The first append failed")
    return disk


def append_on_two_nodes(cluster):
    values = wire.create_values("after-snapshot", 100)
    acknowledged = wire.append_values(cluster, 0, values, 40, node_ids=[1, 2])
    check_condition(acknowledged, "Nodes 1 and 2 acknowledge no append")
    return acknowledged


def check_no_loss(cluster, acknowledged, holder_id=1):
    """The holder returns unless the other voters serve without it within 15 s."""
    if not wire.append_values(cluster, 0, wire.create_values("after-rollback", 20), 15):
        cluster.start_nodes([holder_id])
        poll_until(cluster.is_healthy, 20)
    stored = wire.read_values(cluster, 0)
    check_condition(stored, "The partition is unreadable")
    check_equal(f"lost_count={wire.count_lost_values(acknowledged, stored)}", "lost_count=0")


@mark_ci
@mark_expected_failure
def test_former_machine_after_confirmation(cluster):
    """Node 2 moves to a new machine while node 3 is down, and later starts on the former one.

    A control run reboots the former machine first.
    """
    disk, moved = initialize_cluster(cluster), cluster.nodes[2]
    cluster.kill_nodes([3])
    time.sleep(CONTACT_LOSS_SECONDS)
    cluster.stop_nodes([2])
    former_prefix, former_image = moved.command_prefix, disk.take_snapshot()
    moved.change_boot_id()
    cluster.start_nodes([2])
    cluster.confirm_disk(2)
    acknowledged = append_on_two_nodes(cluster)

    cluster.kill_nodes([1, 2])
    disk.mount_snapshot(former_image)
    moved.command_prefix = former_prefix
    if cluster.is_control:
        moved.change_boot_id()
    cluster.start_nodes([2, 3])
    check_no_loss(cluster, acknowledged)


def reboot_from_snapshot(cluster, disk, snapshot):
    """Kills nodes 1 and 2, which are cut off from node 3, and ends that partition."""
    cluster.kill_nodes([1, 2])
    # The kernel would deliver the unsent data of the killed processes, unlike after a reboot.
    rules = [
        network.create_drop_rule([node_id], [3], f"tcp sport {port}")
        for node_id in (1, 2)
        for port in network.count_sent_segments(node_id, 3, cluster.nodes[3].ports["peer"])
    ]
    network.set_rules(rules)
    disk.mount_snapshot(snapshot)
    cluster.nodes[2].change_boot_id()
    cluster.start_nodes([2])


@mark_ci
def test_snapshot_at_start_of_partition(cluster):
    """Node 1 is down at the snapshot, and node 3 hears nothing from then until the reboot.

    In a control run, node 3 hears the return of node 1.
    """
    disk = initialize_cluster(cluster)
    cluster.kill_nodes([1])
    time.sleep(CONTACT_LOSS_SECONDS)
    snapshot = disk.take_snapshot()
    if cluster.is_control:
        cluster.add_nodes([1])
    cluster.cut_links([3])
    if not cluster.is_control:
        cluster.start_nodes([1])
    acknowledged = append_on_two_nodes(cluster)
    time.sleep(CONTACT_LOSS_SECONDS)
    reboot_from_snapshot(cluster, disk, snapshot)
    check_no_loss(cluster, acknowledged)


def roll_back_idle_voter(cluster, exit_delay_seconds):
    """Returns the appends that node 2 loses. Node 3 is cut off from before them until the exits."""
    disk = initialize_cluster(cluster)
    cluster.run_command("node maintenance start 3 --wait")
    time.sleep(CONTACT_LOSS_SECONDS)
    snapshot = disk.take_snapshot()
    cluster.cut_links([3])
    acknowledged = append_on_two_nodes(cluster)
    time.sleep(exit_delay_seconds)
    reboot_from_snapshot(cluster, disk, snapshot)
    return acknowledged


@mark_slow
def test_exits_in_short_partition(cluster):
    """Node 2 is idle at the snapshot. Node 3 is cut off for under 1 s, or 5 s in a control run."""
    acknowledged = roll_back_idle_voter(cluster, CONTACT_LOSS_SECONDS if cluster.is_control else 0)
    check_no_loss(cluster, acknowledged)


@mark_ci
def test_two_snapshots_among_five_voters(cluster):
    """Nodes 1 to 3 acknowledge appends. Nodes 1 and 2 are rolled back, and node 3 starts last.

    A control run rolls back only node 1, and only reboots node 2.
    """
    disks = {node_id: LoopFileSystem(cluster, node_id, 600) for node_id in (1, 2)}
    for node_id, disk in disks.items():
        cluster.nodes[node_id].state_directory = disk.mount_point / "state"
        cluster.nodes[node_id].change_boot_id()
    cluster.initialize(5, 1, replication_factor=5)
    cluster.create_topic("auth")
    check_condition(wire.append_values(cluster, 0, [b"first"]), "The first append failed")
    snapshots = {node_id: disk.take_snapshot() for node_id, disk in disks.items()}
    cluster.kill_nodes([4, 5])
    acknowledged = wire.append_values(cluster, 0, wire.create_values("after-snapshot", 100))
    check_condition(acknowledged, "Nodes 1 to 3 acknowledge no append")

    cluster.kill_nodes([1, 2, 3])
    for node_id, disk in disks.items():
        if node_id == 1 or not cluster.is_control:
            disk.mount_snapshot(snapshots[node_id])
        cluster.nodes[node_id].change_boot_id()
    cluster.start_nodes([1, 2, 4, 5])
    check_no_loss(cluster, acknowledged, holder_id=3)


@mark_slow
def test_snapshots_of_all_voters_beside_catalog(cluster):
    """The catalog has heard of the lost appends. A control run reboots without the snapshots."""
    disks = {node_id: LoopFileSystem(cluster, node_id, 600) for node_id in (4, 5, 6)}
    for node_id, disk in disks.items():
        cluster.nodes[node_id].state_directory = disk.mount_point / "state"
        cluster.nodes[node_id].change_boot_id()
    partition = cluster.create_separate_partition()
    check_condition(wire.append_values(cluster, partition, [b"first"]), "The first append failed")
    snapshots = {node_id: disk.take_snapshot() for node_id, disk in disks.items()}
    lost = wire.append_values(cluster, partition, wire.create_values("after-snapshot", 100))
    time.sleep(3)

    cluster.kill_nodes(list(disks))
    for node_id, disk in disks.items():
        if not cluster.is_control:
            disk.mount_snapshot(snapshots[node_id])
        cluster.nodes[node_id].change_boot_id()
    cluster.start_nodes(list(disks))
    if poll_until(lambda: "lost committed entries" in str(cluster.list_problems()), 15):
        cluster.recover_group(2)
        cluster.run_command("partition resume --all")
    later = wire.append_values(cluster, partition, [b"after-rollback"])
    check_condition(lost and later, "An append failed")
    check_equal(f"reused_offsets={sorted(lost.keys() & later.keys())}", "reused_offsets=[]")


def test_snapshot_from_before_setting_was_turned_off(cluster):
    """The snapshot has auto_confirm_reboots on. In a control run, it follows the change."""
    disk, snapshots = initialize_cluster(cluster), {}
    for value in ("true", "false"):
        cluster.run_command(f"config set auto_confirm_reboots {value}")
        time.sleep(SETTING_DELAY_SECONDS)
        snapshots[value] = disk.take_snapshot()
    cluster.kill_nodes([3])
    acknowledged = append_on_two_nodes(cluster)
    reboot_from_snapshot(cluster, disk, snapshots["false" if cluster.is_control else "true"])
    cluster.start_nodes([3])
    check_no_loss(cluster, acknowledged)


def test_wrong_confirmation_after_kill_at_commit(cluster):
    """The leader is killed before its WAL has the commit, or 0.5 s later in a control run."""
    disk = initialize_cluster(cluster)
    while (leader_id := cluster.get_leader().node_id) != 1:
        cluster.stop_nodes([leader_id])
        cluster.add_nodes([leader_id])
    snapshot = disk.take_snapshot()
    cluster.kill_nodes([3])
    append_on_two_nodes(cluster)
    time.sleep(0.5 if cluster.is_control else 0)
    reboot_from_snapshot(cluster, disk, snapshot)
    cluster.start_nodes([3])
    cluster.confirm_disk(2)
    check_condition(wire.append_values(cluster, 0, [b"after-rollback"]), "The group is down")
    cluster.start_nodes([1])
    is_reported = bool(poll_until(lambda: cluster.count_problems("replica_diverged"), 20))
    check_equal(f"{is_reported=}", "is_reported=True")
