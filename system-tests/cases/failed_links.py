"""Operations and new clients succeed while one link is down. A control run cuts no link."""

import json
import time

from harness import network, wire
from harness.drivers import start_java
from harness.packet_delay import delay_packets
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until

TIMEOUT_SECONDS = 45


def cut_link(cluster, first_id, second_id):
    """Neither node leads the catalog, so the controller sees both as up."""
    catalog_id = cluster.get_status()["catalog"]["leader"]
    check_condition(
        catalog_id not in (first_id, second_id), f"The link ends at the catalog: {catalog_id=}"
    )
    if not cluster.is_control:
        cluster.cut_links([first_id], [second_id])
    time.sleep(2)


def initialize_groups(cluster, group_count, spare_ids=()):
    """Each group has nodes of its own and one partition with history."""
    cluster.initialize(3 * group_count, group_count)
    if spare_ids:
        cluster.add_nodes(spare_ids)
    cluster.create_topic("auth", group_count)
    for index in range(group_count):
        cluster.append_megabytes(f"auth:{index}", 1)
    time.sleep(5)


def check_operation(cluster, **spec):
    operation = cluster.wait_for_operation(cluster.submit_operation(**spec), TIMEOUT_SECONDS)
    check_promise(
        operation["state"] == "succeeded",
        f"the operation succeeds within {TIMEOUT_SECONDS} s",
        f"state={operation['state']} blocked_reason={operation['blocked_reason']}",
    )


@mark_slow
def test_move_between_unconnected_leaders(cluster):
    initialize_groups(cluster, 3)
    partition = cluster.find_partition("auth", 3)
    cut_link(cluster, cluster.get_leader(2).node_id, cluster.get_leader(3).node_id)
    check_operation(cluster, type="move", partitions=[f"auth:{partition}"], to_group=2)


@mark_slow
def test_move_with_unconnected_follower(cluster):
    """The destination's leader cannot reach one of its followers."""
    initialize_groups(cluster, 2)
    partition = cluster.find_partition("auth", 1)
    cut_link(cluster, cluster.get_leader(2).node_id, cluster.list_followers(2)[0].node_id)
    check_operation(cluster, type="move", partitions=[f"auth:{partition}"], to_group=2)


@mark_slow
def test_replacement_with_unconnected_learner(cluster):
    initialize_groups(cluster, 2, [7])
    follower_id = cluster.list_followers(2)[0].node_id
    cut_link(cluster, cluster.get_leader(2).node_id, 7)
    check_operation(cluster, type="replace_node", node=follower_id, with_node=7)


@mark_slow
def test_repair_with_unconnected_spare(cluster):
    """A voter dies, and its leader reaches only the second of two spare nodes."""
    initialize_groups(cluster, 2, [7, 8])
    follower_id = cluster.list_followers(2)[0].node_id
    cut_link(cluster, cluster.get_leader(2).node_id, 7)
    cluster.run_command("config set dead_node_delay 10s")
    cluster.kill_nodes([follower_id])
    poll_until(lambda: follower_id not in cluster.get_group(2)["voters"], TIMEOUT_SECONDS, 1)
    voter_ids = cluster.get_group(2)["voters"]
    check_promise(
        follower_id not in voter_ids,
        f"node {follower_id} is replaced within {TIMEOUT_SECONDS} s",
        f"{voter_ids=}",
    )


def test_leader_without_link_to_catalog(cluster):
    """Both followers of group 2 lose their links to nodes 1 to 3, and its leader is restarted."""
    partition = cluster.create_separate_partition()
    former_id = cluster.get_leader(2).node_id
    follower_ids = sorted({4, 5, 6} - {former_id})
    if not cluster.is_control:
        cluster.cut_links(follower_ids, [1, 2, 3])
    cluster.kill_nodes([former_id])
    time.sleep(2)
    cluster.start_nodes([former_id])

    def has_new_route():
        command = ["kcat", "-L", "-J", "-b", cluster.get_bootstrap([1]), "-t", "auth"]
        entries = json.loads(network.run_command(*command))["topics"][0]["partitions"]
        leader_id = next(entry["leader"] for entry in entries if entry["partition"] == partition)
        return leader_id in follower_ids

    check_equal(f"has_new_route={poll_until(has_new_route, 15)}", "has_new_route=True")


@mark_slow
@mark_expected_failure
def test_long_round_trips(cluster):
    """All nodes restart while a round trip between them takes 1.2 s, or 0.1 s in a control run."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.kill_nodes([1, 2, 3])
    delay_packets([1, 2, 3], 0.05 if cluster.is_control else 0.6)
    cluster.start_nodes([1, 2, 3])
    acknowledged = wire.append_values(cluster, 0, [b"value"], 90)
    check_promise(acknowledged, "an append is acknowledged within 90 s", acknowledged)


@mark_slow
def test_new_producers(cluster):
    """24 Java producers start while a follower cannot reach the leader of the only group."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    leader_id, catalog_id = cluster.get_leader().node_id, cluster.get_status()["catalog"]["leader"]
    follower_id = min({1, 2, 3} - {leader_id, catalog_id})
    if not cluster.is_control:
        cluster.cut_links([leader_id], [follower_id])
    time.sleep(2)
    driver = start_java("NewProducers.java", cluster.get_bootstrap(), "auth", 24, TIMEOUT_SECONDS)
    check_equal(f"unacknowledged_count={driver.read_line()}", "unacknowledged_count=0")
