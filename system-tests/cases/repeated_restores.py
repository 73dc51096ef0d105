"""A repeated `restore` reports success only if the topics have the backup's records."""

import time

from harness import wire
from harness.backups import create_backup, get_target, restore_backup
from harness.promise import check_promise


def test_restore_after_recovery(cluster):
    """The survivor of a recovery has missed the restore. In a control run it has not."""
    index = cluster.create_separate_partition()
    saved = wire.append_values(cluster, index, wire.create_values("saved", 100))
    create_backup(cluster)
    cluster.run_command("topic delete auth --yes")
    if not cluster.is_control:
        cluster.kill_nodes([4])
    restore_backup(cluster)
    time.sleep(2)
    cluster.kill_nodes([5, 6])
    if not cluster.is_control:
        cluster.start_nodes([4])
    time.sleep(8)
    cluster.recover_group(2)
    result = cluster.try_command(f"restore {get_target(cluster)}")
    stored = wire.read_values(cluster, index)
    check_promise(
        result.returncode != 0 or stored == saved,
        f"exit_status=1, or {len(saved)} records",
        f"exit_status={result.returncode} record_count={len(stored)} {result.stdout[:60]}",
    )
