"""Faults in a cluster that release 0.3 has created, before `upgrade finish`."""

import time

from cases import reboots, recoveries, restores
from harness import network, releases, wire
from harness.file_systems import copy_directory
from harness.promise import check_equal, check_promise, mark_expected_failure, mark_slow
from harness.support import LAUNCHER, check_condition, poll_until, wait_until


def finish_upgrade(cluster):
    absent_ids = sorted(cluster.nodes.keys() - cluster.list_running_ids())
    flags = f"--without-nodes {' '.join(map(str, absent_ids))}" if absent_ids else ""
    result = cluster.try_command(f"upgrade finish --yes {flags}")
    check_promise(result.returncode == 0, "the upgrade finishes", result.stderr)


def finish_upgrade_on_refusal(cluster):
    """If a recovery's error names `upgrade finish`, runs that once, and repeats the recovery."""
    try_command = cluster.try_command

    def try_command_with_remedy(command_line, *arguments, **options):
        result = try_command(command_line, *arguments, **options)
        if not command_line.startswith("group recover") or "upgrade finish" not in result.stderr:
            return result
        cluster.try_command = try_command
        finish_upgrade(cluster)
        return try_command(command_line, *arguments, **options)

    cluster.try_command = try_command_with_remedy


def run_with_pending_upgrade(cluster, test_function):
    """All nodes are upgraded after `init`. Only a control run finishes the upgrade at once."""
    initialize = cluster.initialize
    finishes_upgrade, cluster.is_control = cluster.is_control, False

    def initialize_and_upgrade(node_count, group_count):
        node_ids = range(1, node_count + 1)
        releases.select_previous_release(cluster, node_ids)
        initialize(node_count, group_count)
        releases.upgrade_nodes(cluster, node_ids)
        releases.check_format_version(cluster, 3)
        if finishes_upgrade:
            cluster.run_command("upgrade finish --yes")

    cluster.initialize = initialize_and_upgrade
    finish_upgrade_on_refusal(cluster)
    test_function(cluster)


@mark_slow
def test_finish_at_node_of_previous_release(cluster):
    """Node 1 still runs 0.3. Only a control run asks an upgraded node."""
    releases.select_previous_release(cluster, [1, 2, 3])
    cluster.initialize(3, 1)
    releases.upgrade_nodes(cluster, [2, 3])
    result = cluster.try_command("upgrade finish --yes", node_ids=[2 if cluster.is_control else 1])
    check_equal(f"exit_status={result.returncode}", "exit_status=1")


@mark_slow
def test_new_requests_at_node_of_previous_release(cluster):
    """Each error names the cause, the unknown part of the request, and the remedy."""
    releases.select_previous_release(cluster, [1, 2, 3])
    cluster.initialize(3, 1)
    releases.upgrade_nodes(cluster, [2, 3])
    for command_line, unknown_name in (
        ("group recover 1 --dry-run", "lost_nodes"),
        ("topic create compacted --cleanup-policy compact", "settings"),
        ("resize --replication-factor 5 --dry-run", "set_replication_factor"),
        ("config set auto_confirm_reboots true", "auto_confirm_reboots"),
        ("node confirm-disk 1 --yes", "POST /v1/nodes/confirm-disk"),
    ):
        result = cluster.try_command(command_line, node_ids=[1])
        expected_parts = ("runs an earlier release", f"'{unknown_name}'", "upgrade finish")
        check_promise(
            result.returncode == 1 and all(part in result.stderr for part in expected_parts),
            f"the error of {command_line} has {expected_parts}",
            result.stderr,
        )


@mark_slow
def test_restore_beside_later_node(cluster):
    run_with_pending_upgrade(cluster, restores.test_restore_beside_later_node)


@mark_slow
def test_shrink_known_to_later_node(cluster):
    run_with_pending_upgrade(cluster, restores.test_shrink_known_to_later_node)


