"""The cleaner handles every batch that a node has accepted, in bounded memory and output."""

import json
import random
import struct
import time
from unittest import mock

from kafka.record.default_records import DefaultRecordBatchBuilder

from cases.mirrors import write_records
from harness import releases, wire
from harness.apache_kafka import ApacheKafka
from harness.librdkafka import RecordingProducer, create_producer, read_partitions
from harness.promise import check_equal, check_no_exit, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until, wait_until

MAX_DECOMPRESSED_BYTES = 64 << 20
SNAPPY = 2
PRODUCER_SETTINGS = {
    "compression.type": "zstd",
    "compression.level": 12,
    "message.max.bytes": 200 << 20,
    "batch.size": 200 << 20,
    "linger.ms": 2000,
}


def create_topic(cluster):
    """A control run has the policy delete, so no cleaner runs."""
    policy = "delete" if cluster.is_control else "compact"
    settings = "--setting max.compaction.lag.ms=1000 --setting delete.retention.ms=1"
    cluster.run_command(f"topic create auth --cleanup-policy {policy} {settings}")


def append_batch(cluster, records, settings=None):
    errors = []
    producer = create_producer(cluster, PRODUCER_SETTINGS | (settings or {}))
    producer.list_topics("auth", 30)
    time.sleep(1)
    for key, value in records:
        producer.produce("auth", value, key, 0, on_delivery=lambda error, _: errors.append(error))
    producer.flush(60)
    check_condition(errors == [None] * len(records), f"An append has failed: errors={errors[:3]}")


def read_values(cluster, key):
    messages = read_partitions(cluster, "auth", [0], 10)
    return [m.value() for m in messages if not m.error() and m.key() == key]


def check_cleaning(cluster):
    """The key 'small' has the values 'old' and 'new', of which a pass removes the first."""
    expected = [b"old", b"new"] if cluster.is_control else [b"new"]
    poll_until(
        lambda: cluster.list_exited_ids() or read_values(cluster, b"small") == expected, 60, 2
    )
    check_no_exit(cluster)
    check_equal(read_values(cluster, b"small"), expected)
    segments = cluster.nodes[1].data_directory.glob("segments/*.segment")
    max_bytes = max(path.stat().st_size for path in segments)
    check_promise(max_bytes < 3 << 20, "segments of at most twice the input", f"{max_bytes=}")


def check_batch(cluster, records, settings=None):
    cluster.initialize(3, 1)
    create_topic(cluster)
    append_batch(cluster, [(b"small", b"old"), *records], settings)
    append_batch(cluster, [(b"small", b"new")])
    check_cleaning(cluster)


