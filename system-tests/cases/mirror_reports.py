"""A mirror keeps the source's records and commits, and reports its lag and what it has missed."""

import os
import signal
import time
import types

from confluent_kafka import TopicPartition
from kafka.record.default_records import DefaultRecordBatchBuilder

from cases.mirrors import (
    check_copy,
    commit_offset,
    create_standby,
    delete_records,
    get_committed_offset,
    mirror_once,
    read_report,
    start_mirror,
    try_mirror,
    write_records,
)
from harness import releases, wire
from harness.apache_kafka import FIRST_PORT, HOST, ApacheKafka
from harness.drivers import start_kafkajs
from harness.librdkafka import RecordingProducer, create_consumer, create_producer, read_partitions
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until, wait_until

# Kafka applies its limits at once, so the source keeps only what it would keep later too.
PROMPT_RETENTION = {"log.retention.check.interval.ms": 500, "log.initial.task.delay.ms": 0}


def start_clusters(cluster, topic_settings=None):
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster, PROMPT_RETENTION)
    kafka.create_topic("auth", 1, topic_settings)
    return kafka


def read_next_offset(cluster, group):
    """Returns the offset of the first record that the group gets, without a commit."""
    consumer = create_consumer(cluster, group, {"enable.auto.commit": False})
    consumer.subscribe(["auth"])
    offset = wait_until("the group gets a record", lambda: consumer.consume(1, 1), 60)[0].offset()
    consumer.close()
    return offset


def check_moved_group(kafka, cluster):
    mirror_once(kafka, cluster)
    check_condition(read_next_offset(kafka, "settlement") == 10, "The source has deleted records")
    check_equal(f"next_offset={read_next_offset(cluster, 'settlement')}", "next_offset=10")


def test_group_behind_size_limit(cluster):
    """Kafka keeps its open segment, of up to 1 GiB, whatever retention.bytes is."""
    kafka = start_clusters(cluster, {} if cluster.is_control else {"retention.bytes": 2 << 20})
    commit_offset(kafka, "settlement", 10)
    start_mirror(kafka, cluster)
    for _ in range(2):
        write_records(kafka, "auth", 300, value_bytes=10_000)
        time.sleep(10)
    check_moved_group(kafka, cluster)


@mark_slow
def test_group_behind_age_limit(cluster):
    """Kafka keeps a segment until its last record has the age."""
    kafka = start_clusters(cluster, {} if cluster.is_control else {"retention.ms": 20_000})
    producer = RecordingProducer(kafka, "auth").start_load(20)
    commit_offset(kafka, "settlement", 10)
    start_mirror(kafka, cluster)
    wait_until("the records are mirrored", lambda: cluster.count_records("auth"), 60)
    poll_until(lambda: cluster.list_partitions("auth")[0]["start_offset"], 90, 1)
    check_moved_group(kafka, cluster)
    producer.stop_load()


@mark_slow
def test_lag_behind_open_transaction(cluster):
    """One producer has an open transaction. Two others append and commit after it."""
    kafka = start_clusters(cluster)
    write_records(kafka, "auth", 100)
    start_mirror(kafka, cluster, "--json")
    first, second = (create_producer(kafka, {"transactional.id": name}) for name in "ab")
    for producer in (first, second):
        producer.init_transactions(60)
        producer.begin_transaction()
        producer.produce("auth", "transactional", partition=0)
        producer.flush(30)
    second.commit_transaction(30)
    if cluster.is_control:
        first.commit_transaction(30)
    write_records(kafka, "auth", 1000)
    acknowledged_time = time.monotonic()
    time.sleep(20)
    report = read_report(cluster)
    age_ms = round((time.monotonic() - acknowledged_time) * 1000)
    end_offset = cluster.list_partitions("auth")[0]["end_offset"]
    check_promise(
        end_offset > 1100 or report["lag_ms"] is None or report["lag_ms"] > age_ms - 5000,
        f"end_offset above 1100, or lag_ms of about {age_ms}",
        f"end_offset={end_offset} report={report}",
    )


def recreate_topic(kafka, committed_offset):
    kafka.admin.delete_topics(["auth"])["auth"].result()
    time.sleep(0.1)
    kafka.create_topic("auth")
    write_records(kafka, "auth", 600)
    if committed_offset is not None:
        commit_offset(kafka, "settlement", committed_offset)


