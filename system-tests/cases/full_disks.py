"""Full disks stop no reads, and no plan or repair fills a disk."""

import contextlib
import itertools
import os
import time

from harness import wire
from harness.file_systems import LoopFileSystem, copy_directory
from harness.librdkafka import RecordingProducer
from harness.network import run_command
from harness.promise import (
    check_equal,
    check_no_exit,
    check_promise,
    mark_expected_failure,
    mark_slow,
)
from harness.support import TestFailure, check_condition, poll_until, wait_until

# Half of the heap.
RESERVE_MB = 128


def find_layout(cluster):
    """Returns two nodes, a group with both, and for each node a group without the other."""
    for first, second in itertools.combinations(range(5, 0, -1), 2):
        group_ids = {
            frozenset({first, second}.intersection(group["voters"])): group["id"]
            for group in cluster.get_status()["groups"]
        }
        ids = [group_ids.get(frozenset(nodes)) for nodes in ({first, second}, {first}, {second})]
        if all(ids):
            return (first, second), ids[0], ids[1:]
    raise TestFailure(f"No suitable placement: {cluster.get_status()['groups']}")


def fill_last_block(disk):
    # A block that was freed becomes available with the commit of the journal.
    run_command("sync", "--file-system", disk.mount_point)
    disk.fill_space(1)
    with contextlib.suppress(OSError), (disk.mount_point / "rest").open("wb", 0) as file:
        while True:
            file.write(bytes(4096))


@mark_slow
def test_full_majority(cluster):
    """Two members of a group fill their disks through appends to their other groups."""

    def list_available_mb():
        return [
            disks[node_id].get_free_mb()
            + ((cluster.nodes[node_id].data_directory / "reserve").stat().st_size >> 20)
            for node_id in full_ids
        ]

    disks = {node_id: LoopFileSystem(cluster, node_id, 1024) for node_id in range(1, 6)}
    cluster.initialize(5, 4)
    full_ids, shared_group_id, other_group_ids = find_layout(cluster)
    cluster.create_topic("archive")
    cluster.create_topic("live", 4)
    cluster.run_command(f"move archive --to-group {shared_group_id} --wait")
    archive = RecordingProducer(cluster, "archive", record_bytes=10_000).append_records(15_000)
    time.sleep(3)
    for node_id in full_ids:
        disks[node_id].fill_space(50)
    indexes = [p["index"] for p in cluster.list_partitions("live") if p["group"] in other_group_ids]
    live = RecordingProducer(cluster, "live", indexes, 10_000).start_load(1000)
    limit_mb = RESERVE_MB - 10 if cluster.is_control else RESERVE_MB // 2
    wait_until("both disks are full", lambda: max(list_available_mb()) < limit_mb, 180)
    live.stop_load(60)
    # A new leader must commit an entry before it serves.
    leader_id = cluster.get_group(shared_group_id)["leader"]
    if leader_id:
        cluster.stop_nodes([leader_id])
        cluster.start_nodes([leader_id])
    time.sleep(20)
    check_equal(archive.find_violations(), [])
    cluster.run_command("topic alter archive --retention-bytes 1M --yes")
    is_freed = poll_until(lambda: min(list_available_mb()) > RESERVE_MB, 60)
    check_promise(is_freed, "retention frees both disks", f"available_mb={list_available_mb()}")


@mark_expected_failure
def test_start_without_reserve(cluster):
    """While node 3 is stopped, its file reserve is deleted and another file takes all space."""
    disk = LoopFileSystem(cluster, 3, 300)
    cluster.initialize(3, 1)
    cluster.stop_nodes([3])
    if not cluster.is_control:
        (cluster.nodes[3].data_directory / "reserve").unlink()
    fill_last_block(disk)
    cluster.start_node(3).wait_until_live_or_exited()
    check_no_exit(cluster)


def test_quorum_below_an_eighth_of_the_reserve(cluster):
    """Nodes 2 and 3 have 8 MiB left, and all nodes restart."""
    disks = {node_id: LoopFileSystem(cluster, node_id, 400) for node_id in (2, 3)}
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    producer = RecordingProducer(cluster, "auth").append_records(100)
    cluster.stop_nodes([1, 2, 3])
    for node_id, disk in disks.items():
        reserve_mb = 48 if cluster.is_control else 8
        os.truncate(cluster.nodes[node_id].data_directory / "reserve", reserve_mb << 20)
        fill_last_block(disk)
    cluster.start_nodes([1, 2, 3])
    check_equal(producer.find_violations(), [])


