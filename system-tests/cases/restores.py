"""A restore from backups must keep everything that the backups have."""

import concurrent.futures
import os
import re
import shutil
import subprocess
import tarfile
import time

from harness import wire
from harness.backups import finish_command, replace_cluster, restore_backup, start_paused_backup
from harness.file_systems import copy_directory
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_promise, mark_ci, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, wait_until

NODE_IDS = [1, 2, 3]
PARTITIONS = range(4)


def append_records(cluster, record_count):
    return RecordingProducer(cluster, "auth", PARTITIONS, 1000).append_records(record_count)


def back_up_with_tar(node, directory_order, get_delayed_name):
    """Extracts tar's output at once, except for 25 s before one entry.

    tar uses directory order, which differs between file systems, so the order is named.
    """
    source = node.data_directory
    names = [name for name in os.listdir(source) if name not in ("reserve", *directory_order)]
    delayed_name = get_delayed_name(node)
    # Otherwise tar stores a new file that reuses the inode of an archived one as a link to that.
    command = ["tar", "--create", "--hard-dereference", f"--directory={source}"]
    command += [*names, *directory_order]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as tar,
        tarfile.open(fileobj=tar.stdout, mode="r|") as archive,
    ):
        for member in archive:
            if member.name == delayed_name:
                time.sleep(25)
            archive.extract(member, node.directory / "backup", filter="fully_trusted")


def back_up_running_nodes(cluster, directory_order, get_delayed_name):
    """Appends before the backups, and except in a control run during them."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", len(PARTITIONS))
    producer = append_records(cluster, 24_000)
    time.sleep(12)  # Lets the checkpoint end.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        backups = [
            executor.submit(back_up_with_tar, node, directory_order, get_delayed_name)
            for node in cluster.nodes.values()
        ]
        time.sleep(4)
        if not cluster.is_control:
            append_records(cluster, 24_000)
        for backup in backups:
            backup.result()
    return producer


def restore_nodes(cluster, node_ids, *erased_names):
    cluster.stop_nodes(node_ids)
    for node in map(cluster.get_node, node_ids):
        copy_directory(node.directory / "backup", node.data_directory)
        node.erase_directories(*erased_names)
    cluster.start_nodes(node_ids)


def check_recovery(cluster, producer, *group_ids):
    for group in ("catalog", *group_ids):
        time.sleep(5)
        cluster.recover_group(group)
    cluster.run_command("partition resume --all")
    check_equal(producer.find_violations(15, allows_gaps=True), [])


@mark_ci
def test_appends_after_restore(cluster):
    """The segments of each backup are newer than its WAL, and the state directories are empty."""
    producer = back_up_running_nodes(cluster, ("wal", "replicas", "segments"), lambda _: "segments")
    restore_nodes(cluster, NODE_IDS, "state")
    check_recovery(cluster, producer, 1)
    cluster.wait_until_healthy(40)
    later_producer = append_records(cluster, 2000)
    check_equal(later_producer.find_violations(15, allows_gaps=True), [])
    for partition in PARTITIONS:
        offsets = [at for index, at in later_producer.positions.values() if index == partition]
        check_equal(max(offsets) - min(offsets) + 1, len(offsets))


@mark_ci
def test_segments_older_than_manifest(cluster):
    def get_last_segment_name(node):
        names = os.listdir(node.data_directory / "segments")
        return "segments/" + [name for name in names if name.endswith(".segment")][-1]

    producer = back_up_running_nodes(
        cluster, ("segments", "replicas", "wal"), get_last_segment_name
    )
    append_records(cluster, 40)
    restore_nodes(cluster, NODE_IDS)
    check_recovery(cluster, producer, 1)


@mark_ci
def test_catalog_older_than_members(cluster):
    """Group 2 moves to nodes 7 to 9 after the backup of the catalog's nodes, and before theirs."""

    def back_up_stopped_nodes(node_ids):
        cluster.stop_nodes(node_ids)
        for node in map(cluster.get_node, node_ids):
            copy_directory(node.data_directory, node.directory / "backup")
        cluster.start_nodes(node_ids)
        cluster.wait_until_healthy()

    old_ids, new_ids = [4, 5, 6], [7, 8, 9]
    cluster.initialize(6, 2)
    cluster.create_topic("auth", len(PARTITIONS))
    producer = append_records(cluster, 2000)
    time.sleep(1)
    back_up_stopped_nodes(NODE_IDS)
    cluster.add_nodes(new_ids)
    for old_id, new_id in zip(old_ids, new_ids):
        cluster.run_command(f"node replace {old_id} --with {new_id} --wait --yes")
    cluster.stop_nodes(old_ids)
    check_condition(cluster.get_group(2)["voters"] == new_ids, f"{cluster.get_status()}")
    back_up_stopped_nodes(new_ids + (NODE_IDS if cluster.is_control else []))
    cluster.create_topic("after-backups")
    append_records(cluster, 40)
    restore_nodes(cluster, NODE_IDS + new_ids)
    check_recovery(cluster, producer, 1, 2)


