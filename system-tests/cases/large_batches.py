"""One large batch for many consumers exhausts no heap, and is read about once for each."""

import contextlib
import os
import time

from harness import drivers, wire
from harness.librdkafka import RecordingProducer
from harness.promise import check_equal, check_no_exit, check_promise, mark_slow, mark_timed
from harness.support import log_event, poll_until, wait_until

PROCESS_COUNT = 4
CONSUMER_COUNT = 2000
TOTAL_BYTES = 1_000_000
TIMEOUT_SECONDS = 20
MAX_READ_RATIO = 1.5
BATCH_RECORD_COUNT = 1000


def count_received_records(processes):
    for process in processes:
        process.write_line()
    return sum(int(process.read_line()) for process in processes)


def count_elections(cluster):
    return sum(len(node.find_log_lines("Replica: Leading")) for node in cluster.nodes.values())


def sum_read_bytes(cluster):
    return sum(node.read_metric("flotilla_read_bytes_total") for node in cluster.nodes.values())


@mark_timed
def test_large_batch_for_many_consumers(cluster):
    """2,000 consumers wait for 1 MB in one batch, or in 100 batches in a control run."""
    batch_count = 100 if cluster.is_control else 1
    cluster.heap_mb, cluster.java_options = 2048, "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, 1)
    cluster.create_topic("auth")
    cluster.create_topic("rules")
    producer = RecordingProducer(cluster, "auth").start_load(100)
    wire.append_values(cluster, 0, [b"first"], topic="rules")
    arguments = cluster.get_bootstrap(), "rules", CONSUMER_COUNT // PROCESS_COUNT
    processes = [
        drivers.start_python("tail_consumers.py", *arguments) for _ in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.read_line()
    wait_until(
        "all consumers have the first record",
        lambda: count_received_records(processes) == CONSUMER_COUNT,
        60,
    )
    time.sleep(2)
    earlier_bytes, earlier_count = sum_read_bytes(cluster), count_elections(cluster)
    start_time, expected_count = time.monotonic(), CONSUMER_COUNT * (1 + batch_count)
    for _ in range(batch_count):
        wire.append_values(cluster, 0, [os.urandom(TOTAL_BYTES // batch_count)], topic="rules")
    poll_until(lambda: count_received_records(processes) >= expected_count, TIMEOUT_SECONDS)
    missing_count = expected_count - count_received_records(processes)
    duration_seconds = time.monotonic() - start_time
    read_ratio = (sum_read_bytes(cluster) - earlier_bytes) / (CONSUMER_COUNT * TOTAL_BYTES)
    election_count = count_elections(cluster) - earlier_count
    for process in processes:
        process.kill()
    log_event(f"{read_ratio=:.2f} {duration_seconds=:.1f}")
    check_no_exit(cluster)
    check_promise(
        missing_count == 0 and read_ratio <= MAX_READ_RATIO and election_count == 0,
        f"missing_count=0 read_ratio<={MAX_READ_RATIO} election_count=0",
        f"{missing_count=} {read_ratio=:.1f} {election_count=} {duration_seconds=:.1f}",
    )
    check_equal(producer.stop_load().find_violations(), [])


def prepare_partitions(cluster):
    """Partition 0 gets 27 kB that are only on disk, and partition 1 a batch of 1 MB in memory."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", 2)
    wire.append_values(cluster, 0, wire.create_values("old", 3, 9000))
    # Once the tail is written, other appends displace it from a buffer of an eighth of the heap.
    time.sleep(11)
    cluster.create_topic("other")
    for _ in range(cluster.heap_mb // 8 // 40 + 1):
        cluster.append_megabytes("other", 40)
    return wire.append_values(cluster, 1, [os.urandom(1000) for _ in range(BATCH_RECORD_COUNT)])


def check_simultaneous_fetches(cluster, heap_mb, consumer_count, min_served_count):
    """Each connection sends one Fetch from offset 0. A control run names partition 1 first."""
    cluster.heap_mb, cluster.java_options = heap_mb, "-XX:ActiveProcessorCount=4"
    acknowledged = prepare_partitions(cluster)
    leader, term = cluster.get_leader(), cluster.get_group()["term"]
    body = wire.encode_fetch("auth", [1, 0] if cluster.is_control else [0, 1], 0, 500)
    response_sizes, connections = [], []
    with contextlib.ExitStack() as stack:
        for _ in range(consumer_count):
            with contextlib.suppress(OSError):
                connections.append(stack.enter_context(wire.KafkaConnection(leader, 60)))
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.send_request(wire.FETCH, 4, body)
        for connection in connections:
            with contextlib.suppress(OSError):
                response_sizes.append(len(connection.read_response()))
    time.sleep(2)
    log_event(f"earlier_term={term} term={cluster.get_group()['term']}")
    check_no_exit(cluster)
    served_count = sum(size > 9000 for size in response_sizes)
    check_promise(served_count >= min_served_count, f"{min_served_count=}", f"{served_count=}")
    check_equal(wire.count_lost_values(acknowledged, wire.read_values(cluster, 1)), 0)


def test_fetches_with_small_heap(cluster):
    """The limit of one address is 1,310 connections."""
    check_simultaneous_fetches(cluster, 256, 1000, 1000)


def test_fetches_beyond_connection_limit(cluster):
    """Ten times that load. The connections beyond the limit are closed."""
    check_simultaneous_fetches(cluster, 256, 10_000, 1000)


def test_fetches_with_documented_heap(cluster):
    """The limit of one address is 10,485 connections, or 9,375 with 20,000 open files."""
    check_simultaneous_fetches(cluster, 2048, 10_000, 9375)


def start_consumers(cluster, consumer_count):
    processes = [
        drivers.start_kafkajs(
            "kafkajs_tail_consumers.js",
            cluster.get_bootstrap(),
            "rules",
            f"process-{index}",
            consumer_count // PROCESS_COUNT,
        )
        for index in range(PROCESS_COUNT)
    ]
    wait_until(
        "all consumers have the first record",
        lambda: count_received_records(processes) >= consumer_count,
        120,
        1,
    )
    return processes


def count_connections(node):
    return node.read_metric("flotilla_client_connections")


def start_cluster_with_consumers(cluster, heap_mb, consumer_count):
    """The three partitions of the consumers' topic have distinct leaders."""
    cluster.heap_mb, cluster.java_options = heap_mb, "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, 3)
    cluster.create_topic("rules", 3)
    cluster.wait_for_distinct_leaders()
    wire.append_values(cluster, 0, [b"first"], topic="rules")
    wire.create_consumer_group(cluster, "first", "rules")
    processes = start_consumers(cluster, consumer_count)
    time.sleep(2)
    log_event(f"connection_counts={list(map(count_connections, cluster.nodes.values()))}")
    return processes


def wait_for_records(cluster, processes, expected_count):
    def count_missing_records():
        return max(0, expected_count - count_received_records(processes))

    poll_until(lambda: cluster.list_exited_ids() or not count_missing_records(), 60, 0.5)
    check_no_exit(cluster)
    check_equal(f"missing_count={count_missing_records()}", "missing_count=0")


def check_large_batches(cluster, heap_mb, consumer_count):
    """Each partition gets 1 MB in turn, in one batch, or in 100 batches in a control run."""
    batch_count = 100 if cluster.is_control else 1
    processes = start_cluster_with_consumers(cluster, heap_mb, consumer_count)
    for partition in range(3):
        for _ in range(batch_count):
            values = [os.urandom(TOTAL_BYTES // batch_count)]
            wire.append_values(cluster, partition, values, topic="rules")
        wait_for_records(cluster, processes, consumer_count * (1 + (partition + 1) * batch_count))
        read_ratio = sum_read_bytes(cluster) / (consumer_count * TOTAL_BYTES * (partition + 1))
        log_event(f"{partition=} {read_ratio=:.2f}")


def test_kafkajs_consumers_with_small_heap(cluster):
    """The busiest node has about 900 connections. The limit of one address is 1,310."""
    check_large_batches(cluster, 256, 600)


@mark_slow
def test_kafkajs_consumers_with_documented_heap(cluster):
    """The busiest node has about 6,000 connections. docs/sizing.md allows 13,000 for 2 GiB."""
    check_large_batches(cluster, 2048, 4000)
