"""`flotilla restore` returns all that was acknowledged before `flotilla backup` began."""

import json
import time

from confluent_kafka import TopicPartition

from harness import wire
from harness.backups import (
    create_backup,
    finish_command,
    get_target,
    replace_cluster,
    restore_backup,
    start_paused_backup,
    start_paused_command,
)
from harness.librdkafka import RecordingProducer, create_consumer, read_partitions
from harness.promise import check_equal, check_promise, mark_ci, mark_slow
from harness.support import check_condition, wait_until
from harness.users import encode_creation, encode_grants

PARTITIONS = range(4)
# 1.5 * 10**12, and 8.64 * 10**10 for a day of clock skew, rounded down.
MIN_GAP_OFFSET_COUNT = 158 * 10**10


def load_cluster(cluster, record_count, record_bytes=1000, partitions=PARTITIONS):
    cluster.initialize(3, 2)
    cluster.create_topic("auth", len(partitions))
    return RecordingProducer(cluster, "auth", partitions, record_bytes).append_records(record_count)


def check_refusal(cluster, command_line, expected_text):
    result = cluster.try_command(command_line)
    check_promise(result.returncode and expected_text in result.stderr, expected_text, result)


def list_bounds(cluster):
    partitions = cluster.list_partitions("auth")
    return [(entry["start_offset"], entry["end_offset"]) for entry in partitions]