@mark_slow
def test_dry_run_before_catalog_election(cluster):
    run_with_pending_upgrade(cluster, recoveries.test_dry_run_before_catalog_election)


def initialize_previous_release(cluster, node_count):
    releases.select_previous_release(cluster, range(1, node_count + 1))
    partition, acknowledged = reboots.initialize_cluster(cluster, node_count)
    releases.check_format_version(cluster, 3)
    time.sleep(2)
    return partition, acknowledged


def check_partition(cluster, partition, acknowledged):
    cluster.run_command("partition resume --all")
    acknowledged |= reboots.check_append(cluster, partition, "the recovery")
    reboots.check_no_loss(cluster, partition, acknowledged)


def recover_groups(cluster, *groups):
    time.sleep(5)
    finish_upgrade(cluster)
    for group in groups:
        time.sleep(5)
        cluster.recover_group(group)
    check_equal(f"format_version={cluster.get_status()['format_version']}", "format_version=5")


@mark_slow
def test_lost_catalog_majority(cluster):
    """The majority is lost before any node is upgraded."""
    partition, acknowledged = initialize_previous_release(cluster, 3)
    cluster.kill_nodes([2, 3])
    releases.restart_with_current_release(cluster, [1])
    recover_groups(cluster, "catalog", 1)
    check_partition(cluster, partition, acknowledged)


@mark_slow
def test_lost_group_majority(cluster):
    """The survivor still runs 0.3 when the majority is lost."""
    partition, acknowledged = initialize_previous_release(cluster, 6)
    releases.upgrade_nodes(cluster, [1, 2, 3])
    cluster.kill_nodes([5, 6])
    releases.restart_with_current_release(cluster, [4])
    recover_groups(cluster, 2)
    check_partition(cluster, partition, acknowledged)


def check_return_of_lost_majority(cluster, node_count, *groups):
    """The lost nodes return after the recovery, with 0.3 except in a control run."""
    partition, acknowledged = initialize_previous_release(cluster, node_count)
    lost_ids = [node_count - 1, node_count]
    cluster.kill_nodes(lost_ids)
    releases.restart_with_current_release(cluster, cluster.list_running_ids())
    recover_groups(cluster, *groups)
    check_partition(cluster, partition, acknowledged)
    if cluster.is_control:
        releases.restart_with_current_release(cluster, lost_ids)
    else:
        cluster.start_nodes(lost_ids)
    check_appends_at_lost_nodes(cluster, partition, acknowledged, lost_ids)


def check_appends_at_lost_nodes(cluster, partition, acknowledged, lost_ids):
    time.sleep(15)
    later = wire.append_values(cluster, partition, [b"later"], 10, node_ids=lost_ids)
    cluster.kill_nodes(lost_ids)
    stored = wire.read_values(cluster, partition)
    lost_count = sum(wire.count_lost_values(values, stored) for values in (acknowledged, later))
    check_equal(f"{lost_count=}", "lost_count=0")


@mark_slow
def test_return_of_group_majority(cluster):
    check_return_of_lost_majority(cluster, 6, 2)


@mark_slow
def test_return_of_catalog_majority(cluster):
    check_return_of_lost_majority(cluster, 3, "catalog", 1)


def check_return_with_release_0_2(cluster, node_count, *groups, isolation_seconds=0):
    """The lost nodes return after the recovery, with 0.2 except in a control run."""
    releases.select_previous_release(cluster, range(1, node_count + 1), format_version=2)
    partition, acknowledged = reboots.initialize_cluster(cluster, node_count)
    time.sleep(2)
    lost_ids = [node_count - 1, node_count]
    cluster.kill_nodes(lost_ids)
    cluster.nodes[1].flags["upgrade-without-nodes"] = ",".join(map(str, lost_ids))
    releases.restart_with_current_release(cluster, cluster.list_running_ids())
    recover_groups(cluster, *groups)
    check_partition(cluster, partition, acknowledged)
    if cluster.is_control:
        releases.restart_with_current_release(cluster, lost_ids)
    else:
        if isolation_seconds:
            cluster.cut_links(lost_ids)
        cluster.start_nodes(lost_ids)
        time.sleep(isolation_seconds)
        network.set_rules([])
    check_appends_at_lost_nodes(cluster, partition, acknowledged, lost_ids)


