"""A successful sendBatch() of kafkajs has stored the records of all its topics."""

import json

import pytest
from confluent_kafka.admin import NewPartitions, NewTopic

from harness.apache_kafka import ApacheKafka
from harness.drivers import start_kafkajs
from harness.librdkafka import read_partitions
from harness.promise import check_equal, mark_expected_failure
from harness.support import check_condition, log_event, wait_until

PRODUCER_COUNT = 24
CONNECT_DELAY_MS = 600


def count_lost_records(cluster, bootstrap, settings, connect_delay_ms, change_leader):
    driver = start_kafkajs(
        "kafkajs_split_call.js", bootstrap, PRODUCER_COUNT, json.dumps(settings), connect_delay_ms
    )
    acknowledged = json.loads(driver.read_line())
    change_leader()
    driver.write_line()
    acknowledged += json.loads(driver.read_line())
    check_condition(len(acknowledged) > PRODUCER_COUNT, "All second calls have failed")
    lost_count = 0
    for topic in ("auth", "audit"):
        messages = list(read_partitions(cluster, topic, [0], 30))
        check_condition(any(m.error() for m in messages), f"The read is incomplete: {topic=}")
        stored = [message.value().decode() for message in messages if not message.error()]
        lost_count += len(set(acknowledged) - set(stored))
        log_event(f"{topic=} {len(acknowledged)=} {len(stored)=} {len(set(stored))=}")
    return lost_count


@mark_expected_failure
@pytest.mark.parametrize("is_idempotent", [False, True])
def test_refresh_during_connect(cluster, is_idempotent):
    """The producers' node is in maintenance, except in a control run."""

    def start_maintenance():
        if not cluster.is_control:
            cluster.run_command("node maintenance start 1 --wait")

    cluster.initialize(3, 1)
    cluster.run_command("topic create auth audit other --partitions 1")
    settings = {"idempotent": is_idempotent}
    lost_count = count_lost_records(
        cluster, cluster.get_bootstrap([1]), settings, CONNECT_DELAY_MS, start_maintenance
    )
    check_equal(lost_count, 0)


def test_apache_kafka_loses_call_at_change_of_leader(cluster):
    """A comparison: there the loss needs neither a concurrent call nor a slow connection."""

    def move_partition():
        path = kafka.directory / "reassignment.json"
        partition = {"topic": "auth", "partition": 0, "replicas": [2]}
        path.write_text(json.dumps({"version": 1, "partitions": [partition]}))
        kafka.run_tool(
            "org.apache.kafka.tools.reassign.ReassignPartitionsCommand",
            *("--execute", "--reassignment-json-file", path),
        )
        wait_until("broker 2 leads", lambda: get_partitions(kafka)[0].replicas == [2], 60)

    kafka = ApacheKafka(cluster)
    kafka.start_broker(2)
    kafka.wait_for_brokers()
    for name, broker_id in (("auth", 1), ("audit", 2)):
        topic = NewTopic(name, 1, replica_assignment=[[broker_id]])
        kafka.admin.create_topics([topic])[name].result()
    check_condition(
        count_lost_records(kafka, kafka.get_bootstrap(), {}, 0, move_partition) > 0,
        "Kafka has lost no record",
    )


def test_apache_kafka_loses_call_for_new_partition(cluster):
    """The comparison for extended_topics.call_for_new_partition_alone."""
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    producer = start_kafkajs("kafkajs_partition_producer.js", kafka.get_bootstrap(), "{}")
    producer.write_line("0")
    check_equal(producer.read_line(), "[0]")
    kafka.admin.create_partitions([NewPartitions("auth", 2)])["auth"].result()
    wait_until("Kafka lists the partition", lambda: len(get_partitions(kafka)) == 2, 30)
    producer.write_line("1")
    check_equal(producer.read_line(), "[1]")
    messages = list(read_partitions(kafka, "auth", [1], 30))
    check_equal([bool(message.error()) for message in messages], [True])


def get_partitions(kafka):
    return kafka.admin.list_topics("auth", timeout=10).topics["auth"].partitions
