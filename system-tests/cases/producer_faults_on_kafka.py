"""Apache Kafka shows the faults of producers that the known issues attribute to their clients."""

import collections
import json
import time
import types

from confluent_kafka.admin import NewTopic

from cases.kafkajs_sequences import PARTITION_COUNT
from cases.shared_client_ids import start_producer
from harness import wire
from harness.apache_kafka import FIRST_PORT, HOST, ApacheKafka
from harness.drivers import start_kafkajs
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, log_event, wait_until

OUT_OF_ORDER_SEQUENCE_NUMBER = 45


def count_values(kafka):
    messages = read_partitions(kafka, "auth", range(PARTITION_COUNT), 20)
    return collections.Counter(m.value().decode() for m in messages if not m.error())


def start_brokers(cluster, replica_assignment):
    kafka = ApacheKafka(cluster)
    kafka.start_broker(2)
    kafka.wait_for_brokers()
    topic = NewTopic("auth", len(replica_assignment), replica_assignment=replica_assignment)
    kafka.admin.create_topics([topic])["auth"].result()
    return kafka


@mark_slow
def test_retry_with_further_records(cluster):
    """As duplicates.retry_with_further_records and duplicates.retry_around_other_producer."""
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    producer, error_codes = create_producer(kafka), []
    producer.produce("auth", b"other")
    check_condition(not producer.flush(30), "The first record is not acknowledged")
    broker = types.SimpleNamespace(host=HOST, ports={"kafka": FIRST_PORT})
    with wire.KafkaConnection(broker) as connection:
        producer_id = connection.allocate_producer_id()
        for values in ([b"first"], [b"first", b"second"], [b"first", b"second"]):
            if len(error_codes) == 2:
                producer.produce("auth", b"other")
                producer.flush(30)
            connection.send_batch("auth", 0, values, producer_id)
            error_codes.append(connection.read_produce_response("auth")[0])
    check_equal(error_codes, [0, OUT_OF_ORDER_SEQUENCE_NUMBER, OUT_OF_ORDER_SEQUENCE_NUMBER])


@mark_slow
def test_librdkafka_omits_offset(cluster):
    """As duplicates.offset_after_request_timeout."""
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    producer = create_producer(kafka, {"socket.timeout.ms": 4000, "socket.max.fails": 0})
    producer.produce("auth", b"first")
    check_condition(not producer.flush(30), "The first record is not acknowledged")
    offsets = []
    with kafka.pause_broker(1):
        for _ in range(2):
            producer.produce("auth", b"later", on_delivery=lambda _, m: offsets.append(m.offset()))
            time.sleep(3)
    producer.flush(30)
    check_equal(offsets, [None, 2])


@mark_slow
def test_kafkajs_repeats_records_without_keys(cluster):
    """One request exceeds the client's timeout of 30 s, and is stored."""
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth", PARTITION_COUNT)
    path = cluster.directory / "producer"
    arguments = kafka.get_bootstrap(), path.name, 5, "keyless"
    producer = start_kafkajs("kafkajs_keyless_producer.js", *arguments, stdout=path.open("w"))
    wait_until("the producer has sent", lambda: path.stat().st_size, 30)
    with kafka.pause_broker(1):
        time.sleep(33)
    time.sleep(10)
    producer.communicate("", 90)
    counts = count_values(kafka)
    duplicate_count = counts.total() - len(counts)
    log_event(f"{duplicate_count=} last_result={path.read_text().splitlines()[-1]}")
    check_promise(duplicate_count > 0, "Kafka stores records twice", f"{duplicate_count=}")


@mark_slow
def test_kafkajs_breaks_with_concurrent_calls(cluster):
    """As kafkajs_sequences.concurrent_calls_after_kill, with one kill of the only leader."""
    kafka = start_brokers(cluster, [[2, 1]] * PARTITION_COUNT)
    paths = [cluster.directory / f"idempotent_{index}" for index in range(4)]
    producers = [
        start_kafkajs(
            "kafkajs_concurrent_producer.js",
            *(kafka.get_bootstrap(), path.name, 10),
            stdout=path.open("w"),
            stderr=path.with_suffix(".log").open("w"),
        )
        for path in paths
    ]
    wait_until("all have sent", lambda: all(path.stat().st_size for path in paths), 60)
    time.sleep(5)
    kafka.kill_brokers([2])
    time.sleep(45)
    for producer in producers:
        producer.communicate("", 90)
    counts = count_values(kafka)
    lost_count = sum(value not in counts for path in paths for value in path.read_text().split())
    duplicate_count = counts.total() - len(counts)
    failed_count = sum(path.with_suffix(".log").read_text().count("send failed") for path in paths)
    result = f"{lost_count=} {duplicate_count=} {failed_count=}"
    log_event(result)
    check_promise(lost_count + duplicate_count + failed_count > 0, "Kafka has a fault", result)


@mark_slow
def test_kafka_python_fails_records_at_move(cluster):
    """As shared_client_ids.second_kafka_python_process_after_move, but one process suffices."""
    kafka = start_brokers(cluster, [[2]])
    producer = start_producer(kafka, {})
    path = cluster.directory / "reassignment.json"
    partitions = [{"topic": "auth", "partition": 0, "replicas": [1]}]
    path.write_text(json.dumps({"version": 1, "partitions": partitions}))
    time.sleep(5)
    tool = "org.apache.kafka.tools.reassign.ReassignPartitionsCommand"
    kafka.run_tool(tool, "--execute", "--reassignment-json-file", path)
    time.sleep(10)
    results = collections.Counter(producer.read_remaining_lines(60))
    log_event(f"{results=}")
    check_promise(results["NotLeaderForPartitionError"] > 0, "Kafka fails records", f"{results=}")
