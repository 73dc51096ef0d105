"""The replication factor changes."""

import re
import time

from harness import wire
from harness.bench import Bench
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition

NODE_IDS = range(1, 7)
CORRUPT_POSITION = 50_000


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


@mark_ci
def test_reduction_to_corrupt_voter(cluster):
    """Only the voter that remains has a corrupt byte. A control run scrubs that node first."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    acknowledged = {}
    for index in range(5):
        acknowledged |= wire.append_values(cluster, 0, wire.create_values(f"v{index}", 20, 1000))
    check_condition(len(acknowledged) == 100, "An append failed")
    # These appends cause a checkpoint, after which only the segment file has the first records.
    cluster.append_megabytes("auth:1", 40)
    time.sleep(10)

    plan = cluster.run_command("resize --replication-factor 1 --dry-run")
    removed_ids = set(map(int, re.findall(r"voter of group 1 on node (\d+)", plan)))
    (remaining_id,) = {1, 2, 3} - removed_ids
    with cluster.nodes[remaining_id].list_segment_files()[0].open("r+b", 0) as segment_file:
        segment_file.seek(CORRUPT_POSITION)
        byte = segment_file.read(1)[0]
        segment_file.seek(CORRUPT_POSITION)
        segment_file.write(bytes([byte ^ 1]))
    if cluster.is_control:
        cluster.run_command(f"node scrub {remaining_id} --wait")
        cluster.wait_until_healthy()

    cluster.run_command("resize --replication-factor 1 --wait --yes")
    check_condition(cluster.get_group()["voters"] == [remaining_id], "Another voter has remained")
    cluster.stop_nodes([1, 2, 3])
    cluster.start_nodes([remaining_id])
    stored = wire.read_values(cluster, 0)
    check_equal(f"lost_count={wire.count_lost_values(acknowledged, stored)}", "lost_count=0")
