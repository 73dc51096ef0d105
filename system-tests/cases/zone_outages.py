"""A zone outage during an operation costs no fault tolerance. Node N is in zone N modulo 3."""

import time

from harness.bench import Bench
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, log_event, wait_until

NODE_IDS = range(1, 19)


def get_voters(cluster):
    return {group["id"]: sorted(group["voters"]) for group in cluster.get_status()["groups"]}


def run_zone_outage(cluster, zone_index, duration_seconds):
    """Returns the IDs of the groups that have no leader at the end of the outage."""
    node_ids = [node_id for node_id in NODE_IDS if node_id % 3 == zone_index]
    cluster.kill_nodes(node_ids)
    time.sleep(duration_seconds)
    groups = cluster.get_status()["groups"]
    for node_id in node_ids:
        cluster.get_node(node_id).change_boot_id()
    cluster.start_nodes(node_ids)
    cluster.wait_until_healthy()
    return [group["id"] for group in groups if group["leader"] is None]


@mark_slow
def test_outage_during_growth(cluster):
    cluster.set_zones(f"z{node_id % 3}" for node_id in NODE_IDS)
    cluster.initialize(12, 4)
    cluster.add_nodes(NODE_IDS[12:])
    flags = "--rate 1500 --partitions 400 --clients 20 --zipf 0"
    flags += " --tail-readers 1 --history-reader-rate 1 --probe-rate 50"
    bench = Bench(cluster, "load", flags).wait_for_steady_phase()
    time.sleep(20)
    cluster.run_command("config set max_transfer_rate 100K")
    operation_id = cluster.submit_operation(type="resize", groups=6, retire_nodes=[])
    wait_until(
        "all groups have partitions",
        lambda: sum(group["partition_count"] > 0 for group in cluster.get_status()["groups"]) == 6,
        30,
    )
    check_condition(cluster.get_operation(operation_id)["state"] == "running", "the growth ended")
    expected_voters = get_voters(cluster)

    if not cluster.is_control:
        check_equal(run_zone_outage(cluster, 0, 50), [])
    cluster.run_command("config set max_transfer_rate 200M")
    check_equal(cluster.wait_for_operation(operation_id, 90)["state"], "succeeded")
    check_equal(get_voters(cluster), expected_voters)
    check_equal(run_zone_outage(cluster, 1, 12), [])
    phases = bench.collect_phases()
    check_promise(bench.is_history_valid(), "the history verifies", phases)


@mark_slow
def test_retirement_beside_replacement(cluster):
    """Node 7 replaces node 3 in zone c, which is then lost. A control run has no replacement."""
    cluster.set_zones("abcabccc")
    cluster.initialize(6, 2)
    cluster.add_nodes([7])
    cluster.create_topic("auth")
    cluster.run_command("move auth:0 --to-group 1 --wait")
    cluster.append_megabytes("auth:0", 8)
    if not cluster.is_control:
        cluster.run_command("config set max_transfer_rate 256K")
        cluster.submit_operation(type="replace_node", node=3, with_node=7)
        wait_until("node 7 votes", lambda: 7 in cluster.get_status()["catalog"]["voters"], 20)
    lost_ids = [3, 6, 7]
    cluster.kill_nodes(lost_ids)
    cluster.start_nodes([8])
    expected = dict.fromkeys(lost_ids, "down") | {8: "up"}
    wait_until("the node states", lambda: expected.items() <= cluster.get_node_states().items(), 30)
    cluster.run_command("config set max_transfer_rate unlimited")

    retirement_id = cluster.submit_operation(type="retire_nodes", nodes=lost_ids)
    retirement = cluster.wait_for_operation(retirement_id, 90)
    log_event(f"operations={cluster.call_admin('/v1/operations')}")
    check_equal(
        f"state={retirement['state']} blocked_reason={retirement['blocked_reason']}",
        "state=succeeded blocked_reason=None",
    )
