"""A node that ran with a heap and an open-file limit can start again, and survives a bad sector."""

import functools
import os
import socket
import struct
import threading
import time

from harness.file_systems import FaultyFileSystem, evict_from_page_cache
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer, create_producer
from harness.produce import compute_crc32c
from harness.promise import check_equal, check_no_exit, check_promise, mark_ci, mark_slow
from harness.support import check_condition, poll_until, start_thread, wait_until


def check_start(cluster, node_ids, timeout_seconds):
    for node_id in node_ids:
        cluster.start_node(node_id)
    time.sleep(10)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), timeout_seconds)
    check_no_exit(cluster)
    check_promise(cluster.is_healthy(), "the cluster is healthy", cluster.list_problems())


def append_wal_headers(cluster, record_count):
    """Initializes the cluster, and returns the value of the records of the topic documents."""
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth documents")
    fields = b"FWAL" + struct.pack(">I", 1 if cluster.is_control else 99) + bytes(36)
    # A period of 49 bytes puts one header at the start of every 49th block of the WAL.
    value = (fields + struct.pack(">I", compute_crc32c(fields)) + b" ") * 18_000
    documents = create_producer(cluster)
    for _ in range(record_count):
        documents.produce("documents", value, partition=0)
    check_condition(not documents.flush(60), "The appends to documents have timed out")
    return value


def restart_between_appends(cluster):
    """Returns the producer after 12 rolling restarts, or after the first start that fails."""
    producer = RecordingProducer(cluster, "auth", record_bytes=1000)
    for _ in range(12):
        producer.append_records(4000)
        time.sleep(1)
        for node_id in (1, 2, 3):
            cluster.stop_nodes([node_id])
            cluster.start_node(node_id).wait_until_live_or_exited()
            if cluster.list_exited_ids():
                return producer
    return producer


@mark_slow
def test_wal_header_in_record(cluster, load_factor=1):
    """A value repeats a WAL batch header of a later version. The WAL files are then recycled."""
    append_wal_headers(cluster, 20 * load_factor)
    producer = restart_between_appends(cluster)
    check_no_exit(cluster)
    check_equal(producer.find_violations(), [])


def kill_nodes_with_long_wal(cluster, retention_bytes, load_factor=1):
    """Initializes the cluster, and returns the producers."""

    def append_large_records(producer):
        while not stop_requested.is_set():
            producer.try_appends(20_000_000 // record_bytes, 10)

    def is_wal_long():
        series = "flotilla_wal_retained_bytes"
        return any(node.read_metric(series) >= 64 << 20 for node in cluster.nodes.values())

    cluster.heap_mb, record_bytes = 128, 263_000 if cluster.is_control else 1_048_500
    partition_count = 1000 * load_factor
    cluster.initialize(3, 1)
    cluster.create_topic("small", partition_count)
    cluster.run_command(f"topic create large --retention-bytes {retention_bytes}")
    small = RecordingProducer(cluster, "small", range(partition_count), 200)
    small.append_records(partition_count).start_load(partition_count)
    settings = {"batch.size": record_bytes, "message.max.bytes": 2_000_000}
    large_producers = [
        RecordingProducer(cluster, "large", record_bytes=record_bytes, settings=settings)
        for _ in range(load_factor)
    ]
    # A checkpoint starts at 32 MiB or less, so the WAL grows further only while that is slow.
    delays = [
        node.inject_delay("manifest", "rename,renameat,renameat2", "delay_enter=3s")
        for node in cluster.nodes.values()
    ]
    stop_requested = threading.Event()
    for producer in large_producers:
        start_thread(functools.partial(append_large_records, producer))
    wait_until("a WAL has 64 MiB", lambda: cluster.list_exited_ids() or is_wal_long(), 180)
    check_no_exit(cluster)
    stop_requested.set()
    cluster.kill_nodes([1, 2, 3])
    for delay in delays:
        delay.terminate()
    small.stop_load(0)
    return [small, *large_producers]


@mark_ci
def test_replay_of_large_records(cluster, load_factor=1):
    """All nodes are killed when a WAL has half the heap, in entries of half a collector region."""
    kill_nodes_with_long_wal(cluster, "64M", load_factor)
    check_start(cluster, [1, 2, 3], 90)


@mark_slow
def test_many_repairs(cluster, load_factor=1):
    """One node has lost the files of 400 open segments of 1.2 MB."""
    cluster.initialize(3, 1)
    partition_count = 400 * load_factor
    cluster.create_topic("auth", partition_count)
    producer = RecordingProducer(cluster, "auth", range(partition_count), 50_000)
    producer.append_records(partition_count * 24, 400)
    cluster.wait_until_healthy(180)
    cluster.stop_nodes([3])
    for path in cluster.nodes[3].list_segment_files()[
        : 20 if cluster.is_control else partition_count
    ]:
        path.unlink()
    node = cluster.start_node(3)
    node.wait_until_live_or_exited()
    # The copies accumulate in memory only while the disk is busy.
    delay = node.inject_delay("segment", "pwrite64", "delay_exit=50ms")
    time.sleep(20)
    delay.terminate()
    check_start(cluster, [], 300)


def check_unreadable_sector(cluster, find_sectors, load_factor=1):
    """A control run inverts one byte of each sector instead."""
    disk = FaultyFileSystem(cluster, 3, 600 * load_factor)
    cluster.initialize(3, 1)
    cluster.run_command("topic create quiet busy")
    quiet = RecordingProducer(cluster, "quiet", record_bytes=1000)
    quiet.append_records(1000 * load_factor)
    # Causes checkpoints, which write and sync the open segment of the other topic.
    RecordingProducer(cluster, "busy", record_bytes=10_000).append_records(5000 * load_factor)
    cluster.wait_until_healthy()
    time.sleep(5)
    cluster.stop_nodes([3])
    for path, position in find_sectors(cluster.nodes[3]):
        disk.damage_sector("corrupt" if cluster.is_control else "unreadable", path, position)
        evict_from_page_cache(path)
    cluster.start_node(3)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 60)
    quiet.append_records(300 * load_factor)
    cluster.try_command("node scrub 3 --wait", timeout_seconds=60)
    check_start(cluster, [], 60)
    return quiet


