"""A GlobalKTable of Kafka Streams has no record of a deleted topic with its topic's name."""

import time

from confluent_kafka import OFFSET_END, TopicPartition
from confluent_kafka.admin import AdminClient

from harness.drivers import start_java
from harness.librdkafka import create_producer
from harness.promise import check_equal, mark_expected_failure
from harness.support import check_condition, log_event


def append_keys(cluster, prefix, key_count):
    producer = create_producer(cluster)
    for number in range(key_count):
        producer.produce("auth", b"allowed", f"{prefix}-{number}")
    check_condition(producer.flush(30) == 0, "Appends have failed")


def count_table_keys(cluster, state_name, max_start_count=2):
    """Starts the application again if it has failed, as Streams asks after it has wiped a store."""
    for _ in range(max_start_count):
        arguments = cluster.get_bootstrap(), cluster.directory / state_name
        reader = start_java(
            "GlobalTableReader.java", *arguments, class_path_variable="FRAMEWORK_CLASS_PATH"
        )
        result = reader.read_remaining_lines(120)[-1]
        log_event(f"{state_name=} {result=}")
        if result != "failed":
            break
    return result


def delete_records(cluster, offset):
    admin = AdminClient({"bootstrap.servers": cluster.get_bootstrap()})
    for future in admin.delete_records([TopicPartition("auth", 0, offset)]).values():
        future.result(30)


def check_table_after_recreation(cluster, deletes_gap=False):
    """The topic has 100 keys, and its successor 5 others. A control run has no old state."""
    cluster.create_topic("auth")
    append_keys(cluster, "old", 100)
    check_condition(count_table_keys(cluster, "state") == "100", "The first table is incomplete")
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth")
    if deletes_gap:
        delete_records(cluster, OFFSET_END)
    append_keys(cluster, "new", 5)
    check_equal(count_table_keys(cluster, "other-state" if cluster.is_control else "state"), "5")


def test_restart_after_recreation(cluster):
    cluster.initialize(1, 1)
    check_table_after_recreation(cluster)


def test_valid_checkpoints_in_recreated_topic(cluster):
    """Only a checkpoint of the deleted topic stops the application, also in an empty topic."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    append_keys(cluster, "old", 100)
    check_condition(count_table_keys(cluster, "state") == "100", "The first table is incomplete")
    cluster.run_command("topic delete auth --yes")
    cluster.run_command("topic create auth --partitions 3")
    check_equal(count_table_keys(cluster, "state"), "0")
    check_equal(count_table_keys(cluster, "state", max_start_count=1), "0")
    append_keys(cluster, "new", 1)
    for _ in range(2):
        check_equal(count_table_keys(cluster, "state", max_start_count=1), "1")


@mark_expected_failure
def test_restart_after_recovery_and_recreation(cluster):
    """Two of three nodes are lost before the first topic is created. A control has no old state."""
    cluster.initialize(3, 1)
    cluster.kill_nodes([2, 3])
    time.sleep(4)
    cluster.recover_group("catalog")
    time.sleep(4)
    cluster.recover_group(1)
    check_table_after_recreation(cluster)


@mark_expected_failure
def test_restart_after_deletion_of_gap(cluster):
    cluster.initialize(1, 1)
    check_table_after_recreation(cluster, deletes_gap=True)
