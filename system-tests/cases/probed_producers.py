"""Producers whose large requests wait for a quota, and so get a probe, store each record once."""

import collections
import os
import time

import kafka

from harness.drivers import start_client_library, start_java
from harness.librdkafka import RecordingProducer, read_partitions
from harness.promise import check_equal
from harness.support import log_event, start_thread
from harness.users import create_certified_user

RECORD_BYTES = 100_000
RECORD_COUNT = 60
BYTE_RATE = 400_000


def read_values(cluster, topic, tls_settings=None):
    messages = read_partitions(cluster, topic, [0], 30, tls_settings)
    return {message.offset(): message.value() for message in messages if not message.error()}


def check_stock_producers(cluster, rdkafka_settings, python_settings):
    cluster.run_command(f"quota set --for-client-id '*' --producer-byte-rate {BYTE_RATE}")
    for topic in ("rdkafka", "python"):
        cluster.create_topic(topic)
    start_time = time.monotonic()

    def send_python_records(topic, acks):
        producer = kafka.KafkaProducer(
            bootstrap_servers=cluster.get_bootstrap(), client_id=topic, acks=acks, **python_settings
        )
        for index in range(RECORD_COUNT):
            producer.send(topic, b"%05d" % index + os.urandom(3 * RECORD_BYTES // 2))
        producer.flush(90)
        log_event(f"{topic=} seconds={time.monotonic() - start_time:.1f}")
        producer.close()

    threads = [
        start_thread(lambda: send_python_records("python", "all")),
    ]
    settings = rdkafka_settings | {"client.id": "rdkafka", "batch.size": 400_000}
    producer = RecordingProducer(cluster, "rdkafka", [0], RECORD_BYTES, settings=settings)
    producer.append_records(RECORD_COUNT)
    log_event(f"librdkafka: seconds={time.monotonic() - start_time:.1f}")
    for thread in threads:
        thread.join()
    check_equal(producer.find_violations(tls_settings=rdkafka_settings), [])
    for topic in ("python",):
        values = read_values(cluster, topic, rdkafka_settings).values()
        check_equal([int(value[:5]) for value in values], list(range(RECORD_COUNT)))


def test_stock_producers_with_tls(cluster):
    cluster.enable_tls()
    cluster.initialize(1, 1)
    create_certified_user(cluster, "app", "write", "*")
    cluster.run_command("acl grant app read --topic '*' --consumer-group '*'")
    paths = [str(cluster.tls_directory / name) for name in ("ca.crt", "app.crt", "app.key")]
    keys = "ssl.ca.location", "ssl.certificate.location", "ssl.key.location"
    check_stock_producers(
        cluster,
        {"security.protocol": "ssl"} | dict(zip(keys, paths, strict=True)),
        {"security_protocol": "SSL", "ssl_context": cluster.create_tls_context("app")}
        # From 2.0 on, kafka-python stalls after a throttle time (probed_kafka_python).
        | {"api_version": (1, 1)},
    )


def check_line_producer(cluster, start_producer):
    """Every seventh record exceeds max.message.bytes. The leader stops, and the next is killed.

    A control run has no fault.
    """
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth --setting max.message.bytes=150000")
    cluster.run_command(f"quota set --for-client-id '*' --producer-byte-rate {BYTE_RATE}")
    producer = start_producer()
    cluster.before_kill.callback(producer.kill)
    producer.read_line()
    sizes = [200_000 if index % 7 == 3 else 100 + index % 3 * 50_000 for index in range(70)]
    lines = [f"0 {index:05}".ljust(size, "x") for index, size in enumerate(sizes)]
    start_thread(lambda: producer.write_line("\n".join(lines)))

    def fail_leaders():
        for stop_nodes in () if cluster.is_control else (cluster.stop_nodes, cluster.kill_nodes):
            time.sleep(5)
            leader_ids = [cluster.get_group()["leader"]]
            stop_nodes(leader_ids)
            cluster.add_nodes(leader_ids)

    thread = start_thread(fail_leaders)
    results = {int(line[:5]): line[20:].strip() for line in (producer.read_line() for _ in sizes)}
    thread.join()
    failures = {index: text for index, text in results.items() if ": offset " not in text}
    log_event(f"{failures=}"[:3000])
    stored = {offset: int(value[:5]) for offset, value in read_values(cluster, "auth").items()}
    counts = collections.Counter(stored.values())
    check_equal([index for index, count in counts.items() if count > 1], [])
    acknowledged = {
        int(text.split()[-1]): index for index, text in results.items() if index not in failures
    }
    check_equal(stored, acknowledged)
    check_equal(list(stored.values()), [index for index in range(70) if index % 7 != 3])


def test_library_with_oversized_records(cluster):
    def start_producer():
        arguments = cluster.get_bootstrap(), "auth", 100_000
        return start_client_library("LibraryLineProducer.java", *arguments)

    check_line_producer(cluster, start_producer)


def test_java_with_oversized_records(cluster):
    check_line_producer(
        cluster, lambda: start_java("LineProducer.java", cluster.get_bootstrap(), "auth")
    )
