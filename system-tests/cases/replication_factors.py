"""The replication factor changes."""

import re
import time

from harness import releases, wire
from harness.bench import Bench
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until, wait_until

NODE_IDS = range(1, 7)
CORRUPT_POSITION = 50_000
WAL_VALUE = b"only-in-the-wal"
REDUCTION = "resize --replication-factor 1"


def check_voters(cluster, expected_count):
    for group in cluster.get_status()["groups"]:
        check_equal(len(group["voters"]), expected_count)
        check_equal({node_id % 3 for node_id in group["voters"]}, {0, 1, 2})


@mark_slow
def test_raise_and_lower_under_load(cluster):
    """With five voters, every group serves while two nodes are down. Node N is in zone N % 3."""
    cluster.set_zones(f"z{node_id % 3}" for node_id in NODE_IDS)
    cluster.initialize(len(NODE_IDS), 2)
    flags = "--rate 1500 --partitions 40 --clients 20 --tail-readers 1 --history-reader-rate 1"
    bench = Bench(cluster, "load", flags).wait_for_steady_phase()

    cluster.run_command("resize --replication-factor 5 --wait")
    check_voters(cluster, 5)
    if not cluster.is_control:
        cluster.kill_nodes([1, 2])
        cluster.run_command("topic create during-outage --partitions 2")
        cluster.start_nodes([1, 2])
        cluster.wait_until_healthy()
    cluster.run_command("resize --replication-factor 3 --wait --yes")
    check_voters(cluster, 3)

    phases = bench.collect_phases()
    print(phases, cluster.run_command("operation list"))
    check_promise(bench.is_history_valid(), "the history verifies", phases)


def prepare_reduction(cluster):
    """Returns acknowledged values, and the node that a reduction to one voter keeps."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    acknowledged = {}
    for index in range(5):
        acknowledged |= wire.append_values(cluster, 0, wire.create_values(f"v{index}", 20, 1000))
    check_condition(len(acknowledged) == 100, "An append failed")
    # These appends cause a checkpoint, after which only the segment file has the first records.
    cluster.append_megabytes("auth:1", 40)
    time.sleep(10)
    return acknowledged, find_remaining_node(cluster)


def find_remaining_node(cluster, group_name="group 1"):
    plan = cluster.run_command(f"{REDUCTION} --dry-run")
    removed_ids = set(map(int, re.findall(rf"voter of {group_name} on node (\d+)", plan)))
    (remaining_id,) = {1, 2, 3} - removed_ids
    return cluster.nodes[remaining_id]


def flip_bit(cluster, path, position):
    """Does nothing in a control run."""
    with path.open("r+b", 0) as damaged_file:
        damaged_file.seek(position)
        byte = damaged_file.read(1)[0]
        damaged_file.seek(position)
        damaged_file.write(bytes([byte if cluster.is_control else byte ^ 1]))


def append_corrupt_wal_record(cluster, node):
    acknowledged = wire.append_values(cluster, 0, [WAL_VALUE])
    time.sleep(1)
    paths = [path for path in node.data_directory.glob("wal/*") if WAL_VALUE in path.read_bytes()]
    check_condition(paths, "The WAL lacks the append")
    flip_bit(cluster, paths[0], paths[0].read_bytes().index(WAL_VALUE))
    return acknowledged


def reduce_to_node(cluster, node):
    cluster.run_command(f"{REDUCTION} --wait --yes")
    check_condition(cluster.get_group()["voters"] == [node.node_id], "Another voter has remained")


def check_no_loss_after_kill(cluster, node, acknowledged):
    cluster.kill_nodes([node.node_id])
    cluster.start_nodes([node.node_id])
    stored = wire.read_values(cluster, 0)
    check_equal(f"lost_count={wire.count_lost_values(acknowledged, stored)}", "lost_count=0")


@mark_ci
def test_reduction_to_corrupt_voter(cluster):
    acknowledged, node = prepare_reduction(cluster)
    flip_bit(cluster, node.list_segment_files()[0], CORRUPT_POSITION)
    reduce_to_node(cluster, node)
    check_no_loss_after_kill(cluster, node, acknowledged)


def test_reduction_to_corrupt_manifest(cluster):
    acknowledged, node = prepare_reduction(cluster)
    for path in node.data_directory.glob("replicas/group-*.manifest"):
        flip_bit(cluster, path, path.stat().st_size // 2)
    reduce_to_node(cluster, node)
    check_no_loss_after_kill(cluster, node, acknowledged)


def test_reduction_to_corrupt_wal(cluster):
    """The bit is in the record of an append that follows the last periodic checkpoint."""
    acknowledged, node = prepare_reduction(cluster)
    acknowledged |= append_corrupt_wal_record(cluster, node)
    reduce_to_node(cluster, node)
    check_no_loss_after_kill(cluster, node, acknowledged)


@mark_slow
def test_reduction_to_corrupt_wal_of_other_group(cluster):
    """The catalog's last voter has a corrupt WAL record that groups need which do not scan it.

    It is killed before those groups have removed it.
    """
    cluster.initialize(3, 8)
    cluster.create_topic("auth", 8)
    node = find_remaining_node(cluster, "the catalog")
    for partition in range(8):
        cluster.append_megabytes(f"auth:{partition}", 30)
    # Those appends prolong the groups' scans. The checkpoints that they cause must end first.
    time.sleep(20)
    append_corrupt_wal_record(cluster, node)
    cluster.submit_operation(type="set_replication_factor", replication_factor=1)
    wait_until(
        "the catalog has one voter",
        lambda: cluster.get_status()["catalog"]["voters"] == [node.node_id],
        60,
    )
    cluster.kill_nodes([node.node_id])
    cluster.start_nodes([node.node_id])
    has_leader = poll_until(lambda: cluster.get_status()["catalog"]["leader"], 20)
    check_promise(has_leader, "the catalog has a leader", cluster.list_problems())


@mark_slow
def test_reduction_to_corrupt_voter_on_previous_release(cluster):
    """The remaining voter runs release 0.4, whose leader does not scan before a removal."""
    releases.select_previous_release(cluster, [1, 2, 3], format_version=4)
    acknowledged, node = prepare_reduction(cluster)
    releases.upgrade_nodes(cluster, sorted({1, 2, 3} - {node.node_id}))
    # The catalog's leader must run this release, and the group's leader need not.
    cluster.run_command(f"node maintenance start {node.node_id} --wait")
    cluster.run_command(f"node maintenance stop {node.node_id} --wait")
    catalog_leader_id = cluster.get_status()["catalog"]["leader"]
    check_condition(catalog_leader_id != node.node_id, "Release 0.4 leads the catalog")
    operation_id = cluster.submit_operation(type="set_replication_factor", replication_factor=1)
    operation = cluster.wait_for_operation(operation_id, 10)
    check_promise(
        "upgrade finish" in str(operation["blocked_reason"]), "the reduction waits", operation
    )
    flip_bit(cluster, node.list_segment_files()[0], CORRUPT_POSITION)
    releases.upgrade_nodes(cluster, [node.node_id])
    cluster.run_command("upgrade finish --yes")
    check_equal(cluster.wait_for_operation(operation_id, 60)["state"], "succeeded")
    check_no_loss_after_kill(cluster, node, acknowledged)
