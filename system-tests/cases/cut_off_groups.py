"""Group 2 is cut off from its peers. The command reaches its admin and Kafka ports."""

import time

from harness import network, wire
from harness.promise import check_equal
from harness.support import check_condition, log_event, wait_until

CUT_OFF_IDS = [4, 5, 6]


def check_recovery(cluster, partition, cut_off_ids):
    """Either the recovery is refused, or no later acknowledged append is lost."""
    result = cluster.try_command("group recover 2 --accept-data-loss", node_ids=[1])
    check_condition(not result.returncode or "are not lost" in result.stderr, result.stderr)
    values = wire.create_values("after-recovery", 100)
    acknowledged = wire.append_values(cluster, partition, values, node_ids=cut_off_ids)
    check_condition(acknowledged, "The cut-off nodes acknowledge no append")
    network.set_rules([])
    time.sleep(10)
    stored = wire.read_values(cluster, partition, 10)
    log_event(f"problems={cluster.list_problems()}")
    lost_count = wire.count_lost_values(acknowledged, stored)
    check_equal(f"exit_status={result.returncode} {lost_count=}", "exit_status=1 lost_count=0")


def test_recovery_on_later_node(cluster):
    """Node 7 joins after the links fail, or in a control run before."""
    partition = cluster.create_separate_partition()
    check_condition(wire.append_values(cluster, partition, [b"first"]), "The first append failed")
    cluster.get_node(7)
    if cluster.is_control:
        cluster.add_nodes([7])
        time.sleep(2)
    cluster.cut_links(CUT_OFF_IDS)
    if not cluster.is_control:
        cluster.start_nodes([7])
    expected = dict.fromkeys(CUT_OFF_IDS, "down") | {7: "up"}
    wait_until("the node states", lambda: expected.items() <= cluster.get_node_states().items(), 30)
    time.sleep(5)
    check_recovery(cluster, partition, CUT_OFF_IDS)


def test_recovery_on_moved_survivor(cluster):
    """The survivor restarts with another peer port, or in a control run with the same one."""
    partition = cluster.create_separate_partition()
    check_condition(wire.append_values(cluster, partition, [b"first"]), "The first append failed")
    cluster.cut_links([4, 5])
    cluster.kill_nodes([6])
    if not cluster.is_control:
        cluster.nodes[6].ports["peer"] += 10
    cluster.start_nodes([6])
    time.sleep(10)
    check_recovery(cluster, partition, [4, 5])
