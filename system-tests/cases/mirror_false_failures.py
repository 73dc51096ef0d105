"""The mirror fails no topic whose copy is intact and can continue."""

import random
import signal
import time

from confluent_kafka import TopicPartition

from cases.cleaner_batches import append_batch, read_values
from cases.mirror_compaction import append_keys, list_keys
from cases.mirrors import create_standby, mirror_once, start_mirror, try_mirror
from harness import releases
from harness.apache_kafka import ApacheKafka
from harness.librdkafka import RecordingProducer, create_producer
from harness.promise import check_promise
from harness.support import poll_until, wait_until


def check_mirror_succeeds(source, target):
    result = try_mirror(source, target)
    check_promise(result.returncode == 0, "mirror --once succeeds", result.stderr[-600:])


def test_source_in_rolling_upgrade(cluster):
    """One of three healthy nodes runs 0.5. In a control run all three run 0.4."""
    releases.select_previous_release(cluster, [1, 2, 3], 4)
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    RecordingProducer(cluster, "auth").append_records(10)
    if not cluster.is_control:
        releases.upgrade_nodes(cluster, [1])
    check_mirror_succeeds(cluster, create_standby(cluster, node_count=1))


def test_cleaned_batch_with_large_record(cluster):
    """The cleaner leaves a gap inside a batch of 0.8 MB. In a control run the gap precedes it."""
    cluster.initialize(1, 1)
    cluster.run_command(
        "topic create auth --cleanup-policy compact --setting max.compaction.lag.ms=1000"
    )
    records = [(b"small", b"old"), (b"large", random.Random(1).randbytes(16_000) * 200)]
    records.insert(1 if cluster.is_control else 0, (b"other", b"value"))
    append_batch(cluster, records, {"compression.type": "snappy", "compression.level": -1})
    append_batch(cluster, [(b"small", b"new")])
    poll_until(lambda: read_values(cluster, b"small") == [b"new"], 30, 1)
    check_mirror_succeeds(cluster, create_standby(cluster, node_count=1))


def test_kafka_killed_after_deletion(cluster):
    """Kafka saves a start offset every 60 s. In a control run it is not killed."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    append_keys(create_producer(kafka), 0, range(10), "value")
    mirror_once(kafka, cluster)
    for future in kafka.admin.delete_records([TopicPartition("auth", 0, 10)]).values():
        future.result(30)
    mirror_once(kafka, cluster)
    if not cluster.is_control:
        kafka.kill_brokers([1])
        kafka.start_broker(1)
        kafka.wait_for_brokers()
    append_keys(create_producer(kafka), 0, [10], "value")
    check_mirror_succeeds(kafka, cluster)


def test_paused_mirror_after_second_mirror(cluster):
    """The second mirror has copied the tombstone. In a control run the first is restarted."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    settings = {"cleanup.policy": "compact", "segment.ms": 500, "delete.retention.ms": 1000}
    kafka.create_topic("auth", 1, settings | {"min.cleanable.dirty.ratio": 0.01})
    producer = create_producer(kafka)
    append_keys(producer, 0, ["deleted", "first"], "value")
    process = start_mirror(kafka, cluster)
    wait_until("the keys are mirrored", lambda: cluster.count_records("auth") == 2, 60)
    process.send_signal(signal.SIGSTOP)
    time.sleep(1)  # The open Fetch request ends without the tombstone.
    append_keys(producer, 0, ["deleted"], None)
    mirror_once(kafka, cluster)

    def is_tombstone_removed():
        append_keys(producer, 0, ["last"], "value")
        return b"deleted" not in list_keys(kafka)

    wait_until("Kafka removes the tombstone", is_tombstone_removed, 60, 1)
    if cluster.is_control:
        process.kill()
        process = start_mirror(kafka, cluster)
    process.send_signal(signal.SIGCONT)
    poll_until(lambda: process.poll() is not None, 8)
    log_text = (cluster.directory / "mirror.log").read_text()
    check_promise(process.poll() is None, "the mirror continues", log_text[-600:])
