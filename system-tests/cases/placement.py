"""Every placement respects zones, hosts and maintenance."""

from harness import network
from harness.promise import check_equal, check_promise
from harness.support import poll_until


def list_voter_labels(cluster, label):
    """Returns the sorted zones or hosts of each group's voters."""
    status = cluster.get_status()
    labels = {node["id"]: node[label] for node in status["nodes"]}
    return [sorted(labels[node_id] for node_id in group["voters"]) for group in status["groups"]]


def check_zone_spread(cluster, group_count, added_zones, command_line):
    zones = "abc" + ("abc" if cluster.is_control else added_zones)
    cluster.set_zones(zones)
    cluster.initialize(3, group_count)
    cluster.create_topic("auth", 8)
    cluster.add_nodes(range(4, len(zones) + 1))
    cluster.run_command(command_line)
    cluster.wait_until_healthy()
    check_equal(set(map("".join, list_voter_labels(cluster, "zone"))), {"abc"})


def test_zones_in_rebalance(cluster):
    check_zone_spread(cluster, 4, "a", "rebalance --wait")


def test_zones_in_resize(cluster):
    check_zone_spread(cluster, 1, "aab", "resize --groups 2 --wait")


def test_successor_in_maintenance(cluster):
    cluster.set_zones("abcca")
    cluster.initialize(3, 1)
    cluster.add_nodes([4, 5])
    if not cluster.is_control:
        cluster.run_command("node maintenance start 4 --wait")
    is_refused = cluster.try_command("node replace 3 --with 4 --yes --wait").returncode == 1
    check_equal(cluster.get_group()["voters"], [1, 2, 3] if is_refused else [1, 2, 4])


def test_move_to_host_of_other_voter(cluster):
    """Node 3 moves to the host of node 2, while node 4 is free."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.run_command("node maintenance start 3 --wait")
    cluster.stop_nodes([3])
    cluster.nodes[3].set_host(network.get_host(13))
    cluster.nodes[3].flags["host"] = network.get_host(13 if cluster.is_control else 2)
    cluster.start_nodes([3])
    cluster.run_command("node maintenance stop 3 --wait")
    cluster.wait_until_healthy()
    cluster.run_command("rebalance --wait")
    is_spread = poll_until(lambda: len(set(list_voter_labels(cluster, "host")[0])) == 3, 30)
    check_promise(
        is_spread or cluster.list_problems(),
        "three hosts, or a reported problem",
        list_voter_labels(cluster, "host"),
    )
