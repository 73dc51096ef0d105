"""After a restore of the catalog, each partition has one owner, and the reconciliation ends."""

import shutil
import time

from cases import rollbacks
from cases.restores import restore_nodes
from harness import wire
from harness.file_systems import copy_directory
from harness.librdkafka import RecordingProducer, read_partitions
from harness.promise import check_equal, mark_expected_failure, mark_slow
from harness.support import check_condition, log_event, poll_until, wait_until

CATALOG_IDS = [1, 2, 3]
GAP_ALIGNMENT = 10**12


@mark_slow
@mark_expected_failure
def test_lost_deletion_of_group(cluster):
    """The catalog loses a shrink whose retired nodes are off. They run in a control run."""
    cluster.initialize(9, 3)
    cluster.create_topic("auth", 3)
    partition = cluster.find_partition("auth", 3)
    acknowledged = wire.append_values(cluster, partition, [b"first"])
    rollbacks.back_up_catalog_nodes(cluster)
    cluster.run_command(f"move auth:{partition} --to-group 2 --wait")
    cluster.run_command("resize --groups 2 --retire-nodes 7 8 9 --wait")
    acknowledged |= wire.append_values(cluster, partition, [b"second"])
    time.sleep(3)
    cluster.run_command("topic describe auth")
    if not cluster.is_control:
        cluster.stop_nodes([7, 8, 9])
    restore_nodes(cluster, CATALOG_IDS, "state")
    time.sleep(5)
    cluster.recover_group("catalog")
    time.sleep(20)
    cluster.try_command("status --problems")
    cluster.try_command("topic describe auth")
    create_status = cluster.try_command("topic create later --partitions 1", "", 15).returncode
    append_counts = [
        RecordingProducer(cluster, "auth", [partition], node_ids=[node_id]).try_appends(1, 5)
        for node_id in (1, 4)
    ]
    if create_status:
        cluster.try_command("group recover 3 --dry-run")
        cluster.try_command("group recover 3 --accept-data-loss", "", 40)
        cluster.try_command("status --problems")
        cluster.try_command("topic describe auth")
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    check_equal(
        f"{create_status=} {append_counts=} {lost_count=}",
        "create_status=0 append_counts=[1, 1] lost_count=0",
    )


def restore_manifest_before_snapshot(cluster):
    """All nodes are restored. Node 3 has installed a snapshot between its manifests and its WAL."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4)
    producer = RecordingProducer(cluster, "auth", range(4), 10_000).append_records(100)
    node = cluster.nodes[3]
    cluster.kill_nodes([3])
    copy_directory(node.data_directory / "replicas", node.directory / "replicas")
    producer.append_records(8000)
    cluster.add_nodes([3])
    check_condition(
        poll_until(lambda: node.find_log_lines("Installed a snapshot"), 30), "No snapshot"
    )
    producer.append_records(20)
    cluster.kill_nodes(CATALOG_IDS)
    for member in cluster.nodes.values():
        copy_directory(member.data_directory, member.directory / "backup")
    if not cluster.is_control:
        shutil.rmtree(node.directory / "backup/replicas")
        copy_directory(node.directory / "replicas", node.directory / "backup/replicas")
    restore_nodes(cluster, CATALOG_IDS, "state")
    log_event(str(node.find_log_lines("lost synced writes")))
    return producer


@mark_slow
def test_confirmation_with_manifest_before_snapshot(cluster):
    """The copies of nodes 1 and 2 are current, so each record keeps its offset."""
    producer = restore_manifest_before_snapshot(cluster)
    time.sleep(5)
    cluster.run_command("node confirm-disk 1 2 --yes")
    cluster.wait_until_healthy()
    cluster.kill_nodes([1])
    check_equal((producer.find_violations(15), cluster.list_exited_ids()), ([], []))


@mark_slow
def test_recovery_with_manifest_before_snapshot(cluster):
    """The last 20 records can follow the survivor's known commit, and then move above the gap."""
    producer = restore_manifest_before_snapshot(cluster)
    check_equal(bool(poll_until(cluster.is_healthy, 20)), False)
    for group in ("catalog", 1):
        cluster.recover_group(group)
        time.sleep(3)
    cluster.run_command("partition resume --all")
    wait_until("group 1 has three voters", lambda: len(cluster.get_group(1)["voters"]) == 3, 90)
    cluster.wait_until_healthy()
    cluster.kill_nodes([1])
    for number in sorted(producer.positions)[-20:]:
        producer.positions[number] = producer.positions[number][0], None
    violations = producer.find_violations(15, allows_gaps=True)
    check_equal((violations, cluster.list_exited_ids()), ([], []))
    offsets = {
        (message.partition(), message.offset())
        for message in read_partitions(cluster, "auth", range(4), 15)
        if not message.error()
    }
    unaligned_gap_ends = [
        (partition, offset)
        for partition, offset in offsets
        if offset % GAP_ALIGNMENT and (partition, offset - 1) not in offsets
    ]
    check_equal((len(offsets), unaligned_gap_ends), (len(producer.positions), []))


