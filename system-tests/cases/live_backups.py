"""A backup of a running cluster has everything that was acknowledged when it began."""

import concurrent.futures
import os
import subprocess
import tarfile
import threading
import time
from pathlib import Path

from confluent_kafka import TopicPartition

from cases.restores import NODE_IDS, restore_nodes
from harness import wire
from harness.backups import finish_command, replace_cluster, restore_backup, start_paused_backup
from harness.librdkafka import RecordingProducer, create_consumer
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import RepeatingTask, check_condition, poll_until

PARTITION_COUNT = 100
# "Aa" and "BB" have one Java hash code, so both groups are in one partition of __consumer_offsets.
IDLE_GROUP, BUSY_GROUP = "settlement-Aa", "settlement-BB"
# How users of release 0.3 have copied a data directory. The archive goes to standard output.
DIRECTORY_COPY_SCRIPT = """
mkdir backup
chown --reference=. backup && chmod --reference=. backup
cp --archive wal backup
cp --archive --link segments backup
cp --archive replicas $(ls | grep -vxE 'backup|wal|segments|replicas|reserve') backup
cp --archive --link --force segments backup
tar --create --file - --directory backup .
rm --recursive backup
"""


def back_up_slowly(node, script, resume_event):
    """Runs `script`, whose output blocks in `segments` until `resume_event`."""
    with (
        subprocess.Popen(
            ["sh", "-c", script], cwd=node.data_directory, stdout=subprocess.PIPE
        ) as tar,
        tarfile.open(fileobj=tar.stdout, mode="r|") as archive,
    ):
        for member in archive:
            if Path(member.name).name == "segments":
                resume_event.wait()
            archive.extract(member, node.directory / "backup", filter="fully_trusted")


def commit_offsets(consumer, offset):
    offsets = [TopicPartition("auth", index, offset) for index in range(PARTITION_COUNT)]
    consumer.commit(offsets=offsets, asynchronous=False)


def read_committed_offset(cluster, group):
    partitions = create_consumer(cluster, group).committed([TopicPartition("auth", 0)], 30)
    return partitions[0].offset


def list_offsets_segments(node):
    """Partition IDs are consecutive, and __consumer_offsets is the last topic."""
    paths = node.list_segment_files()
    last_id = max(int(path.name.split("-")[0]) for path in paths)
    return [path for path in paths if int(path.name.split("-")[0]) == last_id]


def back_up_during_compaction(cluster, back_up):
    """One group commits before the backups, and another during them, except in a control run.

    back_up takes an executor and an event that it must wait for, and returns its futures.
    """
    cluster.initialize(3, 1)
    cluster.create_topic("auth", PARTITION_COUNT)
    producer = RecordingProducer(cluster, "auth", range(PARTITION_COUNT), 1000)
    producer.append_records(200 * PARTITION_COUNT)
    busy_consumer = create_consumer(cluster, BUSY_GROUP)
    commit_offsets(create_consumer(cluster, IDLE_GROUP), 150)
    commit_offsets(busy_consumer, 150)
    for _ in range(70):  # Causes a checkpoint.
        wire.append_values(cluster, 1, wire.create_values("other", 9, 100_000))
    time.sleep(12)
    paths = [path for node in cluster.nodes.values() for path in list_offsets_segments(node)]
    resume_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        backups = back_up(executor, resume_event)
        time.sleep(5)
        load = RecordingProducer(cluster, "auth", [1], 100_000).start_load(30)
        task = RepeatingTask(
            "committer",
            lambda: time.sleep(1) if cluster.is_control else commit_offsets(busy_consumer, 160),
        )
        is_deleted = poll_until(
            lambda: not any(map(os.path.exists, paths)), 60 if cluster.is_control else 150
        )
        task.wait_for_stop(30)
        load.stop_load()
        resume_event.set()
        for backup in backups:
            backup.result()
    check_condition(is_deleted or cluster.is_control, f"no compaction has deleted {paths}")
    cluster.create_topic("after-backups")
    return producer


def check_committed_offsets(cluster, producer):
    cluster.run_command("partition resume --all")
    cluster.wait_until_healthy()
    check_equal(producer.find_violations(15), [])
    offsets = [read_committed_offset(cluster, group) for group in (IDLE_GROUP, BUSY_GROUP)]
    check_equal([min(offset, 150) for offset in offsets], [150, 150])


def check_directory_copies(cluster, script):
    producer = back_up_during_compaction(
        cluster,
        lambda executor, resume_event: [
            executor.submit(back_up_slowly, node, script, resume_event)
            for node in cluster.nodes.values()
        ],
    )
    restore_nodes(cluster, NODE_IDS)
    for group in ("catalog", 1):
        time.sleep(5)
        cluster.recover_group(group)
    check_committed_offsets(cluster, producer)


@mark_slow
def test_committed_offsets_in_slow_backup(cluster):
    check_directory_copies(cluster, DIRECTORY_COPY_SCRIPT)


@mark_slow
@mark_expected_failure
def test_committed_offsets_in_direct_copy(cluster):
    script = "tar --create --hard-dereference wal replicas $(ls | grep -vxE 'wal|replicas|reserve')"
    check_directory_copies(cluster, script)


@mark_slow
def test_committed_offsets_in_direct_backup(cluster):
    def run_paused_backup(resume_event):
        process = start_paused_backup(cluster)
        resume_event.wait()
        finish_command(process)

    producer = back_up_during_compaction(
        cluster, lambda executor, resume_event: [executor.submit(run_paused_backup, resume_event)]
    )
    replace_cluster(cluster, 3, 1)
    restore_backup(cluster)
    check_committed_offsets(cluster, producer)


def test_owner_of_restored_directory(cluster):
    """Root archives a data directory that belongs to another user, except in a control run."""
    cluster.initialize(3, 1)
    node = cluster.nodes[1]
    if not cluster.is_control:
        os.chown(node.data_directory, 65534, 65534)
        node.data_directory.chmod(0o700)
    resume_event = threading.Event()
    resume_event.set()
    back_up_slowly(node, DIRECTORY_COPY_SCRIPT, resume_event)
    restored, original = (node.directory / "backup").stat(), node.data_directory.stat()
    check_equal((restored.st_uid, restored.st_mode), (original.st_uid, original.st_mode))
