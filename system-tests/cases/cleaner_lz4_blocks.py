"""The cleaner removes a deleted key from a batch that Sarama has compressed with LZ4."""

import subprocess

from harness.drivers import build_go_program
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_promise
from harness.support import check_condition, poll_until


def count_records(cluster, key):
    messages = read_partitions(cluster, "auth", [0], 10)
    return sum(not message.error() and message.key() == key for message in messages)


def test_sarama_batch_with_equal_values(cluster):
    """Sarama writes blocks of 4 MiB, and Kafka ones of 64 KiB. A control run uses gzip."""
    cluster.initialize(1, 1)
    settings = "--setting max.compaction.lag.ms=1000 --setting delete.retention.ms=1"
    cluster.run_command(f"topic create auth --cleanup-policy compact {settings}")
    program = build_go_program(cluster, "sarama_equal_documents.go")
    codec = "gzip" if cluster.is_control else "lz4"
    subprocess.run([program, cluster.get_bootstrap(), codec], check=True, timeout=60)
    producer = create_producer(cluster)
    producer.produce("auth", None, "card-7", 0)
    producer.produce("auth", "value", "last", 0)
    check_condition(producer.flush(30) == 0, "The tombstone was not acknowledged")

    def is_cleaned():
        return count_records(cluster, b"card-7") < 2

    poll_until(lambda: is_cleaned() or cluster.count_problems("compaction_stalled"), 40, 1)
    check_promise(is_cleaned(), "the value of card-7 is removed", cluster.list_problems())
