"""A librdkafka producer can query offsets at the node that a failover has named as its proxy."""

import collections
import contextlib
import subprocess
import sys
import time

from cases.failovers import count_forwarded_appends
from harness import wire
from harness.drivers import DRIVER_DIRECTORY, Driver
from harness.promise import check_promise
from harness.support import log_event

CONNECTION_COUNT = 3000
PRODUCER_COUNT = 8
QUERY_SECONDS = 15
# A query can fail once for a route from before the election.
MAX_FAILURE_COUNT = 1


def build_driver(cluster):
    path, library_directory = cluster.directory / "watermark_producer", f"{sys.prefix}/lib"
    command = ["gcc", "-o", path, DRIVER_DIRECTORY / f"{path.name}.c", f"-I{sys.prefix}/include"]
    command += [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lrdkafka"]
    subprocess.run(command, check=True)
    return path


def collect_failures(drivers, partition, duration_seconds):
    """Returns the times and the errors of the failed queries, by driver index."""
    failures, start_time = collections.defaultdict(list), time.monotonic()
    while time.monotonic() - start_time < duration_seconds:
        for driver in drivers:
            driver.write_line(partition)
        for index, driver in enumerate(drivers):
            if (result := driver.read_line()) != "NO_ERROR":
                failures[index].append((round(time.monotonic() - start_time, 1), result))
        time.sleep(0.1)
    return failures


def test_offset_queries_after_acknowledgment(cluster):
    """Each query follows an acknowledgment. A control run has no idle connections."""
    path = build_driver(cluster)
    for node_id in range(1, 7):
        cluster.get_node(node_id).flags["max-connections"] = 3 * CONNECTION_COUNT
    cluster.initialize(6, 2)
    cluster.create_topic("auth", 4)
    partition = cluster.find_partition("auth", 2)
    with contextlib.ExitStack() as connections:
        for node in cluster.nodes.values():
            for _ in range(0 if cluster.is_control else CONNECTION_COUNT):
                connections.enter_context(wire.KafkaConnection(node))
        drivers = [Driver(path, cluster.get_bootstrap()) for _ in range(PRODUCER_COUNT)]
        collect_failures(drivers, partition, 4)
        cluster.kill_nodes([cluster.get_leader(2).node_id])
        failures = collect_failures(drivers, partition, QUERY_SECONDS)
    log_event(f"forwarded_count={count_forwarded_appends(cluster)}")
    for index, entries in failures.items():
        log_event(f"producer {index}: count={len(entries)} first={entries[0]} last={entries[-1]}")
    counts = [len(entries) for entries in failures.values()]
    check_promise(max(counts, default=0) <= MAX_FAILURE_COUNT, "no repeated failure", counts)
