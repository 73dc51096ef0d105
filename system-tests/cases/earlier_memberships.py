"""A voter reboots from a block-level snapshot whose membership has ended since."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import network, wire
from harness.file_systems import LoopFileSystem
from harness.promise import check_equal, check_promise, mark_ci
from harness.support import check_condition, poll_until, wait_until

APPEND_SECONDS = 10


def initialize_cluster(cluster, restored_id, replication_factor):
    """Returns the file system of both directories of restored_id."""
    disk = LoopFileSystem(cluster, restored_id, 600)
    cluster.nodes[restored_id].state_directory = disk.mount_point / "state"
    for node_id in (1, 2, 3):
        cluster.get_node(node_id).change_boot_id()
    cluster.initialize(3, 1, replication_factor)
    cluster.create_topic("auth")
    check_condition(wire.append_values(cluster, 0, [b"first"]), "The first append failed")
    return disk


def append_and_roll_back(cluster, node_id, disk, snapshot):
    """Returns the offsets and values of the appends after the snapshot. The node stays stopped."""
    acknowledged = wire.append_values(cluster, 0, wire.create_values("after-snapshot", 100))
    check_condition(acknowledged, "The later membership acknowledges no append")
    cluster.kill_nodes([node_id])
    disk.mount_snapshot(snapshot)
    cluster.nodes[node_id].change_boot_id()
    return list(acknowledged.items())


def roll_back_only_voter(cluster, disk, add_voters):
    """A control run takes the snapshot of node 1 after add_voters."""
    wait_until("node 1 is the only voter", lambda: cluster.get_group()["voters"] == [1], 30)
    snapshot = None if cluster.is_control else disk.take_snapshot()
    add_voters()
    wait_until("group 1 has 3 voters", lambda: len(cluster.get_group()["voters"]) == 3, 60)
    cluster.wait_until_healthy()
    return append_and_roll_back(cluster, 1, disk, snapshot or disk.take_snapshot())


def roll_back_to_factor_1(cluster):
    return roll_back_only_voter(
        cluster,
        initialize_cluster(cluster, 1, 1),
        lambda: cluster.run_command("resize --replication-factor 3 --wait"),
    )


def append_during_start(cluster, started_ids):
    """Returns the offsets and values that each of nodes 1 to 3 acknowledges after the start."""

    def append_at_node(node_id):
        acknowledged = []
        while time.monotonic() < deadline:
            values = [f"node-{node_id}-{time.monotonic_ns()}".encode()]
            acknowledged += wire.append_values(cluster, 0, values, 0, [node_id]).items()
            time.sleep(0.005)
        return acknowledged

    for node_id in started_ids:
        cluster.start_node(node_id)
    deadline = time.monotonic() + APPEND_SECONDS
    with ThreadPoolExecutor() as executor:
        return [item for items in executor.map(append_at_node, (1, 2, 3)) for item in items]


def check_no_loss(cluster, acknowledged):
    network.set_rules([])
    time.sleep(3)
    is_healthy = poll_until(cluster.is_healthy, 60)
    stored = wire.read_values(cluster, 0)
    check_condition(stored, "The partition is unreadable")
    check_equal(
        f"lost_count={sum(stored.get(offset) != value for offset, value in acknowledged)}"
        f" exited_nodes={cluster.list_exited_ids()}",
        "lost_count=0 exited_nodes=[]",
    )
    check_promise(is_healthy, "the cluster heals", cluster.list_problems())


def test_snapshot_from_factor_1(cluster):
    """All links work, and nodes 2 and 3 run throughout."""
    acknowledged = roll_back_to_factor_1(cluster)
    check_no_loss(cluster, acknowledged + append_during_start(cluster, [1]))


@mark_ci
def test_snapshot_from_factor_1_in_partition(cluster):
    """Node 1 at first reaches only the clients."""
    acknowledged = roll_back_to_factor_1(cluster)
    cluster.cut_links([1])
    check_no_loss(cluster, acknowledged + append_during_start(cluster, [1]))


def test_snapshot_from_recovery_in_partition(cluster):
    """The replication factor is always 3. At the snapshot, node 1 is the survivor of a recovery."""
    disk = initialize_cluster(cluster, 1, 3)
    cluster.kill_nodes([2, 3])
    for node_id in (2, 3):
        cluster.nodes[node_id].erase_directories("data", "state")
    time.sleep(5)
    cluster.recover_group("catalog")
    cluster.recover_group(1)
    cluster.run_command("partition resume --all")
    acknowledged = roll_back_only_voter(cluster, disk, lambda: cluster.start_nodes([2, 3]))
    cluster.cut_links([1])
    check_no_loss(cluster, acknowledged + append_during_start(cluster, [1]))


def test_snapshot_beside_erased_retired_node(cluster):
    """Nodes 4 and 5 have replaced the dead node 2 and the retired node 1, which was then erased.

    Node 3 reboots from its snapshot while nodes 1 to 3 are cut off from the others. In a control
    run, node 1 keeps its directories.
    """
    disk = initialize_cluster(cluster, 3, 3)
    snapshot = disk.take_snapshot()
    cluster.add_nodes([4, 5])
    cluster.kill_nodes([2])
    cluster.run_command("node replace 2 --with 4 --wait")
    cluster.run_command("node replace 1 --with 5 --wait")
    cluster.stop_nodes([1])
    check_condition(sorted(cluster.get_group()["voters"]) == [3, 4, 5], "Unexpected voters")
    if not cluster.is_control:
        cluster.nodes[1].erase_directories("data", "state")
    acknowledged = append_and_roll_back(cluster, 3, disk, snapshot)
    cluster.cut_links([1, 2, 3])
    check_no_loss(cluster, acknowledged + append_during_start(cluster, [1, 2, 3]))


def test_wrong_confirmation_of_former_only_voter(cluster):
    """Node 1 then leads beside the other voters' leader, mostly in the same term."""
    roll_back_to_factor_1(cluster)
    cluster.cut_links([1])
    cluster.start_nodes([1])
    cluster.try_command("node confirm-disk 1 --yes", node_ids=[1])
    check_condition(wire.append_values(cluster, 0, [b"second-leader"], 20, [1]), "No second leader")
    network.set_rules([])
    time.sleep(10)
    check_equal(f"exited_nodes={cluster.list_exited_ids()}", "exited_nodes=[]")
