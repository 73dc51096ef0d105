"""Compacted topics keep the latest value of each key, for stock clients and in backups."""

import os
import random
import subprocess

from harness.backups import create_backup, replace_cluster, restore_backup
from harness.drivers import start_java
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until

CODECS = ("none", "gzip", "snappy", "lz4", "zstd")
KAFKA_PYTHON_READER = """
import sys, kafka
consumer = kafka.KafkaConsumer("auth", bootstrap_servers=sys.argv[1].split(","),
                               auto_offset_reset="earliest", consumer_timeout_ms=10000)
for record in consumer:
    print(record.offset)
"""


def create_topic(cluster):
    settings = "--setting max.compaction.lag.ms=1 --setting delete.retention.ms=1"
    cluster.run_command(f"topic create auth --cleanup-policy compact {settings}")


def append_records(cluster, latest, codecs, record_count):
    """Keeps the offset and the value of each key that is not deleted in latest."""

    def record_delivery(error, message):
        check_condition(not error, f"An append has failed: error={error}")
        latest[message.key()] = message.offset(), message.value()
        if message.value() is None:
            del latest[message.key()]

    generator = random.Random(len(latest))
    for codec in codecs:
        producer = create_producer(cluster, {"compression.type": codec})
        for index in range(record_count):
            key = b"%d" % generator.randrange(record_count)
            deleted = generator.random() < 0.2 and index < record_count - 1
            value = None if deleted else os.urandom(8).hex() * 8
            producer.produce("auth", value, key, 0, on_delivery=record_delivery)
        check_condition(producer.flush(60) == 0, f"Appends have failed: codec={codec}")


def read_records(cluster):
    messages = read_partitions(cluster, "auth", [0], 30)
    return [(m.key(), (m.offset(), m.value())) for m in messages if not m.error()]


def check_cleaned(cluster, latest):
    poll_until(lambda: len(read_records(cluster)) <= len(latest), 120, 1)
    records = read_records(cluster)
    held = len(records) == len(latest) and dict(records) == latest
    check_promise(held, f"the latest values of {len(latest)} keys", f"{len(records)} records")


@mark_ci
def test_backups_of_cleaned_log(cluster):
    """A key whose tombstone is removed between two backups is not restored."""
    cluster.initialize(3, 1)
    create_topic(cluster)
    latest = {}
    append_records(cluster, latest, CODECS, 3000)
    create_backup(cluster)
    append_records(cluster, latest, CODECS, 2000)
    check_cleaned(cluster, latest)
    create_backup(cluster)
    replace_cluster(cluster, 3, 1)
    restore_backup(cluster)
    check_equal(dict(read_records(cluster)) == latest, True)
    segment_count = len(list(cluster.nodes[1].directory.glob("data/segments/*.segment")))
    check_promise(segment_count < 10, "a few segments", f"segment_count={segment_count}")


@mark_slow
def test_stock_consumers(cluster):
    """The cleaner runs through a killed leader, and every consumer reads across its gaps."""
    cluster.initialize(3, 1)
    create_topic(cluster)
    latest = {}
    append_records(cluster, latest, ("none", "gzip"), 20_000)
    leader_id = cluster.get_leader().node_id
    cluster.kill_nodes([leader_id])
    append_records(cluster, latest, ("gzip", "none"), 10_000)
    cluster.start_nodes([leader_id])
    check_cleaned(cluster, latest)
    expected = sorted(offset for offset, _ in latest.values())
    bootstrap = cluster.get_bootstrap()
    commands = {
        "kcat": ["kcat", "-b", bootstrap, "-C", "-t", "auth", "-e", "-f", "%o\n"],
        "kafka-python": ["/usr/bin/python3", "-I", "-c", KAFKA_PYTHON_READER, bootstrap],
    }
    for name, command in commands.items():
        output = subprocess.run(command, capture_output=True, check=True, timeout=120).stdout
        check_equal((name, list(map(int, output.split())) == expected), (name, True))
    java = start_java(
        "org.apache.kafka.tools.consumer.ConsoleConsumer",
        *f"--bootstrap-server {bootstrap} --topic auth --from-beginning --timeout-ms 20000".split(),
        *f"--max-messages {len(expected)}".split(),
    )
    values = [value.decode() for _, value in sorted(latest.values())]
    check_equal(("Java", java.read_remaining_lines(120) == values), ("Java", True))
    lines = cluster.run_command("read auth:0").split()
    check_equal(("flotilla", lines == values), ("flotilla", True))
