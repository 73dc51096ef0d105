"""Superseded records do not keep a disk full."""

import os
import time

from harness.file_systems import LoopFileSystem
from harness.librdkafka import create_producer, read_partitions
from harness.promise import check_promise, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

VALUE_BYTES = 100_000


def append_values(cluster, key_indexes, timeout_seconds=120):
    """Returns the number of acknowledged records."""
    errors = []
    producer = create_producer(cluster, {"message.timeout.ms": 1000 * timeout_seconds})
    for index in key_indexes:
        value, key = os.urandom(VALUE_BYTES), b"%d" % index
        producer.produce("auth", value, key, 0, on_delivery=lambda error, _: errors.append(error))
    producer.flush(timeout_seconds + 10)
    return sum(error is None for error in errors)


def count_passes(cluster):
    return sum(len(node.find_log_lines("Cleaned a partition")) for node in cluster.nodes.values())


@mark_slow
def test_rebuild_after_cleaning(cluster, create_arguments):
    """Node 3 loses its WAL, and is down while 10 of 2,700 keys are updated.

    Its disk has room for one copy of the partition and not for two. The control has the policy
    delete, so no cleaner runs.
    """
    arguments, key_count = create_arguments(lost_files="wal/*.wal"), 2700
    disk = LoopFileSystem(cluster, 3, 640)
    cluster.initialize(3, 1)
    policy = "delete" if cluster.is_control else "compact"
    cluster.run_command(
        f"topic create auth --cleanup-policy {policy} --setting max.compaction.lag.ms=5000"
    )
    check_condition(append_values(cluster, range(key_count)) == key_count, "Appends have failed")
    time.sleep(30)
    cluster.wait_until_healthy()
    cluster.stop_nodes([3])
    log_event(f"free_mb={disk.get_free_mb()}")
    for path in cluster.nodes[3].data_directory.glob(arguments.lost_files):
        path.unlink()
    pass_count = count_passes(cluster)
    append_values(cluster, range(0, key_count, key_count // 10))
    wait_until(
        "a pass finishes", lambda: cluster.is_control or count_passes(cluster) > pass_count, 120
    )
    cluster.start_nodes([3])
    time.sleep(10)
    is_healthy = poll_until(cluster.is_healthy, 180, 1)
    actual = f"free_mb={disk.get_free_mb()} problems={cluster.list_problems()}"
    check_promise(is_healthy, "node 3 is rebuilt within 190 s", actual)


@mark_slow
def test_full_disks_of_superseded_records(cluster):
    """Updates of 10 keys fill all disks before the records are 90 s old.

    The control has an age limit of 90 s instead of the policy compact.
    """
    disks = [LoopFileSystem(cluster, node_id, 400) for node_id in (1, 2, 3)]
    cluster.initialize(3, 1)
    flags = "--cleanup-policy compact --setting max.compaction.lag.ms=90000"
    cluster.run_command(f"topic create auth {'--retention 90s' if cluster.is_control else flags}")
    record_count = 0
    while added_count := append_values(cluster, [index % 10 for index in range(100)], 12):
        record_count += added_count
    # Checkpoints release WAL files meanwhile, which would make room for an ordinary pass.
    time.sleep(20)
    for disk in disks:
        disk.fill_space(2)
    check_condition(not count_passes(cluster), "A pass has preceded the full disks")
    wait_until("the disks are full", lambda: cluster.count_problems("disk_full") >= 2, 20)
    log_event(f"{record_count=} free_mb={[disk.get_free_mb() for disk in disks]}")
    has_resumed = poll_until(
        lambda: min(disk.get_free_mb() for disk in disks) > 100 and append_values(cluster, [0], 5),
        180,
    )
    actual = f"pass_count={count_passes(cluster)} problems={cluster.list_problems()[:1]}"
    check_promise(has_resumed, "over 100 MB of free space and appends within 180 s", actual)
    if not cluster.is_control:
        messages = read_partitions(cluster, "auth", [0], 30)
        offsets = {message.key(): message.offset() for message in messages if not message.error()}
        # Each round of appends begins at key 0, and the last ones are incomplete.
        has_latest = len(offsets) == 10 and min(offsets.values()) >= record_count - 20
        check_promise(has_latest, "the latest values of 10 keys", offsets)