def check_missing_backup(cluster, uses_new_machines):
    """Two nodes start without their state directories, and the third with empty directories."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", len(PARTITIONS))
    append_records(cluster, 2000)
    cluster.stop_nodes(NODE_IDS)
    for node in cluster.nodes.values():
        node.erase_directories("state")
        if uses_new_machines:
            copy_directory(node.data_directory, node.directory / "backup")
            copy_directory(node.directory / "backup", node.data_directory)
            node.change_boot_id()
    if not cluster.is_control:
        cluster.nodes[3].erase_directories("data")
    cluster.start_nodes(NODE_IDS)
    if not poll_until(cluster.is_healthy, 30):
        result = cluster.try_command("group recover catalog --accept-data-loss", timeout_seconds=90)
        check_promise(
            result.returncode == 0,
            "the groups continue, or the recovery of the catalog succeeds",
            f"exit_status={result.returncode} {cluster.call_admin('/v1/recovery')}",
        )


@mark_ci
def test_missing_backup(cluster):
    """The markers in /dev/shm show that both data directories are current."""
    check_missing_backup(cluster, uses_new_machines=False)


@mark_slow
def test_missing_backup_on_new_machines(cluster):
    """Both data directories are copies without a marker, so the catalog needs a recovery."""
    check_missing_backup(cluster, uses_new_machines=True)


def restore_one_group(cluster, inject_fault=lambda: None):
    """Group 2 returns to the term of its backups. A control run also restarts the other nodes."""
    member_ids, partition = [4, 5, 6], cluster.create_separate_partition()
    producer = RecordingProducer(cluster, "auth", [partition]).append_records(100)
    cluster.stop_nodes(member_ids)
    for node in map(cluster.get_node, member_ids):
        copy_directory(node.data_directory, node.directory / "backup")
    cluster.add_nodes(member_ids)
    for _ in range(4):  # Each restart of the leader raises the term.
        leader_ids = [cluster.get_leader(2).node_id]
        cluster.stop_nodes(leader_ids)
        cluster.add_nodes(leader_ids)
    restarted_ids = NODE_IDS if cluster.is_control else []
    cluster.kill_nodes(member_ids + restarted_ids)
    if not cluster.is_control:
        inject_fault()
    restore_nodes(cluster, member_ids, "state")
    cluster.start_nodes(restarted_ids)
    return producer, RecordingProducer(cluster, "auth", [partition])


def check_group_serves(cluster, producer, later_producer):
    is_appended = later_producer.try_appends(100, 15) >= 100
    violations = producer.find_violations(10, True) + later_producer.find_violations(10, True)
    # A recovered group is healthy only when it has regained its voters.
    is_healthy = bool(poll_until(cluster.is_healthy, 30))
    check_equal(
        {"is_healthy": is_healthy, "is_appended": is_appended, "violations": violations},
        {"is_healthy": True, "is_appended": True, "violations": []},
    )


@mark_slow
def test_group_beside_running_catalog(cluster):
    """The group serves, or acknowledges nothing until the recovery that `status` names."""
    producer, later_producer = restore_one_group(cluster)
    if not poll_until(cluster.is_healthy, 30) and not cluster.is_control:
        acknowledged_count = later_producer.try_appends(100, 15)
        names_recovery = "group recover 2" in cluster.try_command("status --problems").stdout
        check_equal((acknowledged_count, names_recovery), (0, True))
        cluster.run_command("group recover 2 --accept-data-loss")
        cluster.run_command("partition resume --all")
    check_group_serves(cluster, producer, later_producer)


@mark_slow
def test_recovery_beside_running_catalog(cluster):
    producer, later_producer = restore_one_group(cluster)
    if not poll_until(cluster.is_healthy, 30):
        later_producer.try_appends(100, 15)
        cluster.try_command("group recover 2 --accept-data-loss")
        cluster.try_command("partition resume --all")
    check_group_serves(cluster, producer, later_producer)


@mark_slow
def test_backup_of_hard_links(cluster):
    """The backup is a hard link to a closed segment, or in a control run a copy of it."""

    def is_segment_deleted():
        wire.append_values(cluster, 0, wire.create_values("other", 9, 100_000), topic="other")
        return not segment_path.exists()

    cluster.initialize(3, 1)
    cluster.run_command("topic create auth other")
    RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(900)
    time.sleep(3)
    cluster.stop_nodes([1])
    segment_path = max(cluster.nodes[1].list_segment_files(), key=os.path.getsize)
    backup_path = cluster.nodes[1].directory / "backup.segment"
    (shutil.copy if cluster.is_control else os.link)(segment_path, backup_path)
    size_bytes = os.path.getsize(backup_path)
    cluster.start_nodes([1])
    cluster.run_command("topic delete auth --yes")
    wait_until("the segment file is deleted", is_segment_deleted, 90)
    check_equal(f"size_bytes={os.path.getsize(backup_path)}", f"{size_bytes=}")


def back_up_idle_nodes(cluster, node_ids):
    for node in map(cluster.get_node, node_ids):
        back_up_with_tar(node, ("wal", "replicas", "segments"), lambda _: None)


def move_partitions(cluster, awaits_checkpoint):
    names = " ".join(f"auth:{index}" for index in PARTITIONS)
    cluster.run_command(f"move {names} --to-group 2 --wait")
    append_records(cluster, 400)
    time.sleep(2)
    if awaits_checkpoint:
        sources = [cluster.nodes[node_id] for node_id in NODE_IDS]
        cluster.stop_nodes(NODE_IDS)
        cluster.add_nodes(NODE_IDS)
        wait_until(
            "the source has deleted the history",
            lambda: not any(node.list_segment_files() for node in sources),
            180,
        )


def restore_backups_around_move(cluster, awaits_checkpoint):
    """Partitions move to group 2 after the backups of its nodes, and before those of group 1.

    A control run takes all backups after the move.
    """
    destination_ids = [4, 5, 6]
    cluster.initialize(6, 2)
    cluster.create_topic("auth", len(PARTITIONS))
    producer = append_records(cluster, 2000)
    time.sleep(1)
    back_up_idle_nodes(cluster, [] if cluster.is_control else destination_ids)
    move_partitions(cluster, awaits_checkpoint)
    back_up_idle_nodes(cluster, NODE_IDS + (destination_ids if cluster.is_control else []))
    cluster.create_topic("after-backups", len(PARTITIONS))
    RecordingProducer(cluster, "after-backups", PARTITIONS).append_records(400)
    append_records(cluster, 400)
    restore_nodes(cluster, NODE_IDS + destination_ids)
    return producer


@mark_slow
def test_destination_backup_before_move(cluster):
    """The WAL of the source's backups has the history and its release."""
    check_recovery(cluster, restore_backups_around_move(cluster, awaits_checkpoint=False), 1, 2)


