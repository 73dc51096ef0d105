"""A mirror catches up at the rate that the source's quota allows."""

import os
import time

from cases.mirrors import start_mirror
from harness.apache_kafka import ApacheKafka
from harness.librdkafka import create_producer
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, log_event, poll_until

RECORD_BYTES = 1000
TIMEOUT_SECONDS = 150


def check_backlog(cluster, partition_count, record_count, bytes_per_second):
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth", partition_count)
    producer = create_producer(kafka, {"linger.ms": 100})
    for number in range(record_count):
        producer.produce("auth", os.urandom(RECORD_BYTES), partition=number % partition_count)
    check_condition(producer.flush(120) == 0, "Appends have failed: topic=auth")
    if not cluster.is_control:
        quota = f"consumer_byte_rate={bytes_per_second}"
        flags = ["--alter", "--add-config", quota, "--entity-type", "clients", "--entity-default"]
        kafka.run_tool("org.apache.kafka.tools.ConfigCommand", *flags)
    start_time = time.monotonic()
    start_mirror(kafka, cluster)
    poll_until(lambda: cluster.count_records("auth") == record_count, TIMEOUT_SECONDS, 1)
    log_event(f"duration_seconds={time.monotonic() - start_time:.0f}")
    check_equal(cluster.count_records("auth"), record_count)


@mark_slow
def test_quota_below_one_fetch(cluster):
    """A stock consumer reads the 4 MB under this quota in about 70 s."""
    check_backlog(cluster, 1, 4000, 100 << 10)


@mark_slow
def test_quota_shared_by_partitions(cluster):
    """The quota allows the 60 MB in 30 s."""
    check_backlog(cluster, 12, 60_000, 2_000_000)
