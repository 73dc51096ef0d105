"""A failed node is replaced by a machine with an equal heap, and not by one with too little."""

import collections
import contextlib
import time

from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.releases import restart_with_current_release, select_previous_release
from harness.support import log_event, poll_until, wait_until

PARTITION_COUNT = 50_000


@mark_slow
def test_replacement_of_fullest_node(cluster):
    """One of 4 nodes has all 3 groups, and fails. In a control run all stay on release 0.4."""
    select_previous_release(cluster, [1, 2, 3, 4, 5], 4)
    cluster.initialize(4, 3)
    cluster.create_topic("auth", PARTITION_COUNT)
    cluster.wait_until_healthy()
    groups = cluster.get_status()["groups"]
    replica_counts = collections.Counter(node_id for group in groups for node_id in group["voters"])
    log_event(f"{replica_counts=}")
    failed_id = replica_counts.most_common(1)[0][0]
    other_ids = [node_id for node_id in range(1, 6) if node_id != failed_id]
    cluster.kill_nodes([failed_id])
    if cluster.is_control:
        cluster.start_nodes([5])
    else:
        restart_with_current_release(cluster, other_ids)
    wait_until("node 5 is up", lambda: cluster.get_node_states().get(5) == "up", 90)
    wait_until("the node is down", lambda: cluster.get_node_states().get(failed_id) == "down", 30)
    result = cluster.try_command(f"node replace {failed_id} --with 5 --yes")
    if result.returncode:
        cluster.try_command(f"node retire {failed_id} --yes")
        poll_until(cluster.is_healthy, 10)
        log_event(f"voters={[group['voters'] for group in cluster.get_status()['groups']]}")
    check_promise(result.returncode == 0, "the replacement is accepted", result.stderr[-400:])


@mark_slow
def test_small_spare_after_failure_of_catalog_leader(cluster):
    """A new cluster. In a control run, a follower of the catalog fails instead of its leader."""

    def has_replica():
        with contextlib.suppress(KeyError):
            group = cluster.get_group()
            return 4 in group["voters"] or group["learners"]

    cluster.heap_mb = 384
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 60_000)
    cluster.heap_mb = 128
    cluster.add_nodes([4])
    cluster.run_command("config set dead_node_delay 10s")
    leader_id = cluster.get_status()["catalog"]["leader"]
    cluster.kill_nodes([leader_id % 3 + 1 if cluster.is_control else leader_id])
    check_equal(bool(poll_until(has_replica, 35, 1)), False)
    check_equal(cluster.list_exited_ids(), [])


@mark_slow
@mark_expected_failure
def test_plan_with_smaller_peers(cluster):
    """The node with both groups has 256 MiB, its peers and the spare 128 MiB. In a control run
    the catalog's leader keeps its knowledge of that heap."""
    cluster.heap_mb = 128
    cluster.initialize(5, 2)
    groups = [group for group in cluster.get_status()["groups"] if group["id"]]
    counts = collections.Counter(node_id for group in groups for node_id in group["voters"])
    large_id = counts.most_common(1)[0][0]
    cluster.stop_nodes([large_id])
    cluster.heap_mb = 256
    cluster.add_nodes([large_id])
    cluster.heap_mb = 128
    cluster.add_nodes([6])
    cluster.create_topic("auth", 36_000)
    cluster.wait_until_healthy()
    command_line = f"node replace {large_id} --with 6 --dry-run"
    results = [cluster.try_command(command_line)]
    cluster.kill_nodes([large_id])
    poll_until(lambda: cluster.get_node_states().get(large_id) == "down", 30)
    time.sleep(3)
    results.append(cluster.try_command(command_line))
    if not cluster.is_control:
        leader_id = cluster.get_status()["catalog"]["leader"]
        cluster.kill_nodes([leader_id])
        cluster.start_nodes([leader_id])
    poll_until(lambda: list(cluster.get_node_states().values()).count("up") == 5, 60)
    time.sleep(5)
    results.append(cluster.try_command(command_line))
    check_equal(["for its heap" in result.stderr for result in results], [True] * 3)