@mark_ci
def test_unreadable_segment_tail(cluster):
    def find_tail(node):
        path = min(node.list_segment_files(), key=os.path.getsize)
        return [(path, os.path.getsize(path) - 4096)]

    check_unreadable_sector(cluster, find_tail)


@mark_ci
def test_unreadable_inventory(cluster):
    check_unreadable_sector(cluster, lambda node: [(node.data_directory / "segments/inventory", 0)])


@mark_ci
def test_descriptor_table_size(cluster):
    """The table has its final size from the start, because each doubling stalls the node."""
    limit = 4096
    for node in map(cluster.get_node, (1, 2, 3)):
        node.command_prefix = ["prlimit", f"--nofile={limit}"]
    cluster.initialize(3, 1)
    with open(f"/proc/{cluster.nodes[1].process.pid}/status") as status:
        sizes = [int(line.split()[1]) for line in status if line.startswith("FDSize:")]
    check_equal(sizes, [limit])


@mark_slow
def test_open_file_limit(cluster, load_factor=1):
    """Each node has a limit of 4,096, appends to 4,000 partitions and 2,100 idle connections."""
    cluster.heap_mb, limit = 512, 16_384 if cluster.is_control else 4096
    for node in map(cluster.get_node, (1, 2, 3)):
        node.command_prefix = ["prlimit", f"--nofile={limit}"]
    cluster.initialize(3, 1)
    partitions = range(4000 * load_factor)
    cluster.create_topic("auth", len(partitions))
    producer = RecordingProducer(cluster, "auth", partitions, 4000, settings=FAILOVER_SETTINGS)
    producer.start_load(500 * load_factor)
    addresses = [(node.host, node.ports["kafka"]) for node in cluster.nodes.values()]
    connections = [socket.create_connection(address) for address in addresses * 2100]
    # These exceed the nodes' connection limit, and would exceed this process's open-file limit.
    for address in addresses * 2100 * (load_factor - 1):
        socket.create_connection(address).close()
    poll_until(cluster.list_exited_ids, 130)
    check_no_exit(cluster)
    for connection in connections:
        connection.close()
    check_equal(producer.stop_load().find_violations(), [])
