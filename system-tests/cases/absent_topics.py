"""Members that have read a topic get all records of its successor."""

import time

from cases.early_subscribers import check_new_records, start_members, wait_for_markers
from harness.promise import mark_expected_failure


def check_records_after_absence(cluster, restarts_node):
    """The only topic of each member is absent for 60 s, and for 12 s in the control."""
    is_control, cluster.is_control = cluster.is_control, False
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    values = start_members(cluster)
    wait_for_markers(cluster, values, "first")
    cluster.run_command("topic delete auth --yes")
    time.sleep(12 if is_control else 60)
    if restarts_node:
        cluster.kill_nodes([1])
        cluster.start_nodes([1])
    cluster.try_command("consumer lag")
    check_new_records(cluster, values)


def test_only_topic_absent_beyond_session_timeout(cluster):
    check_records_after_absence(cluster, restarts_node=False)


@mark_expected_failure
def test_restart_of_coordinator_after_session_timeout(cluster):
    check_records_after_absence(cluster, restarts_node=True)
