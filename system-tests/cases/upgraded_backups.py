"""This release verifies, continues and restores the backups that release 0.4 has written."""

from confluent_kafka import TopicPartition

from cases.backups import PARTITIONS
from harness import releases
from harness.backups import create_backup, get_target, replace_cluster, restore_backup
from harness.librdkafka import RecordingProducer, create_consumer
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow

NODE_IDS = [1, 2, 3]
COMMITTED_OFFSET = 150


def create_backups_with_release_0_4(cluster):
    """Writes a full and an incremental backup, and upgrades all nodes. Returns the producer."""
    releases.select_previous_release(cluster, NODE_IDS, format_version=4)
    cluster.initialize(len(NODE_IDS), 1)
    cluster.create_topic("auth", len(PARTITIONS))
    cluster.run_command("user create --generate-password --role read-only auditor")
    producer = RecordingProducer(cluster, "auth", PARTITIONS, 1000).append_records(1000)
    releases.run_previous_command(cluster, f"backup {get_target(cluster)}", format_version=4)
    producer.append_records(200)
    offsets = [TopicPartition("auth", 1, COMMITTED_OFFSET)]
    create_consumer(cluster, "settlement").commit(offsets=offsets, asynchronous=False)
    releases.run_previous_command(cluster, f"backup {get_target(cluster)}", format_version=4)
    releases.upgrade_nodes(cluster, NODE_IDS)
    return producer


def check_restore(cluster, producer):
    cluster.run_command(f"backup verify {get_target(cluster)}")
    replace_cluster(cluster, 1, 1)
    releases.check_format_version(cluster, 5)
    restore_backup(cluster)
    check_equal(producer.find_violations(), [])
    (restored,) = create_consumer(cluster, "settlement").committed([TopicPartition("auth", 1)], 30)
    check_equal(restored.offset, COMMITTED_OFFSET)
    users = cluster.run_command("user list")
    check_promise("auditor" in users, "the user auditor", users)


@mark_slow
def test_restore_of_release_0_4(cluster):
    check_restore(cluster, create_backups_with_release_0_4(cluster))


@mark_slow
def test_continued_backup_of_release_0_4(cluster):
    producer = create_backups_with_release_0_4(cluster)
    cluster.run_command("upgrade finish --yes")
    producer.append_records(200)
    copied_bytes = create_backup(cluster)["bytes_copied"]
    check_promise(200_000 < copied_bytes < 220_000, "only the new records", copied_bytes)
    check_restore(cluster, producer)


@mark_expected_failure
def test_restore_above_partition_limit(cluster):
    """A topic is restored in its own cluster. A control run has fewer partitions than the limit."""
    releases.select_previous_release(cluster, [1], format_version=4)
    cluster.heap_mb = 128
    cluster.initialize(1, 1)
    cluster.create_topic("merchants", 1000 if cluster.is_control else 25_000)
    cluster.create_topic("auth")
    releases.run_previous_command(cluster, f"backup {get_target(cluster)}", format_version=4)
    releases.restart_with_current_release(cluster, [1])
    cluster.wait_until_healthy()
    cluster.run_command("upgrade finish --yes")
    cluster.run_command("topic delete auth --yes")
    result = cluster.try_command(f"restore {get_target(cluster)} --topic auth")
    check_promise(result.returncode == 0, "exit_status=0", result.stderr[-300:])
