"""A restore of a topic with the policy compact,delete keeps the keys that its source has."""

import os
import time

from cases.slow_compacted_copies import append_records, read_keys
from harness.backups import create_backup, replace_cluster, restore_backup
from harness.promise import check_equal, mark_slow
from harness.support import check_condition, wait_until

LIMIT_BYTES = 32 << 20
VALUE_BYTES = 100_000
UPDATES_PER_ROUND = 270


@mark_slow
def test_keys_below_size_limit(cluster):
    """One key gets 108 MB of updates, which the backups save before the source cleans them.

    The source never has more than 28 MB. A control run has only the last backup.
    """
    cluster.initialize(1, 1)
    cluster.run_command(
        f"topic create auth --cleanup-policy compact,delete --retention-bytes {LIMIT_BYTES}"
        " --setting max.compaction.lag.ms=10000"
    )
    append_records(cluster, ((f"account-{index}", "open") for index in range(100)))
    for round_index in range(4):
        append_records(cluster, [("busy", os.urandom(VALUE_BYTES))] * UPDATES_PER_ROUND)
        # As with --follow, the last saved batch is not cleaned before the next backup.
        append_records(cluster, [(f"round-{round_index}", "done")])
        if not cluster.is_control:
            create_backup(cluster)
        wait_until("the updates are cleaned", lambda: len(read_keys(cluster)) < 115, 120, 1)
    if cluster.is_control:
        create_backup(cluster)
    expected_count = len(set(read_keys(cluster)))
    check_condition(expected_count == 105, f"The source has {expected_count} keys")
    replace_cluster(cluster, 1, 1)
    restore_backup(cluster)
    cluster.run_command("partition resume --all")
    time.sleep(20)
    check_equal(f"key_count={len(set(read_keys(cluster)))}", f"key_count={expected_count}")