def test_commit_for_recreated_topic(cluster):
    """The mirror is paused while the group, except in a control run, commits for the new topic."""
    kafka = start_clusters(cluster)
    write_records(kafka, "auth", 1000)
    commit_offset(kafka, "settlement", 100)
    mirror = start_mirror(kafka, cluster)
    wait_until("the records are mirrored", lambda: cluster.count_records("auth") == 1000, 60)
    wait_until(
        "the commit is mirrored", lambda: get_committed_offset(cluster, "settlement") > 0, 60
    )
    mirror.send_signal(signal.SIGSTOP)
    recreate_topic(kafka, None if cluster.is_control else 600)
    mirror.send_signal(signal.SIGCONT)
    check_condition(mirror.wait(60) == 1, "The mirror has not refused the recreated topic")
    cluster.run_command("mirror promote --topic auth")
    check_equal(f"next_offset={read_next_offset(cluster, 'settlement')}", "next_offset=100")


def test_rewind_to_earliest_offset(cluster):
    """resetOffsets of kafkajs commits -2 for the start of the log. A control run commits 0."""
    kafka = start_clusters(cluster)
    write_records(kafka, "auth", 100)
    commit_offset(kafka, "settlement", 90)
    mirror_once(kafka, cluster)
    if cluster.is_control:
        commit_offset(kafka, "settlement", 0)
    else:
        arguments = kafka.get_bootstrap(), "settlement", "auth"
        start_kafkajs("kafkajs_reset_offsets.js", *arguments).read_line()
    mirror_once(kafka, cluster)
    check_equal(read_next_offset(cluster, "settlement"), read_next_offset(kafka, "settlement"))


def get_bounds(cluster):
    return create_consumer(cluster, "bounds").get_watermark_offsets(TopicPartition("auth", 0), 30)


@mark_ci
def test_deletion_after_empty_copy(cluster):
    """The partition was empty when the mirror last ran, and its first records expire meanwhile."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    if cluster.is_control:
        write_records(kafka, "auth", 1)
    check_condition(not try_mirror(kafka, cluster).returncode, "The first mirror has failed")
    write_records(kafka, "auth", 100)
    delete_records(kafka, "auth", 60)
    result = try_mirror(kafka, cluster)
    check_promise(
        result.returncode and "before they were mirrored" in result.stderr,
        "an error for the deleted records",
        f"exit_status={result.returncode} bounds={get_bounds(cluster)} stderr={result.stderr}",
    )


@mark_slow
def test_lost_partition_after_expiry(cluster):
    """All mirrored records have expired. The source then loses the partition, and gets 150 more."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth")
    write_records(kafka, "auth", 100)
    check_condition(not try_mirror(kafka, cluster).returncode, "The first mirror has failed")
    delete_records(kafka, "auth", 99 if cluster.is_control else 100)
    check_condition(not try_mirror(kafka, cluster).returncode, "The second mirror has failed")
    kafka.kill_brokers([1])
    kafka.erase_partition(1, "auth", 0)
    (kafka.directory / "1" / "log-start-offset-checkpoint").unlink(missing_ok=True)
    kafka.start_broker(1)
    kafka.wait_for_brokers()
    write_records(kafka, "auth", 150)
    check_condition(get_bounds(kafka) == (0, 150), f"bounds={get_bounds(kafka)}")
    result = try_mirror(kafka, cluster)
    check_promise(
        result.returncode and "was truncated" in result.stderr,
        "an error for the truncation",
        f"exit_status={result.returncode} bounds={get_bounds(cluster)} stderr={result.stderr}",
    )


def test_negative_timestamp_in_divided_batch(cluster):
    """A start offset inside a batch makes the mirror encode its records again."""
    cluster.initialize(1, 1)
    kafka = ApacheKafka(cluster)
    kafka.create_topic("auth", 1, {"retention.ms": -1})
    now_millis = int(time.time() * 1000)
    builder = DefaultRecordBatchBuilder(2, 0, False, -1, -1, -1, 1 << 20)
    for index, timestamp in enumerate([now_millis, 1 if cluster.is_control else -86_400_000]):
        builder.append(index, timestamp, b"key", b"value", [])
    broker = types.SimpleNamespace(host=HOST, ports={"kafka": FIRST_PORT})
    write_records(kafka, "auth", 1)
    with wire.KafkaConnection(broker) as connection:
        body = wire.encode_produce("auth", [0], bytes(builder.build()))
        connection.send_request(wire.PRODUCE, 3, body)
        check_condition(connection.read_produce_response("auth") == (0, 1), "Kafka has refused it")
    delete_records(kafka, "auth", 2)
    result = try_mirror(kafka, cluster)
    check_promise(not result.returncode, "exit_status=0", result.stderr[:600])
    offsets = [m.offset() for m in read_partitions(cluster, "auth", [0], 30) if not m.error()]
    check_equal(offsets, [2])


