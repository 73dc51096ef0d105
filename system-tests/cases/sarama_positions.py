"""Sarama continues at a stored position in a partition that has only a gap."""

import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient

from cases.recreated_topics import append_records
from harness import backups
from harness.drivers import Driver, build_go_program
from harness.librdkafka import create_consumer, create_producer
from harness.promise import check_equal
from harness.support import check_condition

PARTITION_COUNT = 48


def read_from_offset(cluster, program, offset):
    reader = Driver(program, cluster.get_bootstrap(), offset)
    first_line = reader.read_line()
    append_records(cluster, "new", 5, 1)
    return [first_line, *reader.read_remaining_lines(30)]


def test_stored_position_after_recreation(cluster):
    """The consumer has read 50 of 100 records. In a control run, the new topic has a record."""
    program = build_go_program(cluster, "sarama_positioned_reader.go")
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    append_records(cluster, "old", 100, 1)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    if cluster.is_control:
        append_records(cluster, "first", 1, 1)
    expected_lines = ["error=<nil>", f"record_count={5 + cluster.is_control}"]
    check_equal(read_from_offset(cluster, program, 50), expected_lines)


def test_group_after_restore(cluster):
    """The group has committed the end of each partition, whose records were then deleted.
    After a restore, the group and a producer start together. A control run deletes no record."""
    program = build_go_program(cluster, "sarama_resuming_group.go")
    partitions = range(PARTITION_COUNT)
    cluster.initialize(1, 1)
    cluster.create_topic("auth", PARTITION_COUNT)
    append_records(cluster, "old", 10, PARTITION_COUNT)
    positions = [TopicPartition("auth", index, 10) for index in partitions]
    create_consumer(cluster, "billing").commit(offsets=positions, asynchronous=False)
    if not cluster.is_control:
        admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})
        for future in admin.delete_records(positions).values():
            future.result(30)
    backups.create_backup(cluster)
    backups.replace_cluster(cluster, 1, 1)
    backups.restore_backup(cluster)
    cluster.run_command("partition resume --all")
    producer, acknowledged = create_producer(cluster, {"linger.ms": 0}), set()
    cluster.create_topic("other")
    producer.produce("other", b"connect")
    producer.flush(30)
    producer.list_topics("auth", 10)

    def record_delivery(error, message):
        if not error:
            acknowledged.add(f"{message.partition()} {message.offset()}")

    consumer = Driver(program, cluster.get_bootstrap(), "billing")
    consumer.read_line()
    for number in range(5 * PARTITION_COUNT):
        producer.produce(
            "auth", b"new", partition=number % PARTITION_COUNT, on_delivery=record_delivery
        )
        producer.poll(0)
        time.sleep(0.005)
    producer.flush(30)
    consumed = set(consumer.read_remaining_lines(60))
    check_condition(len(acknowledged) == 5 * PARTITION_COUNT, "An append has failed")
    check_equal(len(acknowledged - consumed), 0)