def test_stable_leaders(cluster):
    disk = LoopFileSystem(cluster, 3, 300)
    cluster.initialize(3, 6)
    cluster.create_topic("auth", 6)
    if not cluster.is_control:
        disk.make_node_full()
    time.sleep(15)
    earlier_count = len(cluster.nodes[3].find_log_lines("Leading: "))
    time.sleep(40)
    election_count = len(cluster.nodes[3].find_log_lines("Leading: ")) - earlier_count
    check_promise(election_count <= 5, "the full node is elected at most 5 times", election_count)


def test_overlapping_moves(cluster):
    """Each of two partitions fits on the destination, and both together do not."""
    for node_id in (4, 5, 6):
        LoopFileSystem(cluster, node_id, 400)
    cluster.initialize(6, 2)
    cluster.create_topic("auth", 3)
    cluster.run_command("move auth:0 auth:1 --to-group 1 --wait")
    cluster.run_command("move auth:2 --to-group 2 --wait")
    for partition in ("auth:0", "auth:1"):
        cluster.append_megabytes(partition, 170)
    cluster.run_command("config set max_transfer_rate 1M")
    operation_id = cluster.submit_operation(type="move", partitions=["auth:0"], to_group=2)
    if cluster.is_control:
        cluster.run_command("config set max_transfer_rate default")
        cluster.wait_for_operation(operation_id, 200)
    result = cluster.try_command("move auth:1 --to-group 2")
    check_equal(f"exit_status={result.returncode}", "exit_status=1")
    producer = RecordingProducer(cluster, "auth", [2], 5000).start_load(20)
    start_time = time.monotonic()
    time.sleep(60)
    stall_seconds = producer.get_longest_stall(start_time)
    check_promise(stall_seconds < 10, "stall_seconds<10", f"{stall_seconds=}")


@mark_slow
def test_repair_without_room(cluster):
    """Node 1 dies, and neither node 3 nor node 4 has room for a second replica."""
    for node_id in (3, 4):
        LoopFileSystem(cluster, node_id, 450)
    cluster.initialize(4, 2)
    cluster.create_topic("auth", 2)
    for partition in ("auth:0", "auth:1"):
        cluster.append_megabytes(partition, 170)
    time.sleep(10)
    cluster.wait_until_healthy()
    check_condition(not cluster.list_problems(), f"Early problems: {cluster.list_problems()}")
    if not cluster.is_control:
        cluster.run_command("config set dead_node_delay 10s")
    cluster.kill_nodes([1])
    full_count = poll_until(lambda: cluster.count_problems("disk_full"), 90)
    check_equal(f"{full_count=}", "full_count=0")


@mark_slow
def test_successor_with_room(cluster):
    """Node 3 dies. Nodes 4 and 5 lack the room for its replica, and node 6 has it."""
    for node_id in (4, 5):
        LoopFileSystem(cluster, node_id, 1024 if cluster.is_control else 220)
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.append_megabytes("auth", 150)
    cluster.add_nodes([4, 5, 6])
    cluster.run_command("config set dead_node_delay 10s")
    time.sleep(3)
    check_condition(not cluster.list_problems(), f"Early problems: {cluster.list_problems()}")
    cluster.kill_nodes([3])
    is_replaced = poll_until(lambda: 3 not in cluster.get_group()["voters"], 240)
    check_promise(is_replaced, "node 3 is replaced within 240 s", cluster.get_group())


def test_new_group(cluster):
    """Node 4 is full, or in a control run down, and nodes 5 to 7 have space."""
    disk = LoopFileSystem(cluster, 4, 300)
    cluster.initialize(3, 1)
    cluster.add_nodes([4, 5, 6, 7])
    cluster.create_topic("auth", 4)
    if cluster.is_control:
        cluster.kill_nodes([4])
        time.sleep(5)
    else:
        disk.make_node_full()
    cluster.run_command("resize --groups 2 --wait")
    check_equal(cluster.get_group(2)["voters"], [5, 6, 7])


@mark_slow
def test_deleted_topic_in_backup(cluster):
    """A node starts from a backup whose deleted topic leaves no room for the current one."""
    LoopFileSystem(cluster, 3, 640)
    cluster.initialize(3, 1)
    cluster.run_command("topic create former auth")
    node = cluster.nodes[3]
    RecordingProducer(cluster, "former", record_bytes=100_000).append_records(2700)
    cluster.wait_until_healthy(120)
    cluster.stop_nodes([3])
    copy_directory(node.data_directory, node.directory / "backup")
    (node.directory / "backup" / "reserve").unlink()
    cluster.start_nodes([3])
    cluster.run_command("topic delete former --yes")
    time.sleep(5)
    cluster.stop_nodes([3])
    RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(2700)
    node.erase_directories("disk/data")
    if not cluster.is_control:
        copy_directory(node.directory / "backup", node.data_directory)
    cluster.start_nodes([3])
    time.sleep(15)
    is_healthy = poll_until(cluster.is_healthy, 90)
    check_promise(is_healthy, "node 3 catches up within 90 s", cluster.list_problems())


