"""Quotas slow stock clients without an error, and `client top` shows who uses a cluster."""

import json
import time

from confluent_kafka import OFFSET_BEGINNING, TopicPartition

from harness import librdkafka
from harness.promise import check_equal, check_promise, mark_ci
from harness.users import create_certified_user

RECORD_COUNT, RECORD_BYTES = 100, 10_000


def create_settings(cluster, client_id, throttle_times):
    directory = cluster.tls_directory
    return {
        "client.id": client_id,
        "throttle_cb": lambda event: throttle_times.append(event.throttle_time),
        "security.protocol": "SSL",
        "ssl.ca.location": str(directory / "ca.crt"),
        "ssl.certificate.location": str(directory / "alice.crt"),
        "ssl.key.location": str(directory / "alice.key"),
    }


def append_records(cluster, client_id):
    """Returns the seconds, and whether a response had a throttle time."""
    errors, throttle_times = [], []
    settings = create_settings(cluster, client_id, throttle_times) | {"batch.size": 50_000}
    producer = librdkafka.create_producer(cluster, settings)
    start_time = time.monotonic()
    for _ in range(RECORD_COUNT):
        producer.produce("auth", bytes(RECORD_BYTES), on_delivery=lambda e, _: errors.append(e))
    producer.flush(60)
    check_equal(errors, [None] * RECORD_COUNT)
    return time.monotonic() - start_time, any(throttle_times)


def read_records(cluster):
    throttle_times = []
    settings = create_settings(cluster, "reader", throttle_times)
    settings |= {"max.partition.fetch.bytes": 50_000, "enable.auto.commit": False}
    consumer = librdkafka.create_consumer(cluster, "unused", settings)
    consumer.assign([TopicPartition("auth", 0, OFFSET_BEGINNING)])
    start_time, record_count = time.monotonic(), 0
    while record_count < RECORD_COUNT and time.monotonic() - start_time < 60:
        record_count += sum(not message.error() for message in consumer.consume(1, 0.2))
    check_equal(record_count, RECORD_COUNT)
    return time.monotonic() - start_time, any(throttle_times)


def check_throttled(seconds, is_throttled):
    """1 MB at 200 KiB/s, of which one second and one request need no wait."""
    check_promise(seconds > 3 and is_throttled, "over 3 s", f"{seconds=} {is_throttled=}")


@mark_ci
def test_quotas_of_a_user(cluster):
    cluster.enable_tls()
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    create_certified_user(cluster, "alice", "read,write", "auth")
    limits = "--producer-byte-rate 200K --consumer-byte-rate 200K"
    cluster.run_command(f"quota set --for-user alice {limits} --yes")
    cluster.run_command("quota set --for-user alice --for-client-id fast --producer-byte-rate 1G")
    cluster.stop_nodes([1, 2, 3])
    cluster.add_nodes([1, 2, 3])

    check_equal(append_records(cluster, "fast")[1], False)
    check_throttled(*read_records(cluster))
    check_throttled(*append_records(cluster, "slow"))
    top = cluster.require_admin("/v1/clients/top", {"by": ["user", "client_id"]})["clients"]
    slow = next(usage for usage in top if usage["client"]["client_id"] == "slow")
    check_equal(slow["client"], {"user": "alice", "client_id": "slow", "address": ""})
    rates = slow["produced_bytes_per_second"], slow["throttled_per_second"]
    check_promise(min(rates) > 0, "positive rates", rates)
    top = json.loads(cluster.run_command("client top --by address --json"))
    check_equal(top["missing_nodes"], [])

    remaining = json.loads(cluster.run_command("quota delete --for-user alice --json"))["quotas"]
    check_equal([quota["entity"]["client_id"] for quota in remaining], ["fast"])
    time.sleep(0.5)
    check_equal(append_records(cluster, "slow")[1], False)
