"""A new age limit counts from the append."""

import time

from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import poll_until


@mark_slow
@mark_expected_failure
def test_new_limit_after_move(cluster):
    """Records of 120 s get a limit of 90 s. Except in a control run, they have just moved."""

    def get_partition():
        return cluster.list_partitions("auth")[0]

    cluster.initialize(3, 2)
    cluster.run_command("topic create auth --retention unlimited")
    RecordingProducer(cluster, "auth").append_records(10)
    time.sleep(120)
    if not cluster.is_control:
        cluster.run_command(f"move auth:0 --to-group {3 - get_partition()['group']} --wait")
    cluster.run_command("topic alter auth --retention 90s --yes")
    poll_until(lambda: get_partition()["start_offset"] == 10, 25)
    check_equal(f"start_offset={get_partition()['start_offset']}", "start_offset=10")