def create_equal_documents(record_count):
    """The batch has under 1 MiB, and decompresses to just under the limit."""
    document = random.Random(1).randbytes(MAX_DECOMPRESSED_BYTES // record_count - 30)
    return [(b"%d" % index, document) for index in range(record_count)]


@mark_ci
def test_equal_values(cluster):
    check_batch(cluster, create_equal_documents(80))


def test_large_record(cluster):
    check_batch(cluster, [(b"large", bytes(66_000_000))])


def test_record_in_larger_snappy_blocks(cluster):
    """The record has about 800 kB in librdkafka's blocks of 64 KiB, and twice that in 32 KiB."""
    records = [(b"large", random.Random(1).randbytes(16_000) * 200)]
    check_batch(cluster, records, {"compression.type": "snappy", "compression.level": -1})


def test_record_of_higher_zstd_level(cluster):
    """The record compresses to 1.01 MB at the producer's level 12, and to 1.09 MB at level 3."""
    generator = random.Random(1)
    names = [generator.randbytes(12).hex() for _ in range(3000)]
    rules = [
        {
            "merchant": generator.choice(names),
            "rule": generator.choice(names),
            "limit": generator.randrange(100),
        }
        for _ in range(124_000)
    ]
    check_batch(cluster, [(b"large", json.dumps(rules).encode())])


@mark_slow
def test_mirrored_record(cluster):
    """Kafka has no limit for decompressed batches. Its own cleaner is off, to save its heap."""
    cluster.initialize(3, 1)
    kafka = ApacheKafka(cluster, {"log.cleaner.enable": "false"})
    policy = "delete" if cluster.is_control else "compact"
    kafka.create_topic("auth", 1, {"cleanup.policy": policy, "max.compaction.lag.ms": 1000})
    append_batch(kafka, [(b"small", b"old"), (b"large", bytes(150_000_000)), (b"small", b"new")])
    write_records(kafka, "auth", 100)
    cluster.run_command(f"mirror --source {kafka.get_bootstrap()} --once")
    wait_until(
        "a pass finishes or a node exits",
        lambda: cluster.is_control or cluster.list_exited_ids() or has_finished_pass(cluster),
        60,
    )
    check_no_exit(cluster)


def has_finished_pass(cluster):
    return any(node.find_log_lines("Cleaned a partition") for node in cluster.nodes.values())


@mark_slow
def test_upgrade_of_stopped_cluster(cluster):
    """Release 0.4 writes an entry above the frame limit at each leader, which then exits."""
    cluster.heap_mb = 2048
    releases.select_previous_release(cluster, [1, 2, 3], 4)
    cluster.initialize(3, 1)
    create_topic(cluster)
    cluster.create_topic("other")
    append_batch(cluster, [(b"small", b"old"), *create_equal_documents(80), (b"small", b"new")])
    wait_until("two nodes exit", lambda: cluster.is_control or cluster.list_exited_ids()[1:], 60)
    cluster.kill_nodes(cluster.nodes)
    releases.restart_with_current_release(cluster, [1, 2, 3])
    check_equal(RecordingProducer(cluster, "other").append_records(10).find_violations(), [])
    check_cleaning(cluster)


def compress_with_distant_copies(data, period_bytes):
    """Returns a raw Snappy block that is larger than the cleaner's blocks, and refers far back."""
    size, block = len(data), bytearray()
    while size >= 0x80:
        block.append(size & 0x7F | 0x80)
        size >>= 7
    block.append(size)
    for start in range(0, len(data), 60):
        chunk = data[start : start + 60]
        if start >= period_bytes and data.startswith(chunk, start - period_bytes):
            block += struct.pack("<BI", (len(chunk) - 1) << 2 | 3, period_bytes)
        else:
            block += bytes([(len(chunk) - 1) << 2]) + chunk
    return bytes(block)


@mark_slow
def test_batch_that_must_stay_whole(cluster):
    """The value of a deleted key stays in that batch, so its tombstone must stay too."""
    cluster.initialize(1, 1)
    create_topic(cluster)
    builder = DefaultRecordBatchBuilder(2, SNAPPY, False, -1, -1, -1, 8 << 20)
    builder.append(0, None, b"small", b"old", [])
    builder.append(1, None, b"large", random.Random(1).randbytes(500_000) * 11, [])
    with (
        mock.patch("kafka.codec.has_snappy", lambda: True),
        mock.patch(
            "kafka.record.default_records.snappy_encode",
            lambda data: compress_with_distant_copies(data, 500_000),
        ),
        wire.KafkaConnection(cluster.get_leader()) as connection,
    ):
        batch = bytes(builder.build())
        connection.call_api(wire.PRODUCE, 3, wire.encode_produce("auth", [0], batch))
    append_batch(cluster, [(b"small", None), (b"other", b"old"), (b"other", b"new")])
    # Two passes and the tombstone's retention take about 25 s.
    poll_until(lambda: read_values(cluster, b"small") != [b"old", None], 45, 2)
    check_equal(read_values(cluster, b"small"), [b"old", None])
    if not cluster.is_control:
        check_equal(read_values(cluster, b"other"), [b"new"])
        problems = [p for p in cluster.list_problems() if p["kind"] == "compaction_stalled"]
        check_equal([problem["partitions"] for problem in problems], [["auth:0"]])
