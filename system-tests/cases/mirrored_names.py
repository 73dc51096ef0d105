"""No position in a deleted topic skips a record of a mirrored topic of the same name."""

import time

from cases.mirrors import create_standby, mirror_once
from cases.recreated_topics import append_records, count_values, create_consumer_without_epochs
from harness.promise import check_equal, mark_expected_failure
from harness.support import poll_until, wait_until


def check_consumer(cluster, restarts_node):
    """A kafka-python consumer without a group is at offset 100 of the deleted topic. The mirror
    creates the successor with 150 records. In a control, `topic create` does."""

    def poll_values(prefix, count):
        for messages in consumer.poll(200).values():
            values.update(message.value.decode() for message in messages)
        return count_values(values, prefix) == count

    cluster.initialize(1, 1)
    source = create_standby(cluster, 1)
    source.create_topic("auth")
    append_records(source, "new", 150, 1)
    cluster.create_topic("auth")
    append_records(cluster, "old", 100, 1)
    consumer, values = create_consumer_without_epochs(cluster, 1), set()
    wait_until("the old records are consumed", lambda: poll_values("old", 100), 60)
    time.sleep(1)
    cluster.run_command("topic delete auth --yes")
    if restarts_node:
        cluster.stop_nodes([1])
        cluster.start_nodes([1])
        cluster.wait_until_healthy()
    if cluster.is_control:
        cluster.create_topic("auth")
        append_records(cluster, "new", 150, 1)
    else:
        mirror_once(source, cluster)
    poll_until(lambda: poll_values("new", 150), 15)
    check_equal(count_values(values, "new"), 150)


def test_position_in_predecessor_of_mirrored_topic(cluster):
    check_consumer(cluster, restarts_node=False)


@mark_expected_failure
def test_reconnected_consumer(cluster):
    check_consumer(cluster, restarts_node=True)
