"""A command succeeds while one of its listed nodes is cut off from its peers."""

import time

from harness.promise import check_equal, mark_slow


@mark_slow
def test_topic_changes_beside_cut_off_node(cluster):
    """Node 1 is cut off, and is the first address of --admin, or the last in a control run."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.cut_links([1])
    time.sleep(5)
    node_ids = [2, 3, 1] if cluster.is_control else [1, 2, 3]
    commands = ["topic create other --partitions 1", "topic alter auth --retention 7d --yes"]
    statuses = [cluster.try_command(line, node_ids=node_ids).returncode for line in commands]
    check_equal(statuses, [0] * len(commands))
