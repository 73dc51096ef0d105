"""At the memory limit of a coordinator's partition, existing offsets can still advance."""

import itertools

from confluent_kafka import KafkaException, TopicPartition

from harness import wire
from harness.librdkafka import create_consumer
from harness.promise import check_equal
from harness.support import check_condition, log_event

GROUP_ID = "settlement"


def compute_partition_index(group_id):
    """Java's hash code modulo 16, in which 31 is -1."""
    return sum(ord(character) * (-1) ** i for i, character in enumerate(group_id[::-1])) % 16


def fill_partition(cluster):
    """Commits offsets for other groups of the partition, as short-lived consumers do."""
    index = compute_partition_index(GROUP_ID)
    names = (f"temporary-{number}" for number in itertools.count())
    group_ids = (name for name in names if compute_partition_index(name) == index)
    with wire.KafkaConnection(cluster.nodes[1]) as connection:
        for group_count, group_id in enumerate(itertools.islice(group_ids, 20_000)):
            if not connection.commit_offsets(group_id, "auth", 1):
                log_event(f"The partition is full: {group_count=}")
                return
    check_condition(False, "The partition has not reached its limit")


def test_commit_with_new_partitions(cluster):
    """A consumer commits one known partition and 20 new ones. A control run omits the new ones."""

    def commit_offsets(partition_count, offset):
        offsets = [TopicPartition("auth", index, offset) for index in range(partition_count)]
        try:
            consumer.commit(offsets=offsets, asynchronous=False)
        except KafkaException as error:
            log_event(f"commit: {error}")

    cluster.initialize(1, 1)
    cluster.create_topic("auth", 21)
    consumer = create_consumer(cluster, GROUP_ID, {"enable.auto.commit": False})
    commit_offsets(1, 10)
    fill_partition(cluster)
    commit_offsets(1 if cluster.is_control else 21, 20)
    [committed] = consumer.committed([TopicPartition("auth", 0)], 10)
    check_equal(f"offset={committed.offset}", "offset=20")