def move_in_restored_groups(cluster, destination_ids, loses_resize=False):
    """All nodes but those of group 2 lose a move to it, and try to move it while it is down.

    Returns the partition and the appends of group 2. A control run has no further move.
    With loses_resize, group 3 is the intact one, and the others also lose its creation.
    """
    intact_group_id, intact_ids = (3, [7, 8, 9]) if loses_resize else (2, [4, 5, 6])
    restored_ids = [node_id for node_id in range(1, 10) if node_id not in intact_ids]
    group_count = 2 if loses_resize else 3
    cluster.initialize(9, group_count)
    cluster.create_topic("auth", group_count)
    partition = cluster.find_partition("auth", 1)
    acknowledged = wire.append_values(cluster, partition, [b"first"])
    cluster.stop_nodes(restored_ids)
    for node in map(cluster.get_node, restored_ids):
        copy_directory(node.data_directory, node.directory / "backup")
    cluster.add_nodes(restored_ids)
    if loses_resize:
        cluster.run_command("resize --groups 3 --wait")
    check_condition(
        sorted(cluster.get_group(intact_group_id)["voters"]) == intact_ids, "Unexpected voters"
    )
    cluster.run_command(f"move auth:{partition} --to-group {intact_group_id} --wait")
    acknowledged |= wire.append_values(cluster, partition, wire.create_values("intact", 50))
    cluster.stop_nodes(intact_ids)
    restore_nodes(cluster, restored_ids, "state")
    time.sleep(8)
    for group_id in [] if cluster.is_control else destination_ids:
        exit_status = cluster.try_command(
            f"move auth:{partition} --to-group {group_id} --wait", timeout_seconds=20
        ).returncode
        check_equal(f"has_moved={exit_status == 0}", "has_moved=False")
    cluster.start_nodes(intact_ids)
    rollbacks.recover_stopped_groups(cluster)
    cluster.try_command("status --problems")
    return partition, acknowledged


@mark_slow
def test_intact_owner_with_lower_epoch(cluster):
    partition, acknowledged = move_in_restored_groups(cluster, [3, 1])
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition))
    check_equal(f"{lost_count=}", "lost_count=0")


@mark_slow
def test_owners_with_equal_epochs(cluster):
    partition, acknowledged = move_in_restored_groups(cluster, [3])
    cluster.try_command("topic describe auth")
    appends = [acknowledged] + [
        wire.append_values(cluster, partition, [f"later-{node_ids}".encode()], 3, node_ids)
        for node_ids in ([4, 5, 6], [7, 8, 9], CATALOG_IDS)
    ]
    stored = wire.read_values(cluster, partition)
    lost_count = sum(wire.count_lost_values(values, stored) for values in appends)
    check_equal(f"{lost_count=}", "lost_count=0")


def recover_after_lost_resize(cluster, destination_ids):
    """Returns the acknowledged values that the partition lacks."""
    partition, acknowledged = move_in_restored_groups(cluster, destination_ids, loses_resize=True)
    stored = wire.read_values(cluster, partition)
    check_condition(stored, "The partition is unreadable")
    return [value for offset, value in acknowledged.items() if stored.get(offset) != value]


@mark_slow
def test_equal_epochs_after_lost_resize(cluster):
    check_equal(recover_after_lost_resize(cluster, [2]), [])


@mark_slow
def test_lower_epoch_after_lost_resize(cluster):
    check_equal(f"lost_count={len(recover_after_lost_resize(cluster, [2, 1]))}", "lost_count=0")
