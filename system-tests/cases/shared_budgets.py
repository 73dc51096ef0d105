"""Requests that wait for one fault do not block the unaffected clients of a node."""

import struct
import time

from harness import network, wire
from harness.promise import check_promise, mark_expected_failure, mark_slow
from harness.support import check_condition, start_thread

PARTITION_COUNT = 1000
LOST_CONSUMER_COUNT = 16


def test_commits_of_unreachable_consumers(cluster):
    """16 consumers of 1,000 partitions commit, and their responses are dropped."""
    cluster.initialize(3, 1)
    cluster.create_topic("auth", PARTITION_COUNT)
    wire.create_consumer_group(cluster, "healthy", "auth", 100)
    node = cluster.get_leader()
    connections = [wire.KafkaConnection(node, 60) for _ in range(LOST_CONSUMER_COUNT)]
    for index, connection in enumerate(connections):
        is_stored = connection.commit_offsets(f"lost-{index}", "auth", PARTITION_COUNT)
        check_condition(is_stored, f"The first commit has failed: index={index}")
    time.sleep(1)
    ports = ",".join(str(connection.socket.getsockname()[1]) for connection in connections)
    if not cluster.is_control:
        condition = f"tcp dport {{{ports}}} ip length != 52"
        network.set_rules([network.create_drop_rule([node.node_id], [254], condition)])
    for index, connection in enumerate(connections):
        start_thread(connection.commit_offsets, f"lost-{index}", "auth", PARTITION_COUNT)
    time.sleep(1)
    start_time = time.monotonic()
    with wire.KafkaConnection(node, 60) as connection:
        is_stored = connection.commit_offsets("healthy", "auth", 100)
    seconds = round(time.monotonic() - start_time, 1)
    check_promise(is_stored and seconds < 10, "a commit within 10 s", f"{is_stored=} {seconds=}")


def check_large_fetch(cluster, stalled_client_id):
    """20 readers stop reading their sockets, while another fetches 100 KB at a time."""

    def stall_readers():
        connections = [wire.KafkaConnection(leader, client_id=stalled_client_id) for _ in range(20)]
        for connection in connections:
            for _ in range(100):
                connection.send_request(wire.FETCH, 4, wire.encode_fetch("backlog", [0], 0, 0))
        return connections

    def measure_fetch():
        start_time = time.monotonic()
        while not reader.fetch_values("auth", 0, 0):
            check_condition(time.monotonic() - start_time < 30, "No Fetch returns records")
        return round(time.monotonic() - start_time, 2)

    cluster.initialize(3, 1)
    cluster.run_command("topic create auth backlog")
    cluster.append_megabytes("backlog", 5)
    wire.append_values(cluster, 0, wire.create_values("large", 1, 100_000))
    leader = cluster.get_leader()
    reader = wire.KafkaConnection(leader, 30, client_id="reader")
    measure_fetch()
    for connection in [] if cluster.is_control else stall_readers():
        cluster.before_kill.enter_context(connection)
    time.sleep(0.5)
    max_seconds = max(measure_fetch() for _ in range(20))
    check_promise(max_seconds < 1, "each Fetch returns within 1 s", f"{max_seconds=}")


@mark_slow
def test_large_fetch_beside_stalled_readers(cluster):
    check_large_fetch(cluster, stalled_client_id="stalled")


@mark_slow
@mark_expected_failure
def test_large_fetch_with_client_id_of_stalled_readers(cluster):
    check_large_fetch(cluster, stalled_client_id="reader")


def measure_local_lookups(cluster, request_count):
    """Each request looks up 8 moved partitions while the holders of their history are paused."""

    def look_up_timestamps(topic, indexes):
        partitions = [struct.pack(">iq", index, 0) for index in indexes]
        body = struct.pack(">i", -1) + wire.encode_topic(topic, partitions)
        with wire.KafkaConnection(cluster.get_leader(1), 60) as connection:
            response = connection.call_api(wire.LIST_OFFSETS, 1, body)
        return struct.unpack_from(">h", response, 14 + len(topic))[0]

    def look_up_repeatedly():
        while True:
            look_up_timestamps("auth", moved_indexes)

    cluster.initialize(6, 2)
    cluster.create_topic("auth", 16)
    moved_indexes = [
        entry["index"] for entry in cluster.list_partitions("auth") if entry["group"] == 2
    ]
    local_index = cluster.find_partition("auth", 1)
    wire.append_values(cluster, local_index, [b"value"])
    for index in moved_indexes * 8:
        wire.append_values(cluster, index, wire.create_values("history", 50, 10_000))
    cluster.run_command("config set max_transfer_rate 1M")
    names = [f"auth:{index}" for index in moved_indexes]
    cluster.submit_operation(type="move", partitions=names, to_group=1)
    time.sleep(3)
    if not cluster.is_control:
        for node_id in (4, 5, 6):
            cluster.nodes[node_id].pause_process()
    for _ in range(request_count):
        start_thread(look_up_repeatedly)
    time.sleep(1)
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        error_code = look_up_timestamps("auth", [local_index])
        durations.append((error_code, round(time.monotonic() - start_time, 1)))
    return durations


def test_timestamp_lookup_of_unreachable_history(cluster):
    durations = measure_local_lookups(cluster, 1)
    check_promise(max(seconds for _, seconds in durations) < 2, "lookups within 2 s", durations)


@mark_slow
def test_two_timestamp_lookups_of_unreachable_history(cluster):
    durations = measure_local_lookups(cluster, 2)
    check_promise(max(seconds for _, seconds in durations) < 1, "lookups within 1 s", durations)