@mark_slow
def test_history_in_no_backup(cluster):
    """Partitions move during a backup, and their source deletes its copies of the history."""
    cluster.initialize(6, 2)
    cluster.create_topic("auth", len(PARTITIONS))
    producer = append_records(cluster, 50_000)
    process = start_paused_backup(cluster)
    move_partitions(cluster, awaits_checkpoint=True)
    finish_command(process)
    replace_cluster(cluster, 6, 2)
    restore_backup(cluster)
    check_equal(producer.find_violations(15), [])


@mark_slow
@mark_expected_failure
def test_history_in_no_directory_copy(cluster):
    check_recovery(cluster, restore_backups_around_move(cluster, awaits_checkpoint=True), 1, 2)


@mark_slow
def test_names_of_lost_offsets(cluster):
    restore_backups_around_move(cluster, awaits_checkpoint=True)
    for group in ("catalog", 1):
        time.sleep(5)
        cluster.recover_group(group)
    time.sleep(5)
    outputs = [
        cluster.run_command(f"group recover 2 {option}")
        for option in ("--dry-run", "--accept-data-loss")
    ]
    saved_offsets = set(range(2000 // len(PARTITIONS)))
    expected = [
        f"auth:{index} offsets {min(lost_offsets)} to {max(lost_offsets)}"
        for index in PARTITIONS
        if (lost_offsets := saved_offsets - wire.read_values(cluster, index).keys())
    ]
    check_condition(expected or cluster.is_control, "No history is lost")
    named = [re.findall(r"auth:\d+ offsets \d+ to \d+", output) for output in outputs]
    check_equal(named, [expected, expected])


@mark_ci
def test_offsets_after_restore_on_new_machines(cluster):
    """An append follows the backups. A control run keeps the state directories."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.stop_nodes(NODE_IDS)
    for node in cluster.nodes.values():
        copy_directory(node.data_directory, node.directory / "backup")
    cluster.start_nodes(NODE_IDS)
    lost = wire.append_values(cluster, 0, [b"lost"], 60)
    check_condition(lost, "The append was not acknowledged")
    restore_nodes(cluster, NODE_IDS, *([] if cluster.is_control else ["state"]))
    later = wire.append_values(cluster, 0, [b"later"], 30)
    check_equal(f"reused_offsets={sorted(lost.keys() & later.keys())}", "reused_offsets=[]")


def check_restore_beside_later_node(cluster, later_command):
    """A restore undoes the command. Node 4 has no backup, and only a control run empties it."""
    cluster.initialize(3, 2)
    cluster.create_topic("auth", 2)
    partition = cluster.find_partition("auth", 2)
    acknowledged = wire.append_values(cluster, partition, wire.create_values("payment", 500, 1000))
    check_condition(acknowledged, "The append was not acknowledged")
    time.sleep(2)
    back_up_idle_nodes(cluster, NODE_IDS)
    cluster.add_nodes([4])
    cluster.run_command(later_command)
    time.sleep(2)
    cluster.stop_nodes([4])
    if cluster.is_control:
        cluster.nodes[4].erase_directories("data", "state")
    restore_nodes(cluster, NODE_IDS)
    cluster.start_nodes([4])
    time.sleep(5)
    cluster.recover_group("catalog")
    time.sleep(5)
    for group in cluster.get_status()["groups"]:
        cluster.recover_group(group["id"])
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition, 10))
    check_equal(f"{lost_count=}", "lost_count=0")


@mark_ci
def test_restore_beside_later_node(cluster):
    check_restore_beside_later_node(cluster, "topic delete auth --yes")


@mark_ci
def test_shrink_known_to_later_node(cluster):
    check_restore_beside_later_node(cluster, "resize --groups 1 --wait --yes")


@mark_slow
def test_shrink_with_retirement(cluster):
    """Group 2 is restored on retired nodes. Only a control run empties node 7, which knows that."""
    cluster.initialize(6, 2)
    cluster.create_topic("auth", 2)
    partition = cluster.find_partition("auth", 2)
    acknowledged = wire.append_values(cluster, partition, wire.create_values("payment", 200, 1000))
    check_condition(acknowledged, "The append was not acknowledged")
    time.sleep(2)
    node_ids = list(cluster.nodes)
    back_up_idle_nodes(cluster, node_ids)
    cluster.add_nodes([7])
    cluster.run_command("resize --groups 1 --retire-nodes 4 5 6 --wait --yes")
    time.sleep(2)
    cluster.stop_nodes([7])
    if cluster.is_control:
        cluster.nodes[7].erase_directories("data", "state")
    restore_nodes(cluster, node_ids)
    cluster.start_nodes([7])
    time.sleep(8)
    cluster.recover_group("catalog")
    time.sleep(8)
    for group in cluster.get_status()["groups"]:
        cluster.recover_group(group["id"])

    def list_retired_voters():
        states = cluster.get_node_states()
        voters = cluster.get_group(2)["voters"]
        return [voter for voter in voters if states[voter] in ("retiring", "retired")]

    poll_until(lambda: not list_retired_voters() and cluster.is_healthy(), 60)
    check_equal(f"retired_voters={list_retired_voters()}", "retired_voters=[]")
    states = cluster.get_node_states()
    cluster.kill_nodes([node_id for node_id in node_ids if states[node_id] == "retired"])
    lost_count = wire.count_lost_values(acknowledged, wire.read_values(cluster, partition, 10))
    check_equal(f"{lost_count=}", "lost_count=0")