@mark_slow
def test_return_of_group_majority_with_release_0_2(cluster):
    check_return_with_release_0_2(cluster, 6, 2)


@mark_slow
@mark_expected_failure
def test_return_of_catalog_majority_with_release_0_2(cluster):
    """The lost nodes elect a catalog before a report of theirs reaches the recovered one."""
    check_return_with_release_0_2(cluster, 3, "catalog", 1, isolation_seconds=5)


@mark_slow
def test_backups_of_previous_release(cluster):
    """All nodes are restored after the upgrade, which only a control run leaves unfinished."""
    partition, acknowledged = initialize_previous_release(cluster, 3)
    restores.back_up_idle_nodes(cluster, restores.NODE_IDS)
    releases.upgrade_nodes(cluster, restores.NODE_IDS)
    if not cluster.is_control:
        cluster.run_command("upgrade finish --yes")
    reboots.check_append(cluster, partition, "the backups")
    restores.restore_nodes(cluster, restores.NODE_IDS)
    recover_groups(cluster, "catalog", 1)
    check_partition(cluster, partition, acknowledged)


@mark_slow
def test_copies_of_previous_release_before_finish(cluster):
    """Release 0.4 starts on copies of 0.3 that lack an append. A control run finishes at once."""
    partition, acknowledged = initialize_previous_release(cluster, 3)
    restores.back_up_idle_nodes(cluster, restores.NODE_IDS)
    lost = reboots.check_append(cluster, partition, "the backups")
    cluster.stop_nodes(restores.NODE_IDS)
    for node in cluster.nodes.values():
        node.launcher_command = [LAUNCHER]
        node.change_boot_id()
    restores.restore_nodes(cluster, restores.NODE_IDS, "state")
    check_equal(wire.append_values(cluster, partition, [b"stopped"], 8), {})
    if cluster.is_control:
        finish_upgrade(cluster)
    finish_upgrade_on_refusal(cluster)
    for group in ("catalog", 1):
        time.sleep(5)
        cluster.recover_group(group)
    check_partition(cluster, partition, acknowledged)
    check_equal(f"reused_offsets={sorted(lost.keys() & acknowledged.keys())}", "reused_offsets=[]")


@mark_slow
def test_recovery_begun_by_previous_release(cluster):
    """The reconciliation waits for group 3 until all nodes are upgraded, and then for format 4."""

    def get_running_flag():
        return cluster.call_admin("/v1/recovery").get("running")

    def list_recovery_commands():
        problems = cluster.list_problems()
        return [entry["next_command"] for entry in problems if entry["kind"] == "recovery_pending"]

    releases.select_previous_release(cluster, range(1, 10))
    cluster.initialize(9, 3)
    cluster.create_topic("auth", 3)
    partition = cluster.find_partition("auth", 2)
    acknowledged = reboots.check_append(cluster, partition, "the creation")
    time.sleep(2)
    lost_ids, stopped_ids = cluster.get_group(2)["voters"][1:], cluster.get_group(3)["voters"]
    cluster.kill_nodes(lost_ids + stopped_ids)
    time.sleep(5)
    releases.run_previous_command(cluster, "group recover 2 --accept-data-loss")
    wait_until("the recovery runs", get_running_flag, 10)
    releases.restart_with_current_release(cluster, cluster.list_running_ids() + stopped_ids)
    is_named = poll_until(lambda: "flotilla upgrade finish" in list_recovery_commands(), 30)
    check_promise(is_named, "the recovery's problem names the upgrade", cluster.list_problems())
    finish_upgrade(cluster)
    has_ended = poll_until(lambda: get_running_flag() is False, 60)
    check_promise(has_ended, "the recovery ends", cluster.list_problems())
    check_partition(cluster, partition, acknowledged)


