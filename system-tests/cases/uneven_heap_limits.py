"""An upgraded cluster replaces the node that has the most partitions by an equal machine."""

import collections

from harness.promise import check_promise, mark_slow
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
