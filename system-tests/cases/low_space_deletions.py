"""A pass of the cleaner on full disks keeps the segments that it has not selected."""

import os
import struct
import time
from pathlib import Path

from cases.cleaner_full_disks import count_passes
from cases.late_deletions import DELETE_RECORDS, encode_deletion
from cases.slow_compacted_copies import append_records, read_keys
from harness import wire
from harness.file_systems import LoopFileSystem
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, wait_until

VALUE_BYTES = 100_000
FIRST_SEGMENT_RECORD_COUNT = 12
ACCOUNT_COUNT = 110
UPDATE_COUNT = 1200
SEGMENT_CLOSURE_SECONDS = 7
# The mapping of the keys reads about 1.5 times the size of the partition from the disk.
READ_FACTOR = 1.7
# Above the size of the updates, and below that of the updates and the accounts.
RETENTION_BYTES = UPDATE_COUNT * VALUE_BYTES + 600_000


def get_read_bytes(node):
    return int(Path(f"/proc/{node.process.pid}/io").read_text().split()[1])


def append_segment(cluster, keys, value_bytes=VALUE_BYTES):
    append_records(cluster, [(key, os.urandom(value_bytes)) for key in keys])
    time.sleep(SEGMENT_CLOSURE_SECONDS)


def create_full_partition(cluster, node_count):
    """The first segment has one key, the second has distinct keys, and the others have one key."""
    disks = [LoopFileSystem(cluster, node_id, 600) for node_id in range(1, node_count + 1)]
    cluster.initialize(node_count, 1)
    cluster.run_command(
        "topic create auth --setting segment.bytes=1048576 --setting min.compaction.lag.ms=0"
    )
    append_segment(cluster, ["old"] * FIRST_SEGMENT_RECORD_COUNT)
    append_segment(cluster, [f"account-{index}" for index in range(ACCOUNT_COUNT)], 10_000)
    append_segment(cluster, ["busy"] * UPDATE_COUNT)
    check_condition(count_accounts(cluster) == ACCOUNT_COUNT, "The accounts are not stored")

    def fill_disks():
        for disk in disks:
            (disk.mount_point / "padding").unlink(missing_ok=True)
            disk.fill_space(2)
        time.sleep(3)
        return cluster.count_problems("disk_full") == node_count

    wait_until("the disks are full", fill_disks, 60)


def count_accounts(cluster):
    return len({key for key in read_keys(cluster) if key.startswith(b"account-")})


def delete_first_segment(node):
    with wire.KafkaConnection(node, 30) as connection:
        body = encode_deletion(FIRST_SEGMENT_RECORD_COUNT)
        response = connection.call_api(DELETE_RECORDS, 0, body)
    result = struct.unpack_from(">qh", response, 22)
    check_condition(result == (FIRST_SEGMENT_RECORD_COUNT, 0), f"DeleteRecords failed: {result}")


def get_start_offset(cluster):
    return cluster.list_partitions("auth")[0]["start_offset"]


def check_deletion(cluster, node_count, delete_records, read_delay_ms=0):
    """Calls delete_records while the pass selects its inputs, or before it in a control run."""
    create_full_partition(cluster, node_count)
    leader = cluster.get_leader()
    if read_delay_ms:
        tracer = leader.inject_delay("segment-read", "pread64", f"delay_exit={read_delay_ms}ms")
        cluster.before_kill.callback(tracer.terminate)

    def raise_start_offset():
        delete_records(leader)
        wait_until("the first segment is deleted", lambda: get_start_offset(cluster), 20)

    if cluster.is_control:
        raise_start_offset()
    expected_bytes = get_read_bytes(leader) + UPDATE_COUNT * VALUE_BYTES * READ_FACTOR
    cluster.run_command("topic alter auth --cleanup-policy compact,delete --yes")
    if not cluster.is_control:
        wait_until("the keys are mapped", lambda: get_read_bytes(leader) > expected_bytes, 60, 0.01)
        raise_start_offset()
    wait_until("a pass finishes", lambda: count_passes(cluster), 90)
    start_offset = get_start_offset(cluster)
    check_condition(start_offset == FIRST_SEGMENT_RECORD_COUNT, f"Unexpected {start_offset=}")
    check_equal(f"account_count={count_accounts(cluster)}", f"account_count={ACCOUNT_COUNT}")


@mark_slow
def test_deletion_during_pass(cluster):
    """DeleteRecords removes the first segment."""
    check_deletion(cluster, 3, delete_first_segment)


@mark_slow
def test_retention_during_pass(cluster):
    """A size limit removes the first segment. Slow reads let the selection exceed 5 s."""
    command_line = f"topic alter auth --retention-bytes {RETENTION_BYTES} --yes"
    check_deletion(cluster, 1, lambda _: cluster.run_command(command_line), read_delay_ms=8)
