"""A repeated `restore` reports success only if the topics have the backup's records."""

import time

from cases.mirrors import create_standby
from harness import wire
from harness.backups import create_backup, get_target, restore_backup, start_paused_command
from harness.promise import check_equal, check_promise
from harness.support import log_event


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


def test_interrupted_restore_of_topic_that_later_backup_lacks(cluster):
    """The source deletes the topic before its next backup, except in a control run."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    cluster.append_megabytes("auth:0", 40)
    create_backup(cluster)
    standby = create_standby(cluster, 1)
    command_line = f"restore {get_target(cluster)}"
    start_paused_command(standby, command_line, lambda: standby.count_problems("read_only")).kill()
    log_event(f"STEP {standby.list_problems()}")
    if not cluster.is_control:
        cluster.run_command("topic delete auth --yes")
    create_backup(cluster)
    result = standby.try_command(command_line)
    standby.try_command("partition resume --all")
    log_event(f"STEP {result.stderr=} {standby.list_problems()}")
    check_equal((result.returncode, wire.list_topics(standby.nodes[11])), (0, ["auth"]))