@mark_slow
def test_reboot_with_dead_voter(cluster):
    """Node 2 sees node 3 fail before node 1 reboots. Only a control run has upgraded node 2."""
    partition, acknowledged = initialize_previous_release(cluster, 3)
    releases.upgrade_nodes(cluster, [1, 2] if cluster.is_control else [1])
    cluster.kill_nodes([3])
    time.sleep(6)
    cluster.stop_nodes([1])
    cluster.nodes[1].change_boot_id()
    cluster.start_nodes([1])
    cluster.confirm_disk(1)
    acknowledged |= reboots.check_append(cluster, partition, "the confirmation")
    reboots.check_no_loss(cluster, partition, acknowledged)


@mark_slow
def test_restore_at_upgrade(cluster):
    """Node 2 is restored whole before its first start with 0.4, or in a control run after it."""
    releases.select_previous_release(cluster, [1, 2, 3])
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    releases.upgrade_nodes(cluster, [1, 3])
    acknowledged = wire.append_values(cluster, 0, wire.create_values("before-backup", 10))
    restored = cluster.nodes[2]
    backup_directory = restored.directory.with_name("backup")
    cluster.stop_nodes([2])
    copy_directory(restored.directory, backup_directory)
    if cluster.is_control:
        releases.upgrade_nodes(cluster, [2])
    else:
        cluster.add_nodes([2])
    cluster.kill_nodes([3])
    acknowledged |= wire.append_values(cluster, 0, wire.create_values("after-backup", 100))
    check_condition(len(acknowledged) == 110, f"acknowledged_count={len(acknowledged)}")
    time.sleep(2)
    cluster.kill_nodes([1, 2])
    copy_directory(backup_directory, restored.directory)
    releases.restart_with_current_release(cluster, [2, 3])
    wire.append_values(cluster, 0, wire.create_values("after-restore", 20), 8)
    cluster.start_nodes([1])
    time.sleep(3)
    poll_until(cluster.is_healthy, 20)
    cluster.try_command("status --problems")
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, 0))
    check_equal(f"{lost_count=}", "lost_count=0")


@mark_slow
def test_upgrade_with_dead_voter(cluster):
    """Node 1 is upgraded without a reboot while node 3 is dead, except in a control run."""
    releases.select_previous_release(cluster, [1, 2, 3])
    partition, _ = reboots.initialize_cluster(cluster, 3)
    if not cluster.is_control:
        cluster.kill_nodes([3])
    time.sleep(6)
    releases.restart_with_current_release(cluster, [1])
    reboots.check_append(cluster, partition, "the upgrade")


@mark_slow
def test_node_that_missed_upgrade(cluster):
    """Node 4 returns with 0.3 after the upgrade. It is reported, and gets no replica."""

    def is_reported():
        return "Node 4 runs a release" in cluster.try_command("status --problems").stdout

    releases.select_previous_release(cluster, range(1, 6))
    cluster.initialize(3, 1)
    cluster.add_nodes([4, 5])
    releases.upgrade_nodes(cluster, [1, 2, 3, 5])
    cluster.kill_nodes([4])
    finish_upgrade(cluster)
    cluster.start_nodes([4])
    check_promise(poll_until(is_reported, 30), "node 4 is reported", cluster.list_problems())
    cluster.run_command("node retire 3 --wait --yes", node_ids=[1])
    check_equal(sorted(cluster.get_group(1)["voters"]), [1, 2, 5])
    releases.upgrade_nodes(cluster, [4])
    is_cleared = poll_until(lambda: not is_reported(), 10)
    check_promise(is_cleared, "the problem ends", cluster.list_problems())
