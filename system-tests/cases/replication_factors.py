"""The replication factor changes under load. Node N is in zone N modulo 3."""

from harness.bench import Bench
from harness.promise import check_equal, check_promise, mark_slow

NODE_IDS = range(1, 7)


def check_voters(cluster, expected_count):
    for group in cluster.get_status()["groups"]:
        check_equal(len(group["voters"]), expected_count)
        check_equal({node_id % 3 for node_id in group["voters"]}, {0, 1, 2})


@mark_slow
def test_raise_and_lower_under_load(cluster):
    """With five voters, every group serves while two nodes are down."""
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
