"""A backup or a `flotilla read` that the cleaner overtakes has each key's latest state."""

import json
import os

from harness.backups import (
    finish_command,
    get_target,
    replace_cluster,
    restore_backup,
    start_paused_backup,
)
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, wait_until

KEY_COUNT = 600
VALUE_BYTES = 100_000


def create_compacted_topic(cluster, delete_retention_ms):
    cluster.initialize(1, 1)
    cluster.run_command(
        "topic create auth --cleanup-policy compact --setting max.compaction.lag.ms=1"
        f" --setting delete.retention.ms={delete_retention_ms}"
    )


def append_records(cluster, records):
    producer = create_producer(cluster)
    producer.list_topics("auth", 30)
    for key, value in records:
        producer.produce("auth", value, key, 0)
    check_condition(producer.flush(60) == 0, "An append has failed")


def append_large_values(cluster):
    values = (os.urandom(VALUE_BYTES // 2).hex() for _ in range(KEY_COUNT))
    append_records(cluster, ((f"key-{index}", value) for index, value in enumerate(values)))


def read_keys(cluster):
    """Returns the key of each record, with repetitions."""
    messages = read_partitions(cluster, "auth", [0], 30)
    return [message.key() for message in messages if not message.error()]


@mark_slow
def test_tombstone_during_backup(cluster):
    """A key is deleted before the backup begins, and its tombstone expires during the backup."""
    create_compacted_topic(cluster, 1000)
    cluster.run_command("topic alter auth --setting min.compaction.lag.ms=3600000")
    append_records(cluster, [("deleted", "value")])
    append_large_values(cluster)
    append_records(cluster, [("deleted", None), ("last", "value")])
    process = start_paused_backup(cluster)
    if cluster.is_control:
        finish_command(process)
    cluster.run_command("topic alter auth --setting min.compaction.lag.ms=0")
    wait_until("the tombstone is removed", lambda: b"deleted" not in read_keys(cluster), 120, 2)
    if not cluster.is_control:
        finish_command(process)
    cluster.run_command(f"backup {get_target(cluster)}")
    replace_cluster(cluster, 1, 1)
    restore_backup(cluster)
    messages = read_partitions(cluster, "auth", [0], 30)
    values = {message.key(): message.value() for message in messages if not message.error()}
    check_equal(f"deleted={values.get(b'deleted')}", "deleted=None")


@mark_slow
def test_update_during_read(cluster):
    """The output is not consumed while all keys get new values, and the old ones are cleaned."""
    create_compacted_topic(cluster, 86_400_000)
    append_large_values(cluster)
    process = cluster.start_command("read auth --json")
    cluster.before_kill.callback(process.kill)
    output = process.stdout.read() if cluster.is_control else process.stdout.read(1000)
    append_records(cluster, ((f"key-{index}", "new") for index in range(KEY_COUNT)))
    wait_until("the old values are removed", lambda: len(read_keys(cluster)) == KEY_COUNT, 120, 1)
    output += process.stdout.read()
    keys = {record["key"] for record in json.loads(output)["records"]}
    check_equal(
        {"exit_status": process.wait(), "key_count": len(keys)},
        {"exit_status": 0, "key_count": KEY_COUNT},
    )