def check_restored_bounds(cluster, saved_bounds):
    """Each partition has its start offset, and continues above a gap."""
    differences = [
        (start - saved_start, (end - saved_end) // 10**10 * 10**10)
        for (start, end), (saved_start, saved_end) in zip(
            list_bounds(cluster), saved_bounds, strict=True
        )
    ]
    check_equal(differences, [(0, MIN_GAP_OFFSET_COUNT)] * len(saved_bounds))


def read_records(cluster, partitions):
    return {
        (message.partition(), message.offset()): (message.timestamp(), message.value())
        for message in read_partitions(cluster, "auth", partitions, 30)
        if not message.error()
    }


@mark_ci
def test_incremental_backup_into_smaller_cluster(cluster):
    producer = load_cluster(cluster, 4000)
    cluster.run_command("topic create empty --partitions 2 --retention 120d")
    cluster.run_command("config set dead_node_delay 7m")
    create_backup(cluster)
    producer.append_records(400)
    committed = TopicPartition("auth", 1, 1050, "metadata", 77)
    create_consumer(cluster, "settlement").commit(offsets=[committed], asynchronous=False)
    copied_bytes = create_backup(cluster)["bytes_copied"]
    check_promise(400_000 < copied_bytes < 440_000, "only the new records", copied_bytes)
    check_equal(create_backup(cluster)["bytes_copied"], 0)
    settings = cluster.run_command("config get")

    replace_cluster(cluster, 1, 1)
    check_refusal(cluster, f"backup {get_target(cluster)}", "another cluster")
    check_refusal(cluster, "backup gs://bucket/prefix", "must be a directory or s3://")
    cluster.run_command(f"backup verify {get_target(cluster)}")
    restore_backup(cluster)
    check_equal(producer.find_violations(), [])
    check_equal(cluster.run_command("config get"), settings)
    check_equal(cluster.require_admin("/v1/topics/empty")["retention_ms"], 120 * 86_400_000)
    (restored,) = create_consumer(cluster, "settlement").committed([TopicPartition("auth", 1)], 30)
    check_equal(
        (restored.offset, restored.metadata, restored.leader_epoch), (1050, "metadata", None)
    )
    check_equal(wire.append_values(cluster, 0, [b"early"], 2), {})
    check_equal(cluster.count_problems("read_only"), 1)
    check_restored_bounds(cluster, [(0, 1100)] * len(PARTITIONS))
    _, end_offset = list_bounds(cluster)[0]
    cluster.run_command("partition resume --all")
    check_equal(wire.append_values(cluster, 0, [b"later"]), {end_offset: b"later"})
    check_equal(cluster.count_problems("read_only"), 0)
    check_refusal(cluster, f"restore {get_target(cluster)}", "already exists")


def test_killed_backup_and_restore(cluster):
    producer = load_cluster(cluster, 1500, 100_000, partitions=[0])
    target = get_target(cluster)
    process = start_paused_backup(cluster, "packs")
    check_refusal(cluster, f"backup {target}", "another backup is writing")
    process.kill()
    process.wait()
    check_refusal(cluster, f"backup verify {target}", "no complete backup")
    copied_bytes = create_backup(cluster)["bytes_copied"]
    check_promise(copied_bytes < 120e6, "only the remaining records", copied_bytes)
    total_bytes = json.loads(cluster.run_command(f"backup verify {target} --json"))["bytes_total"]
    check_promise(total_bytes < 151e6, "one copy of each record", total_bytes)

    replace_cluster(cluster, 3, 2)
    process = start_paused_command(
        cluster, f"restore {target}", lambda: cluster.count_records("auth") > 100
    )
    process.kill()
    check_condition(cluster.count_records("auth") < 1500, "The restore has ended before its kill")
    cluster.kill_nodes([1, 2, 3])
    cluster.add_nodes([1, 2, 3])
    check_equal(wire.list_topics(cluster.nodes[1]), [])
    check_refusal(cluster, "partition resume auth", "is not complete")
    cluster.run_command("partition resume --all")
    other_group_id = 3 - cluster.list_partitions("auth")[0]["group"]
    cluster.run_command(f"move auth --to-group {other_group_id}")
    copied_bytes = restore_backup(cluster)["bytes_copied"]
    check_promise(copied_bytes < 141e6, "only the remaining records", copied_bytes)
    check_equal(producer.find_violations(), [])


def test_shrink_kill_and_deletion_during_copies(cluster):
    producer = load_cluster(cluster, 800, 100_000)
    cluster.create_topic("temporary")
    cluster.append_megabytes("temporary", 30)
    process = start_paused_backup(cluster)
    cluster.run_command("topic delete temporary --yes")
    cluster.create_topic("temporary")
    cluster.run_command("resize --groups 1 --wait --yes")
    cluster.kill_nodes([cluster.list_partitions("auth")[0]["leader"]])
    finish_command(process)

    replace_cluster(cluster, 3, 2)
    process = start_paused_command(
        cluster, f"restore {get_target(cluster)}", lambda: cluster.count_records("auth")
    )
    cluster.run_command("resize --groups 1 --wait --yes")
    cluster.kill_nodes([cluster.list_partitions("auth")[0]["leader"]])
    finish_command(process)
    check_equal(producer.find_violations(), [])
    check_equal(cluster.call_admin("/v1/topics/temporary").get("kind"), "not_found")


@mark_ci
def test_deleted_and_recreated_topic(cluster):
    """The group has a member, of another topic, while its offsets are restored."""
    first_producer = load_cluster(cluster, 400)
    cluster.create_topic("other")
    consumer = create_consumer(cluster, "settlement")
    consumer.commit(offsets=[TopicPartition("auth", 0, 50)], asynchronous=False)
    create_backup(cluster)
    cluster.run_command("topic delete auth --yes")
    cluster.create_topic("auth", 2)
    second_producer = RecordingProducer(cluster, "auth", range(2)).append_records(20)
    create_backup(cluster)
    cluster.run_command("topic delete auth --yes")
    create_backup(cluster)
    consumer.subscribe(["other"])
    wait_until("the consumer is a member", lambda: consumer.poll(0.1) or consumer.assignment(), 60)

    check_equal(restore_backup(cluster, "--topic auth")["number"], 2)
    check_equal(second_producer.find_violations(first_offset=100), [])
    check_restored_bounds(cluster, [(0, 110)] * 2)
    cluster.run_command("topic delete auth --yes")
    restore_backup(cluster, "--number 1 --topic auth")
    check_equal(first_producer.find_violations(), [])
    check_equal(consumer.committed([TopicPartition("auth", 0)], 30)[0].offset, 50)
    check_refusal(cluster, f"restore {get_target(cluster)} --topic absent", "absent")


def test_damaged_pack(cluster):
    producer = load_cluster(cluster, 400)
    create_backup(cluster)
    cluster.run_command("topic delete auth --yes")
    path = max(get_target(cluster).glob("packs/*"))
    content = path.read_bytes()
    path.write_bytes(content[:7] + bytes([content[7] ^ 1]) + content[8:])
    for command in ("backup verify", "restore"):
        check_refusal(cluster, f"{command} {get_target(cluster)}", f"damaged: packs/{path.name}")
    check_equal(wire.list_topics(cluster.nodes[1]), [])
    cluster.run_command("topic delete auth --yes")
    path.write_bytes(content)
    restore_backup(cluster)
    check_equal(producer.find_violations(), [])


@mark_ci
def test_users_of_secure_cluster(cluster):
    cluster.enable_tls()
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.require_admin("/v1/users", encode_creation("alice", password="alice-password"))
    for permission in ("read", "write"):
        cluster.require_admin("/v1/users", encode_grants("alice", permission, ["auth"]))
    cluster.run_command("acl grant alice read --consumer-group unused")
    settings = {
        "security.protocol": "SASL_SSL",
        "ssl.ca.location": str(cluster.tls_directory / "ca.crt"),
        "sasl.mechanism": "SCRAM-SHA-256",
        "sasl.username": "alice",
        "sasl.password": "alice-password",
    }
    producer = RecordingProducer(cluster, "auth", settings=settings).append_records(100)
    users = cluster.run_command("user list --json")
    create_backup(cluster)
    replace_cluster(cluster, 3, 1)
    restore_backup(cluster)
    check_equal(cluster.run_command("user list --json"), users)
    check_equal(producer.find_violations(tls_settings=settings), [])


@mark_slow
def test_retention_between_backups(cluster):
    """Retention deletes saved records, and others before any backup has them."""
    producer = load_cluster(cluster, 10, 100_000, partitions=[0])
    create_backup(cluster)
    producer.append_records(700)
    cluster.run_command("topic alter auth --retention-bytes 1M --yes")
    wait_until("retention deletes a segment", lambda: list_bounds(cluster)[0][0], 120)
    create_backup(cluster)
    bounds, records = list_bounds(cluster), read_records(cluster, [0])
    replace_cluster(cluster, 1, 1)
    restore_backup(cluster)
    check_restored_bounds(cluster, bounds)
    check_equal(read_records(cluster, [0]) == records, True)


@mark_slow
def test_recovery_between_backups(cluster):
    """The first backup has records that the recovery loses."""
    partition = cluster.create_separate_partition()
    RecordingProducer(cluster, "auth", [partition]).append_records(100)
    cluster.stop_nodes([4])
    RecordingProducer(cluster, "auth", [partition]).append_records(100)
    records = read_records(cluster, [partition])
    create_backup(cluster)
    cluster.kill_nodes([5, 6])
    cluster.start_nodes([4])
    wait_until("group 2 has no leader", lambda: not cluster.get_group(2)["leader"], 60)
    cluster.recover_group(2)
    create_backup(cluster)
    cluster.run_command("partition resume --all")
    create_backup(cluster)
    RecordingProducer(cluster, "auth", [partition]).append_records(150)
    create_backup(cluster)
    bounds, records = list_bounds(cluster), records | read_records(cluster, [partition])
    replace_cluster(cluster, 3, 1)
    restore_backup(cluster)
    check_equal(len(records), 350)
    check_restored_bounds(cluster, bounds)
    check_equal(read_records(cluster, [partition]) == records, True)


def restart_second_group_empty(cluster):
    cluster.kill_nodes([4, 5, 6])
    time.sleep(12)  # A voter counts as lost after 10 s of silence.
    cluster.recover_group(2)
    cluster.run_command("partition resume --all")


@mark_slow
def test_empty_restarts_before_and_after_restore(cluster):
    """The backup keeps what the first restart loses. The second one knows no end offset."""
    partition = cluster.create_separate_partition()
    acknowledged = wire.append_values(cluster, partition, wire.create_values("first", 10))
    create_backup(cluster)
    restart_second_group_empty(cluster)
    acknowledged |= wire.append_values(cluster, partition, wire.create_values("second", 10))
    create_backup(cluster)

    replace_cluster(cluster, 6, 2)
    restore_backup(cluster)
    check_equal((len(acknowledged), wire.read_values(cluster, partition)), (20, acknowledged))
    cluster.run_command("partition resume --all")
    check_condition(cluster.find_partition("auth", 2) == partition, "Group 1 has the partition")
    (lost_offset,) = wire.append_values(cluster, partition, [b"lost"])
    restart_second_group_empty(cluster)
    (offset,) = wire.append_values(cluster, partition, [b"later"])
    check_promise(offset > lost_offset, f"an offset above {lost_offset}", offset)


def test_position_beyond_backup(cluster):
    """A consumer has stored its position elsewhere, after records that no backup has."""
    producer = load_cluster(cluster, 100, partitions=[0])
    create_backup(cluster)
    producer.append_records(100)
    cluster.run_command("topic delete auth --yes")
    restore_backup(cluster)
    cluster.run_command("partition resume --all")
    values = wire.create_values("later", 150)
    wire.append_values(cluster, 0, values)
    consumer = create_consumer(cluster, "unused", {"auto.offset.reset": "error"})
    consumer.assign([TopicPartition("auth", 0, 200)])
    check_equal([message.value() for message in consumer.consume(150, 30)], values)


def test_full_restore_after_restore_of_topics(cluster):
    """The full restore adds the rest, and keeps what consumers have committed meanwhile."""
    load_cluster(cluster, 400)
    cluster.create_topic("other")
    cluster.run_command("config set dead_node_delay 7m")
    consumer = create_consumer(cluster, "settlement")
    consumer.commit(offsets=[TopicPartition("auth", 0, 50)], asynchronous=False)
    create_backup(cluster)
    settings = cluster.run_command("config get")
    for topics in ("auth", "auth other"):
        replace_cluster(cluster, 3, 1)
        restore_backup(cluster, f"--topic {topics}")
        consumer = create_consumer(cluster, "settlement")
        consumer.commit(offsets=[TopicPartition("auth", 0, 80)], asynchronous=False)
        restore_backup(cluster)
        check_equal(cluster.run_command("config get"), settings)
        check_equal(consumer.committed([TopicPartition("auth", 0)], 30)[0].offset, 80)
