"""No position in a deleted topic skips a record of a mirrored topic of the same name."""

import time

import kafka

from cases.mirrors import create_standby, mirror_once
from cases.recreated_topics import append_records, count_values, create_consumer_without_epochs
from harness import wire
from harness.promise import check_equal, mark_expected_failure
from harness.support import poll_until, wait_until


@mark_expected_failure
def test_position_in_predecessor_of_mirrored_topic(cluster):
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
    if cluster.is_control:
        cluster.create_topic("auth")
        append_records(cluster, "new", 150, 1)
    else:
        mirror_once(source, cluster)
    poll_until(lambda: poll_values("new", 150), 15)
    check_equal(count_values(values, "new"), 150)


def test_position_stays_valid_in_failback(cluster):
    """A kafka-python consumer without a group, with its default policy latest, is at offset 100 and
    does not poll during the failback. In a control run its node restarts, so it reconnects."""

    def poll_values(prefix, count):
        for messages in consumer.poll(200).values():
            values.update(message.value.decode() for message in messages)
        return count_values(values, prefix) == count

    cluster.initialize(1, 1)
    standby, values = create_standby(cluster, 1), set()
    cluster.create_topic("auth")
    wire.append_values(cluster, 0, wire.create_values("old", 100))
    consumer = kafka.KafkaConsumer(bootstrap_servers=cluster.get_bootstrap())
    consumer.assign([kafka.TopicPartition("auth", 0)])
    consumer.seek(kafka.TopicPartition("auth", 0), 0)
    wait_until("the old records are consumed", lambda: poll_values("old", 100), 30)
    mirror_once(cluster, standby)
    standby.run_command(f"mirror promote --source {cluster.get_bootstrap()}")
    wire.append_values(standby, 0, wire.create_values("standby", 50))
    cluster.run_command("topic delete auth --yes")
    if cluster.is_control:
        cluster.stop_nodes([1])
        cluster.start_nodes([1])
    mirror_once(standby, cluster)
    poll_until(lambda: poll_values("standby", 50), 8)
    check_equal(count_values(values, "standby"), 50)
