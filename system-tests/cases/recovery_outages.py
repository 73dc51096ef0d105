"""A group serves after a restore or a recovery, or `status` names the command that it needs."""

import time
from collections import Counter

from cases.restores import restore_one_group
from harness import network, wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

CATALOG_IDS, MEMBER_IDS = [1, 2, 3], [4, 5, 6]


@mark_slow
def test_restored_group_after_catalog_election(cluster):
    """The catalog's leader restarts while group 2 is down for its restore."""

    def restart_catalog_leader():
        leader_ids = [cluster.get_status()["catalog"]["leader"]]
        cluster.stop_nodes(leader_ids)
        cluster.start_nodes(leader_ids)

    producer, later_producer = restore_one_group(cluster, restart_catalog_leader)
    if not poll_until(cluster.is_healthy, 30):
        cluster.recover_group(2)
        cluster.run_command("partition resume --all")
    acknowledged_count = later_producer.try_appends(100, 15)
    check_equal((acknowledged_count, producer.find_violations(10, True)), (100, []))


def start_spare_nodes(cluster):
    cluster.initialize(3, 1)
    cluster.add_nodes(MEMBER_IDS)
    cluster.create_topic("auth", 2)


def submit_second_group(cluster):
    """The catalog must still count nodes 4 to 6 as up, as it does for 2 s after a report."""
    cluster.submit_operation(type="resize", groups=2)
    wait_until("group 2 exists", lambda: len(cluster.get_status()["groups"]) == 2, 10)
    check_condition(cluster.get_group(2)["voters"] == MEMBER_IDS, f"{cluster.get_group(2)}")


@mark_slow
@mark_expected_failure
def test_group_without_first_leader(cluster):
    """The catalog's survivor misses the creation of group 2, which node 7 has in its topology.

    Only in a control run do the voters of that group get their replicas before the loss.
    """
    start_spare_nodes(cluster)
    cluster.add_nodes([7])
    cluster.stop_nodes([1])
    time.sleep(5)
    if not cluster.is_control:
        cluster.cut_links(MEMBER_IDS)
    submit_second_group(cluster)
    time.sleep(5)
    cluster.kill_nodes([2, 3, *MEMBER_IDS])
    network.set_rules([])
    cluster.start_nodes([1, *MEMBER_IDS])
    for group in ("catalog", 1):
        time.sleep(5)
        cluster.recover_group(group)
    has_ended = poll_until(lambda: not cluster.require_admin("/v1/recovery")["running"], 30)
    check_promise(has_ended, "the recovery ends", cluster.call_admin("/v1/recovery"))


@mark_slow
@mark_expected_failure
def test_new_group_on_restored_node(cluster):
    """Node 6 is cut off and restored while group 2 is created. Then node 5 loses its disk.

    A control run only restarts node 6.
    """
    start_spare_nodes(cluster)
    restored = cluster.nodes[6]
    cluster.stop_nodes([6])
    copy_directory(restored.data_directory, restored.directory / "backup")
    cluster.add_nodes([6])
    time.sleep(3)
    cluster.cut_links([6], CATALOG_IDS)
    submit_second_group(cluster)
    cluster.kill_nodes([6])
    if not cluster.is_control:
        copy_directory(restored.directory / "backup", restored.data_directory)
        restored.erase_directories("state")
    cluster.start_nodes([6])
    cluster.get_leader(2)
    cluster.create_topic("later", 2)
    partition = cluster.find_partition("later", 2)

    def append_record():
        return wire.append_values(cluster, partition, [b"payment"], 30, topic="later")

    check_condition(append_record(), "Nodes 4 and 5 acknowledge no append")
    cluster.kill_nodes([5])
    network.set_rules([])
    check_promise(append_record(), "nodes 4 and 6 acknowledge an append", cluster.list_problems())


@mark_slow
def test_single_copy_of_salvaged_history(cluster):
    """Only node 3 has a move's history when its source is lost. Its disk fails after the recovery.

    A control run first lets the other voters copy the history.
    """

    def wait_for_history(node):
        description = f"node {node.node_id} has the history"
        wait_until(description, lambda: node.count_stored_values(b"history-") >= 4000, 90)

    partition = cluster.create_separate_partition()
    cluster.run_command("config set max_transfer_rate 1M")
    cluster.stop_nodes([6, 1])
    acknowledged, uncertain = {}, []
    for index in range(400):
        values = wire.create_values(f"history-{index}", 10, 10_000)
        acknowledged |= wire.append_values(cluster, partition, values, uncertain=uncertain)
    cluster.run_command(f"move auth:{partition} --to-group 1")
    acknowledged |= wire.append_values(
        cluster, partition, [b"moved"], 30, [2, 3], uncertain=uncertain
    )
    check_condition(len(acknowledged) == 4001, "An append or the activation has failed")
    cluster.kill_nodes([2])
    wait_for_history(cluster.nodes[3])
    cluster.kill_nodes([4, 5])
    cluster.start_nodes([1, 2, 6])
    time.sleep(5)
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")
    if cluster.is_control:
        wait_for_history(cluster.nodes[1])
        wait_for_history(cluster.nodes[2])
    cluster.kill_nodes([3])
    stored = wire.read_values(cluster, partition, 30)
    lost_count = wire.count_lost_values(acknowledged, stored)
    surplus = Counter(stored.values()) - Counter([*acknowledged.values(), *uncertain])
    log_event(f"stored_count={len(stored)} uncertain_count={len(uncertain)}")
    check_equal((lost_count, surplus.total(), len(stored)), (0, 0, max(acknowledged) + 1))
