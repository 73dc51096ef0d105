"""The segments and the memory of deleted partitions are released."""

import json
import os
import shutil
import time

from harness.file_systems import LoopFileSystem, copy_directory
from harness.librdkafka import RecordingProducer
from harness.network import run_command, set_last_process_id
from harness.promise import check_promise, mark_expected_failure, mark_slow
from harness.support import check_condition, poll_until, wait_until

DISK_MB = 640
# Of 100 KB each. DISK_MB has room for one such partition beside the reserve, and not for two.
RECORD_COUNT = 2700


def back_up_deleted_topic(cluster, node):
    """Leaves node stopped, with a backup that has the segments of a deleted topic."""
    cluster.run_command("topic create former auth")
    cluster.run_command("move former auth --to-group 1 --wait")
    RecordingProducer(cluster, "former", record_bytes=100_000).append_records(RECORD_COUNT)
    cluster.wait_until_healthy(120)
    cluster.stop_nodes([node.node_id])
    copy_directory(node.data_directory, node.directory / "backup")
    (node.directory / "backup" / "reserve").unlink()
    cluster.add_nodes([node.node_id])
    cluster.run_command("topic delete former --yes")
    time.sleep(5)
    cluster.stop_nodes([node.node_id])


def check_catch_up(cluster, node, stopped_ids=()):
    """Appends to auth, stops the nodes of stopped_ids, and starts node from its backup."""

    def has_caught_up():
        metadata = run_command("kcat", "-b", cluster.get_bootstrap(), "-L", "-J", "-t", "auth")
        partition = json.loads(metadata)["topics"][0]["partitions"][0]
        return {"id": node.node_id} in partition["isrs"]

    RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(RECORD_COUNT)
    cluster.stop_nodes(stopped_ids)
    copy_directory(node.directory / "backup", node.data_directory)
    cluster.start_nodes([node.node_id])
    time.sleep(15)
    is_caught_up = poll_until(has_caught_up, 60, 1)
    free_mb = shutil.disk_usage(node.data_directory).free >> 20
    actual = f"{free_mb=} problems={cluster.list_problems()}"
    check_condition(is_caught_up or free_mb < RECORD_COUNT // 10, f"The disk has room: {actual}")
    check_promise(is_caught_up, f"node {node.node_id} catches up within 75 s", actual)


@mark_slow
@mark_expected_failure
def test_backup_before_recovery(cluster):
    """The catalog and the group are recovered after node 3's backup, except in a control run."""
    LoopFileSystem(cluster, 3, DISK_MB)
    cluster.initialize(3, 1)
    back_up_deleted_topic(cluster, cluster.nodes[3])
    if not cluster.is_control:
        cluster.kill_nodes([2])
        for group in ("catalog", 1):
            time.sleep(5)
            cluster.recover_group(group)
        cluster.run_command("partition resume --all")
        cluster.start_nodes([2])
        wait_until("node 2 is a voter", lambda: 2 in cluster.get_group()["voters"], 60)
    check_catch_up(cluster, cluster.nodes[3])


@mark_slow
@mark_expected_failure
def test_backup_beside_leaderless_group(cluster):
    """One node is in both groups. The other voters of group 2 stop, except in a control run."""
    for node_id in (1, 2, 3):
        LoopFileSystem(cluster, node_id, DISK_MB)
    cluster.initialize(3, 1)
    cluster.add_nodes([4, 5])
    cluster.run_command("resize --groups 2 --wait")
    voter_ids = [cluster.get_group(group_id)["voters"] for group_id in (1, 2)]
    check_condition(voter_ids[0] == [1, 2, 3] and voter_ids[1][1:] == [4, 5], f"{voter_ids=}")
    node = cluster.nodes[voter_ids[1][0]]
    back_up_deleted_topic(cluster, node)
    check_catch_up(cluster, node, [] if cluster.is_control else [4, 5])


def measure_live_heap_bytes(node):
    jcmd_path = f"{os.environ['JAVA_HOME']}/bin/jcmd"
    return int(run_command(jcmd_path, str(node.process.pid), "GC.class_histogram").split()[-1])


@mark_slow
@mark_expected_failure
def test_memory_of_deleted_partitions(cluster):
    """A topic of 10,000 partitions, or of 1 in a control run, is created and deleted repeatedly."""

    def measure_after_deletions(deletion_count):
        for _ in range(deletion_count):
            cluster.create_topic("auth", 1 if cluster.is_control else 10_000)
            cluster.run_command("topic delete auth --yes")
        # A restart releases the buffers and the log entries in memory.
        cluster.stop_nodes([3])
        cluster.add_nodes([3])
        time.sleep(5)
        return measure_live_heap_bytes(cluster.nodes[3])

    set_last_process_id(20_000)
    cluster.initialize(3, 1)
    initial_bytes = measure_after_deletions(1)
    growth_bytes = measure_after_deletions(20) - initial_bytes
    check_promise(growth_bytes < 2_000_000, "growth_bytes<2000000", f"{growth_bytes=}")