@mark_slow
def test_expired_segments_of_backup(cluster):
    """A node starts from a backup whose expired segments leave no room for the current ones."""
    LoopFileSystem(cluster, 3, 640)
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth --retention-bytes 200M")
    node = cluster.nodes[3]
    producer = RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(2700)
    cluster.wait_until_healthy(120)
    cluster.stop_nodes([3])
    copy_directory(node.data_directory, node.directory / "backup")
    (node.directory / "backup" / "reserve").unlink()
    cluster.start_nodes([3])
    producer.append_records(1)
    time.sleep(5)
    cluster.wait_until_healthy(120)
    cluster.stop_nodes([3])
    producer.append_records(3300)
    time.sleep(12)
    node.erase_directories("disk/data")
    if not cluster.is_control:
        copy_directory(node.directory / "backup", node.data_directory)
    cluster.start_nodes([3])
    time.sleep(15)
    is_healthy = poll_until(cluster.is_healthy, 180)
    check_promise(is_healthy, "node 3 catches up within 180 s", cluster.list_problems())


@mark_slow
def test_catch_up_under_retention(cluster):
    """Retention keeps about 10 s of 10 MB/s, and copies can exceed that rate by 2 MiB/s."""
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.run_command("topic create auth --partitions 8 --retention-bytes 8M")
    cluster.run_command(f"config set max_transfer_rate {20 if cluster.is_control else 2}M")
    RecordingProducer(cluster, "auth", range(8), 50_000).start_load(200)
    time.sleep(20)
    operation_id = cluster.submit_operation(type="replace_node", node=3, with_node=4)
    check_equal(cluster.wait_for_operation(operation_id, 150)["state"], "succeeded")


def test_lagging_full_voter(cluster):
    """Node 3 fills through appends, and falls about 9 MB behind. Then the other follower dies.

    In a control run it is about 2 MB behind, which is within the leader's window of 4 MiB.
    """

    def get_available_mb():
        reserve_path = cluster.nodes[3].data_directory / "reserve"
        return disk.get_free_mb() + (reserve_path.stat().st_size >> 20)

    def append_megabyte():
        values = wire.create_values("record", 10, 100_000)
        check_condition(wire.append_values(cluster, 0, values, node_ids=[1, 2]), "an append failed")

    disk = LoopFileSystem(cluster, 3, 400)
    cluster.initialize(3, 1)
    cluster.add_nodes([4])
    cluster.create_topic("auth")
    # Only a closed segment can expire.
    cluster.append_megabytes("auth", 70)
    cluster.wait_until_healthy()
    disk.make_node_full()
    while get_available_mb() >= RESERVE_MB // 2:
        append_megabyte()
        time.sleep(0.3)
    time.sleep(2)
    for _ in range(1 if cluster.is_control else 8):
        append_megabyte()
    time.sleep(2)
    dead_id = 3 - cluster.get_leader().node_id
    cluster.kill_nodes([dead_id])
    time.sleep(5)
    cluster.run_command("topic alter auth --retention-bytes 1M --yes")
    results = {
        "retention": poll_until(lambda: cluster.list_partitions("auth")[0]["start_offset"], 30)
    }
    cluster.try_command(f"node replace {dead_id} --with 4")
    results["replacement"] = poll_until(lambda: 4 in cluster.get_group()["voters"], 30)
    check_equal(f"failed={[name for name, held in results.items() if not held]}", "failed=[]")


@mark_slow
@mark_expected_failure
def test_late_deletion_on_rebuilt_node(cluster):
    """Node 3 starts full and without its WAL. A large topic is deleted 30 s later.

    A control run deletes it before the start.
    """
    disk = LoopFileSystem(cluster, 3, 640)
    cluster.initialize(3, 1)
    cluster.run_command("topic create former auth")
    RecordingProducer(cluster, "former", record_bytes=100_000).append_records(2700)
    cluster.wait_until_healthy(120)
    cluster.stop_nodes([3])
    for path in cluster.nodes[3].data_directory.glob("wal/*.wal"):
        path.unlink()
    RecordingProducer(cluster, "auth", record_bytes=100_000).append_records(300)
    run_command("sync", "--file-system", disk.mount_point)
    disk.fill_space(6)
    if cluster.is_control:
        cluster.run_command("topic delete former --yes")
    cluster.start_nodes([3])
    time.sleep(30)
    if not cluster.is_control:
        cluster.run_command("topic delete former --yes")
    is_healthy = poll_until(cluster.is_healthy, 60)
    check_promise(is_healthy, "node 3 catches up within 60 s", cluster.list_problems())
