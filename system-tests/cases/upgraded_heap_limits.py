"""A cluster whose topics release 0.4 has accepted can replace a node after its upgrade."""

from cases.many_topics import create_topics
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.releases import restart_with_current_release, select_previous_release
from harness.support import check_condition, wait_until

TOPIC_COUNT = 75_000
NAME_CHARACTERS = 249


@mark_slow
def test_replacement_after_upgrade(cluster):
    """Node 3 fails permanently. In a control run, all nodes stay on release 0.4."""
    select_previous_release(cluster, [1, 2, 3, 4], 4)
    cluster.initialize(3, 1)
    names = [f"merchant-{index}-".ljust(NAME_CHARACTERS, "x") for index in range(TOPIC_COUNT)]
    check_condition(create_topics(cluster, names) is None, "Release 0.4 has refused the topics")
    cluster.kill_nodes([3])
    if cluster.is_control:
        cluster.start_nodes([4])
    else:
        restart_with_current_release(cluster, [1, 2, 4])
    wait_until("node 4 is up", lambda: cluster.get_node_states().get(4) == "up", 90)
    wait_until("node 3 is down", lambda: cluster.get_node_states().get(3) == "down", 30)
    result = cluster.try_command("node replace 3 --with 4 --yes")
    check_promise(result.returncode == 0, "the replacement is accepted", result.stderr[-400:])
    cluster.wait_until_healthy()
    check_equal(cluster.get_group(1)["voters"], [1, 2, 4])
    check_no_exit(cluster)
