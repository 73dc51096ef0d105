"""A pass on full disks frees the segments that keep no record."""

import time

from cases.cleaner_full_disks import append_values, count_passes
from harness.file_systems import LoopFileSystem
from harness.librdkafka import read_partitions
from harness.promise import check_equal, check_promise, mark_slow
from harness.support import check_condition, poll_until, wait_until

RECORD_COUNT = 2400


@mark_slow
def test_superseded_segments_before_live_segment(cluster):
    """The last segment of 240 MB has all 30 MB of latest values, or 1 MB in a control run."""
    key_count = 10 if cluster.is_control else 300
    disk = LoopFileSystem(cluster, 1, 800)
    cluster.initialize(1, 1)
    cluster.run_command(
        "topic create auth --setting min.compaction.lag.ms=0 --setting segment.ms=3000"
    )
    key_indexes = [index % key_count for index in range(RECORD_COUNT)]
    check_condition(append_values(cluster, key_indexes) == RECORD_COUNT, "Appends have failed")
    time.sleep(7)

    def fill_disk():
        (disk.mount_point / "padding").unlink(missing_ok=True)
        disk.fill_space(2)
        time.sleep(3)
        return cluster.count_problems("disk_full")

    wait_until("the disk is full", fill_disk, 60)
    cluster.run_command("topic alter auth --cleanup-policy compact --yes")
    is_freed = poll_until(lambda: disk.get_free_mb() > 50, 50, 1)
    actual = (
        f"free_mb={disk.get_free_mb()} pass_count={count_passes(cluster)}"
        f" problems={cluster.list_problems()}"
    )
    check_promise(is_freed, "over 50 MB of free space within 50 s", actual)
    messages = read_partitions(cluster, "auth", [0], 30)
    offsets = {message.key(): message.offset() for message in messages if not message.error()}
    check_equal(sorted(offsets.values()), list(range(RECORD_COUNT - key_count, RECORD_COUNT)))
