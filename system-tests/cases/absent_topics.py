"""Members that have read a topic get all records of its successor."""

import time

from cases.early_subscribers import check_new_records, start_members, wait_for_markers
from cases.global_tables import append_keys, delete_records
from harness.librdkafka import create_consumer
from harness.promise import check_equal, mark_expected_failure
from harness.support import check_condition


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


@mark_expected_failure
def test_deletion_of_gap_after_session_timeout(cluster):
    """DeleteRecords removes only the successor's leading gap, except in a control run."""

    def count_records(seconds):
        return sum(not message.error() for message in member.consume(100, seconds))

    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    settings = {"auto.offset.reset": "latest", "topic.metadata.refresh.interval.ms": 1000}
    settings |= {"session.timeout.ms": 6000, "heartbeat.interval.ms": 1000}
    member = create_consumer(cluster, "group", settings)
    member.subscribe(["auth"])
    count_records(10)
    append_keys(cluster, "old", 20)
    check_condition(count_records(5) == 20, "The member lacks records of the first topic")
    cluster.run_command("topic delete auth --yes")
    count_records(16)
    cluster.create_topic("auth")
    append_keys(cluster, "new", 10)
    if not cluster.is_control:
        delete_records(cluster, 20)
    check_equal(count_records(10), 10)
