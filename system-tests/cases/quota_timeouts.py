"""A producer that has exceeded its quota once continues at the quota's rate."""

import time

from harness.drivers import start_java
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer
from harness.promise import check_promise, mark_expected_failure
from harness.support import poll_until

PERFORMANCE_TOOL = "org.apache.kafka.tools.ProducerPerformance"
RECORD_BYTES = 1000
QUOTA_RECORDS_PER_SECOND = 200
BURST_SECONDS = 10
RECOVERY_SECONDS = 50


@mark_expected_failure
def test_librdkafka_burst_with_failover_settings(cluster):
    """A tenth of the quota, and one burst of 10 s of it. A control run has the default timeouts."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4)
    byte_rate = QUOTA_RECORDS_PER_SECOND * RECORD_BYTES
    cluster.run_command(f"quota set --for-client-id payments --producer-byte-rate {byte_rate}")
    settings = {"client.id": "payments", "linger.ms": 0, "enable.idempotence": False}
    settings |= {} if cluster.is_control else FAILOVER_SETTINGS
    producer = RecordingProducer(cluster, "auth", range(4), RECORD_BYTES, settings=settings)
    producer.append_records(20)
    producer.try_appends(BURST_SECONDS * QUOTA_RECORDS_PER_SECOND, 1)
    producer.start_load(QUOTA_RECORDS_PER_SECOND // 10)
    time.sleep(RECOVERY_SECONDS)
    start_time = time.monotonic()
    time.sleep(10)
    acknowledged_count = producer.count_acknowledgments(start_time)
    connection_count = cluster.get_leader().read_metric("flotilla_client_connections")
    producer.stop_load(flush_seconds=0)
    check_promise(
        acknowledged_count >= 100,
        f"about 200 acknowledgments in the 10 s from {RECOVERY_SECONDS} s after the burst",
        f"acknowledged_count={acknowledged_count} leader_connection_count={connection_count}"
        f" stored_count={cluster.count_records('auth')} of about 3,200 sent records",
    )


@mark_expected_failure
def test_java_producers_with_failover_settings(cluster):
    """Six producers send 18 s of their common quota. A control run has the default timeout."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4)
    byte_rate = QUOTA_RECORDS_PER_SECOND * RECORD_BYTES
    cluster.run_command(f"quota set --for-client-id payments --producer-byte-rate {byte_rate}")
    settings = {"bootstrap.servers": cluster.get_bootstrap(), "client.id": "payments"}
    settings |= {"linger.ms": 0, "retry.backoff.ms": 10, "reconnect.backoff.ms": 10}
    settings |= {} if cluster.is_control else {"request.timeout.ms": 1000}
    path = cluster.directory / "producer.properties"
    path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
    flags = f"--topic auth --num-records 600 --record-size {RECORD_BYTES} --throughput -1"
    for _ in range(6):
        process = start_java(PERFORMANCE_TOOL, *flags.split(), "--command-config", path)
        cluster.before_kill.callback(process.kill)
    poll_until(lambda: cluster.count_records("auth") == 3600, 75, 1)
    connection_count = cluster.get_leader().read_metric("flotilla_client_connections")
    record_count = cluster.count_records("auth")
    check_promise(
        record_count == 3600,
        "record_count=3600 within 75 s",
        f"record_count={record_count} leader_connection_count={connection_count}",
    )
