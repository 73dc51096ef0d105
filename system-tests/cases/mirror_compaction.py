"""The mirror of a compacted topic has every key and no deleted one, and detects lost records."""

import os
import time

from cases.mirrors import create_standby, mirror_once, try_mirror
from harness.apache_kafka import ApacheKafka
from harness.backups import finish_command, start_paused_command
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, wait_until

KEY_COUNT = 2000


def append_keys(producer, partition, keys, value):
    for key in keys:
        producer.produce("auth", value, str(key), partition)
    check_condition(producer.flush(30) == 0, f"Appends have failed: partition={partition}")


@mark_slow
def test_source_that_lost_compacted_records(cluster):
    """A recovery of the source loses mirrored records. In a control run the policy is delete."""
    partition = cluster.create_separate_partition()
    if not cluster.is_control:
        cluster.run_command("topic alter auth --cleanup-policy compact --yes")
    append_keys(create_producer(cluster), partition, range(100), "first")
    cluster.stop_nodes([4])
    append_keys(create_producer(cluster), partition, range(100), "lost")
    standby = create_standby(cluster)
    mirror_once(cluster, standby)
    cluster.kill_nodes([5, 6])
    cluster.start_nodes([4])
    wait_until("group 2 has no leader", lambda: not cluster.get_group(2)["leader"], 60)
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")
    append_keys(create_producer(cluster), partition, [100], "later")
    result = try_mirror(cluster, standby)
    lost_counts = [
        site.run_command(f"read auth:{partition}").count("lost") for site in (cluster, standby)
    ]
    check_condition(lost_counts == [0, 100], f"The source has not lost the records: {lost_counts=}")
    check_promise("was truncated" in result.stderr, "an error about the lost records", result)


def list_keys(cluster):
    messages = read_partitions(cluster, "auth", [0], 30)
    return [message.key() for message in messages if not message.error()]


@mark_slow
def test_cleaning_during_once(cluster):
    """The copy is slow, and all keys get new values. In a control run Kafka does not clean."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster, {"log.cleaner.enable": "false"} if cluster.is_control else {})
    settings = {"cleanup.policy": "compact", "segment.ms": 1000, "min.cleanable.dirty.ratio": 0.01}
    kafka.create_topic("auth", 1, settings)
    producer = create_producer(kafka)
    append_keys(producer, 0, range(KEY_COUNT), os.urandom(50_000))
    command_line = f"mirror --source {kafka.get_bootstrap()} --once"
    process = start_paused_command(
        cluster, command_line, lambda: cluster.count_records("auth") > 400
    )
    check_condition(cluster.count_records("auth") < 1200, "The copy was not paused in time")
    append_keys(producer, 0, range(KEY_COUNT), os.urandom(50_000))
    time.sleep(1.5)
    append_keys(producer, 0, [0], "closes the segment")
    if not cluster.is_control:
        wait_until("Kafka cleans", lambda: len(list_keys(kafka)) < KEY_COUNT + 100, 40, 1)
    finish_command(process)
    check_equal(f"key_count={len(set(list_keys(cluster)))}", f"key_count={KEY_COUNT}")


def start_compacted_source(cluster):
    """Returns the standby. The cleaner removes nothing until clean_log."""
    cluster.initialize(1, 1)
    cluster.run_command("topic create auth --cleanup-policy compact")
    return create_standby(cluster, node_count=1)


def clean_log(cluster, expected_keys):
    """Shortens the default lags of days, and waits for the cleaner."""
    settings = "--setting max.compaction.lag.ms=1 --setting delete.retention.ms=1"
    cluster.run_command(f"topic alter auth {settings} --yes")
    wait_until("the log is cleaned", lambda: list_keys(cluster) == expected_keys, 120, 1)


def test_cleaned_last_record_before_policy_change(cluster):
    """The source's cleaner removes the last mirrored record, and no tombstone."""
    standby = start_compacted_source(cluster)
    producer = create_producer(cluster)
    append_keys(producer, 0, ["card"], "active")
    mirror_once(cluster, standby)
    append_keys(producer, 0, ["card"], "blocked")
    clean_log(cluster, [b"card"])
    if not cluster.is_control:
        cluster.run_command("topic alter auth --cleanup-policy delete --yes")
    result = try_mirror(cluster, standby)
    check_promise(not result.returncode, "the mirror continues", result.stderr)


@mark_slow
def test_tombstone_removed_between_runs(cluster):
    """In a control run the deleted key was never mirrored, so the mirror continues."""
    standby = start_compacted_source(cluster)
    producer = create_producer(cluster)
    append_keys(producer, 0, ["first"] if cluster.is_control else ["deleted", "first"], "value")
    mirror_once(cluster, standby)
    append_keys(producer, 0, ["deleted"], None)
    append_keys(producer, 0, ["last"], "value")
    clean_log(cluster, [b"first", b"last"])
    # The first run must leave the evidence for the second.
    for _ in range(2):
        result = try_mirror(cluster, standby)
        if cluster.is_control:
            check_equal((result.returncode, list_keys(standby)), (0, [b"first", b"last"]))
        else:
            is_reported = "has removed its tombstone" in result.stderr
            check_promise(result.returncode and is_reported, "an error for the tombstone", result)
