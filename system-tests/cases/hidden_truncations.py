"""librdkafka detects a truncated position, also after it has read the recovered log."""

import time

from confluent_kafka import TopicPartition

from harness import wire
from harness.librdkafka import create_consumer
from harness.promise import check_equal
from harness.support import check_condition, log_event


def read_until(consumer, value):
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        message = consumer.poll(0.1)
        if message is not None and not message.error() and message.value() == value:
            return message
    check_condition(False, f"The consumer has not read {value=}")


def test_seek_to_lost_position_after_read(cluster):
    """A control run waits for two empty Fetch responses before the seek."""
    index = cluster.create_separate_partition()
    settings = {"enable.auto.commit": False, "auto.offset.reset": "error"}
    wire.append_values(cluster, index, [b"kept"])
    survivor = cluster.list_followers(2)[0]
    time.sleep(2)
    cluster.kill_nodes([survivor.node_id])
    wire.append_values(cluster, index, [b"other", b"lost"])
    earlier_consumer = create_consumer(cluster, "earlier", settings)
    earlier_consumer.assign([TopicPartition("auth", index, 0)])
    lost = read_until(earlier_consumer, b"lost")
    position = TopicPartition("auth", index, lost.offset() + 1, leader_epoch=lost.leader_epoch())
    earlier_consumer.unassign()
    cluster.kill_nodes({4, 5, 6} - {survivor.node_id})
    cluster.start_nodes([survivor.node_id])
    time.sleep(8)
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")
    check_condition(wire.append_values(cluster, index, [b"new"]), "The append has failed")
    consumer = create_consumer(cluster, "later", settings)
    consumer.assign([TopicPartition("auth", index, 0)])
    read_until(consumer, b"new")
    time.sleep(3 if cluster.is_control else 0)
    consumer.seek(position)
    message = consumer.poll(10)
    result = message.error() or message.value()
    log_event(f"RESULT {position=} {result=}")
    check_equal(f"has_error={bool(message.error())}", "has_error=True")
