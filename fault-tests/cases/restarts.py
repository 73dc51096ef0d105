"""A node that ran with a heap and an open-file limit can start again, and survives a bad sector."""

import os
import socket
import struct
import threading
import time

from harness.file_systems import FaultyFileSystem, evict_from_page_cache
from harness.librdkafka import FAILOVER_SETTINGS, RecordingProducer, create_producer
from harness.produce import compute_crc32c
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow
from harness.support import check_condition, poll_until, start_thread, wait_until


def check_start(cluster, node_ids, timeout_seconds):
    for node_id in node_ids:
        cluster.start_node(node_id)
    time.sleep(10)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), timeout_seconds)
    check_no_exit(cluster)
    check_promise(cluster.is_healthy(), "the cluster is healthy", cluster.list_problems())


@mark_slow
def test_wal_header_in_record(cluster):
    """A value repeats a WAL batch header of a later version. The WAL files are then recycled."""
    cluster.initialize(3, 1)
    cluster.run_command("topic create auth documents")
    fields = b"FWAL" + struct.pack(">I", 1 if cluster.is_control else 99) + bytes(36)
    # A period of 49 bytes puts one header at the start of every 49th block of the WAL.
    value = (fields + struct.pack(">I", compute_crc32c(fields)) + b" ") * 18_000
    documents = create_producer(cluster)
    for _ in range(20):
        documents.produce("documents", value, partition=0)
    check_condition(not documents.flush(60), "The appends to documents have timed out")
    producer = RecordingProducer(cluster, "auth", record_bytes=1000)
    for _ in range(12):
        producer.append_records(4000)
        time.sleep(1)
        for node_id in (1, 2, 3):
            cluster.stop_nodes([node_id])
            cluster.start_node(node_id).wait_until_live_or_exited()
            check_no_exit(cluster)
    check_equal(producer.find_violations(), [])


def test_replay_of_large_records(cluster):
    """All nodes are killed when a WAL has half the heap, in entries of half a collector region."""

    def append_large_records():
        while not stop_requested.is_set():
            large.try_appends(20_000_000 // record_bytes, 10)

    def is_wal_long():
        series = "flotilla_wal_retained_bytes"
        return any(node.read_metric(series) >= 64 << 20 for node in cluster.nodes.values())

    cluster.heap_mb, record_bytes = 128, 263_000 if cluster.is_control else 1_048_500
    cluster.initialize(3, 1)
    cluster.create_topic("small", 1000)
    cluster.run_command("topic create large --retention-bytes 64M")
    small = RecordingProducer(cluster, "small", range(1000), 200).append_records(1000)
    small.start_load(1000)
    settings = {"batch.size": record_bytes, "message.max.bytes": 2_000_000}
    large = RecordingProducer(cluster, "large", record_bytes=record_bytes, settings=settings)
    stop_requested = threading.Event()
    start_thread(append_large_records)
    wait_until("a WAL has 64 MiB", is_wal_long, 180)
    stop_requested.set()
    cluster.kill_nodes([1, 2, 3])
    small.stop_load(0)
    check_start(cluster, [1, 2, 3], 90)


@mark_slow
def test_many_repairs(cluster):
    """One node has lost the files of 400 open segments of 1.2 MB."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 400)
    RecordingProducer(cluster, "auth", range(400), 50_000).append_records(400 * 24, 400)
    cluster.wait_until_healthy(180)
    cluster.stop_nodes([3])
    for path in cluster.nodes[3].list_segment_files()[: 20 if cluster.is_control else 400]:
        path.unlink()
    node = cluster.start_node(3)
    node.wait_until_live_or_exited()
    # The copies accumulate in memory only while the disk is busy.
    delay = node.inject_delay("segment", "pwrite64", "delay_exit=50ms")
    time.sleep(20)
    delay.terminate()
    check_start(cluster, [], 300)


def check_unreadable_sector(cluster, find_sector):
    """A control run inverts one byte of the sector instead."""
    disk = FaultyFileSystem(cluster, 3, 600)
    cluster.initialize(3, 1)
    cluster.run_command("topic create quiet busy")
    quiet = RecordingProducer(cluster, "quiet", record_bytes=1000).append_records(1000)
    # Causes checkpoints, which write and sync the open segment of the other topic.
    RecordingProducer(cluster, "busy", record_bytes=10_000).append_records(5000)
    cluster.wait_until_healthy()
    time.sleep(5)
    cluster.stop_nodes([3])
    path, position = find_sector(cluster.nodes[3])
    disk.damage_sector("corrupt" if cluster.is_control else "unreadable", path, position)
    evict_from_page_cache(path)
    cluster.start_node(3)
    poll_until(lambda: cluster.list_exited_ids() or cluster.is_healthy(), 60)
    quiet.append_records(300)
    cluster.try_command("node scrub 3 --wait", timeout_seconds=60)
    check_start(cluster, [], 60)


def test_unreadable_segment_tail(cluster):
    def find_tail(node):
        path = min(node.list_segment_files(), key=os.path.getsize)
        return path, os.path.getsize(path) - 4096

    check_unreadable_sector(cluster, find_tail)


def test_unreadable_inventory(cluster):
    check_unreadable_sector(cluster, lambda node: (node.data_directory / "segments/inventory", 0))


@mark_slow
def test_open_file_limit(cluster):
    """Each node has a limit of 4,096, appends to 4,000 partitions and 2,100 idle connections."""
    cluster.heap_mb, limit = 512, 16_384 if cluster.is_control else 4096
    for node in map(cluster.get_node, (1, 2, 3)):
        node.command_prefix = ["prlimit", f"--nofile={limit}"]
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 4000)
    producer = RecordingProducer(cluster, "auth", range(4000), 4000, settings=FAILOVER_SETTINGS)
    producer.start_load(500)
    addresses = [(node.host, node.ports["kafka"]) for node in cluster.nodes.values()]
    connections = [socket.create_connection(address) for address in addresses * 2100]
    poll_until(cluster.list_exited_ids, 130)
    check_no_exit(cluster)
    for connection in connections:
        connection.close()
    check_equal(producer.stop_load().find_violations(), [])