@mark_slow
def test_commits_after_source_node_fails(cluster):
    """One of the source's three nodes is killed, and a group commits at the other two."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    write_records(cluster, "auth", 100)
    commit_offset(cluster, "settlement", 10)
    standby = create_standby(cluster)
    start_mirror(cluster, standby)

    def has_commit(offset):
        return get_committed_offset(standby, "settlement") == offset

    wait_until("the first commit is mirrored", lambda: has_commit(10), 60)
    if not cluster.is_control:
        cluster.kill_nodes([cluster.list_followers()[0].node_id])
    time.sleep(10)
    commit_offset(cluster, "settlement", 20)
    start_time = time.monotonic()
    poll_until(lambda: has_commit(20), 120, 1)
    seconds = time.monotonic() - start_time
    check_promise(seconds < 15, "the commit within 15 s", f"{seconds=:.0f}")


def test_failed_topics_beside_others(cluster):
    """One topic has a record above the limit, one is created again, and one exists already."""
    kafka = start_clusters(cluster)
    kafka.create_topic("large", 1, {"max.message.bytes": 3_000_000})
    for name in ("recreated", "taken"):
        kafka.create_topic(name)
    start_mirror(kafka, cluster, "--json --topic auth large recreated")
    cluster.create_topic("taken")
    wait_until(
        "the topics are mirrored", lambda: "recreated" in cluster.run_command("topic list"), 60
    )
    write_records(kafka, "large", 1, {"message.max.bytes": 3_000_000}, value_bytes=2_000_000)
    kafka.admin.delete_topics(["recreated"])["recreated"].result()
    time.sleep(0.1)
    kafka.create_topic("recreated")
    time.sleep(5)
    write_records(kafka, "auth", 100)
    poll_until(lambda: cluster.count_records("auth") == 100, 20)
    check_equal(cluster.count_records("auth"), 100)
    check_copy(kafka, cluster, "auth")
    poll_until(lambda: len(read_report(cluster)["failed_topics"]) == 2, 20)
    report = read_report(cluster)
    check_equal((report["lag_ms"], sorted(report["failed_topics"])), (None, ["large", "recreated"]))

    kafka.create_topic("later")
    write_records(kafka, "later", 100)
    result = try_mirror(kafka, cluster)
    causes = ("3 topics cannot", "exceeds Flotilla's limit", "created again", "already exists")
    is_reported = all(cause in result.stderr for cause in causes)
    check_promise(result.returncode == 1 and is_reported, causes, result)
    check_copy(kafka, cluster, "later")


@mark_slow
def test_batches_larger_than_heap(cluster, monkeypatch):
    """One batch has the same document many times, and another one a record of only zeros."""
    kafka = start_clusters(cluster, {"message.timestamp.type": "LogAppendTime"})
    settings = {"compression.type": "zstd", "compression.level": 12, "linger.ms": 3000}
    settings |= {"message.max.bytes": 300_000_000, "batch.size": 300_000_000}
    producer = create_producer(kafka, settings)
    producer.list_topics("auth", 30)
    for values in ([os.urandom(800_000)] * 150, [bytes(150_000_000)]):
        for value in values:
            producer.produce("auth", value, partition=0)
        producer.flush(60)
    check_condition(get_bounds(kafka) == (0, 151), f"bounds={get_bounds(kafka)}")
    monkeypatch.setenv("FLOTILLA_JAVA_OPTIONS", "-Xmx160m")
    # The second run reads the last record of both clusters.
    results = [try_mirror(kafka, cluster) for _ in range(2)]
    check_promise(not any(result.returncode for result in results), "exit_status=0", results)
    check_equal(get_bounds(cluster), (0, 151))


@mark_slow
def test_records_deleted_by_release_0_4(cluster):
    """The target runs 0.4 during the first copies. In a control run it always runs 0.5."""
    if not cluster.is_control:
        releases.select_previous_release(cluster, [1], 4)
    kafka = start_clusters(cluster, {"retention.bytes": 2 << 20})
    commit_offset(kafka, "settlement", 10)
    for _ in range(2):
        write_records(kafka, "auth", 300, value_bytes=10_000)
        mirror_once(kafka, cluster)
        time.sleep(8)
    if not cluster.is_control:
        releases.upgrade_nodes(cluster, [1])
        cluster.run_command("upgrade finish --yes")
    result = try_mirror(kafka, cluster)
    check_condition(read_next_offset(kafka, "settlement") == 10, "The source has deleted records")
    next_offset = read_next_offset(cluster, "settlement")
    check_promise(
        result.returncode != 0 or next_offset == 10,
        "an error, or next_offset=10",
        f"exit_status={result.returncode} {next_offset=} stdout={result.stdout[:80]}",
    )
