"""One client with 100 connections does not starve the appends, reads and Metadata of others.

The case logs its figures. The bound is wide, because it must hold on any idle machine.
"""

import contextlib
import multiprocessing
import socket
import struct
import time

from harness import network, wire
from harness.bench import Bench
from harness.promise import check_no_exit, check_promise, mark_slow, mark_timed
from harness.support import log_event, start_thread

PROCESS_COUNT, THREAD_COUNT = 2, 50
FLOOD_SECONDS = 8
WIDE_INDEXES = range(20_000)

HISTORY_FETCH = wire.FETCH, 4, wire.encode_fetch("history", [0], 0, 0)
ALL_METADATA = wire.METADATA, 7, struct.pack(">ib", -1, 0)
END_OFFSETS = [struct.pack(">iq", index, -1) for index in WIDE_INDEXES]
SMALL_BATCH = wire.encode_batch([bytes(20)], -1)
# The request of each kind, and how many of them a connection sends before it reads the responses.
FLOODS = {
    "fetch": (HISTORY_FETCH, 1),
    "wide_fetch": ((wire.FETCH, 4, wire.encode_fetch("wide", WIDE_INDEXES, 0, 0)), 1),
    "list_offsets": (
        (wire.LIST_OFFSETS, 1, struct.pack(">i", -1) + wire.encode_topic("wide", END_OFFSETS)),
        1,
    ),
    "metadata": (ALL_METADATA, 1),
    "pipelined": ((wire.API_VERSIONS, 0, b""), 1000),
    "produce": ((wire.PRODUCE, 3, wire.encode_produce("sink", range(100), SMALL_BATCH)), 10),
    "churn": ((wire.API_VERSIONS, 0, b""), 1),
    "unread_metadata": (ALL_METADATA, 8),
    "unread_fetch": (HISTORY_FETCH, 8),
}


def flood_connection(node, kind, request_count, tls_context=None):
    request, depth = FLOODS[kind]
    while True:
        with (
            contextlib.suppress(OSError),
            wire.KafkaConnection(node, 10, tls_context, client_id="flood") as connection,
        ):
            connection.socket.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
            while True:
                connection.send_request(*request, count=depth)
                if kind.startswith("unread"):
                    time.sleep(1)
                    continue
                for _ in range(depth):
                    connection.read_response()
                request_count.value += depth
                if kind == "churn":
                    break


def flood_node(node, kind, request_count):
    for _ in range(THREAD_COUNT):
        start_thread(flood_connection, node, kind, request_count)
    time.sleep(FLOOD_SECONDS)


def measure_metadata(node):
    """Returns the longest time in which a new connection gets 4,000 partitions, in ms."""
    body = wire.encode_array([wire.encode_string("bench")]) + b"\0"
    end_time, max_seconds = time.monotonic() + FLOOD_SECONDS, 0
    while (start_time := time.monotonic()) < end_time:
        with wire.KafkaConnection(node, 30) as connection:
            connection.call_api(wire.METADATA, 7, body)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        time.sleep(0.25)
    return round(1000 * max_seconds)


@mark_slow
@mark_timed
def test_floods(cluster):
    """The others append 2,000 records per second to 4,000 partitions, and read their tails."""
    (cluster.directory / "nodes").mkdir()
    network.run_command("mount", "-t", "tmpfs", "tmpfs", cluster.directory / "nodes")
    cluster.java_options = "-XX:ActiveProcessorCount=4"
    cluster.initialize(3, 1)
    for topic, partition_count in {"history": 1, "sink": 100, "wide": len(WIDE_INDEXES)}.items():
        cluster.create_topic(topic, partition_count)
    cluster.append_megabytes("history", 20)
    flags = "--rate 2000 --clients 20 --tail-readers 1 --history-readers 0 --probe-rate 50"
    bench = Bench(cluster, "load", f"{flags} --warmup 15s").wait_for_steady_phase()
    leader, figures = cluster.get_leader(), {}
    context = multiprocessing.get_context("fork")
    for kind in ["none", *FLOODS]:
        request_count = context.Value("q", 0, lock=False)
        floods = [
            context.Process(target=flood_node, args=(leader, kind, request_count))
            for _ in range(0 if kind == "none" or cluster.is_control else PROCESS_COUNT)
        ]
        bench.begin_phase(kind)
        for flood in floods:
            flood.start()
        metadata_ms = measure_metadata(leader)
        for flood in floods:
            flood.join()
        figures[kind] = {"metadata_ms": metadata_ms}
        log_event(f"{kind}: requests_per_second={request_count.value // FLOOD_SECONDS}")
        bench.begin_phase(f"after_{kind}")
        time.sleep(1)
    phases = bench.collect_phases()
    for kind, values in figures.items():
        values |= {key: float(phases[kind][key]) for key in ("p99_ms", "tail_read_p99_ms")}
        log_event(f"{kind}: {values}")
    check_no_exit(cluster)
    slow_kinds = [kind for kind, values in figures.items() if max(values.values()) >= 500]
    verified = bench.is_history_valid()
    check_promise(not slow_kinds and verified, "delays below 500 ms", f"{slow_kinds=} {verified=}")
