"""Records when each node's Metadata first shows a route, for a topic with partitions in every group."""

import socket
import struct
import threading
import time

TOPIC = "routes"
POLL_INTERVAL_SECONDS = 0.1
# Metadata version 7, without a client ID, for one topic and without automatic creation.
REQUEST = struct.pack(">hhihih", 3, 7, 0, -1, 1, len(TOPIC)) + TOPIC.encode() + b"\0"


def parse_routes(response):
    """Yields the partition index, the leader epoch and the leader of each partition that has one."""
    position = response.rindex(TOPIC.encode()) + len(TOPIC) + 1
    (partition_count,) = struct.unpack_from(">i", response, position)
    position += 4
    for _ in range(partition_count):
        _, index, leader, epoch = struct.unpack_from(">hiii", response, position)
        position += 14
        for _ in ("replicas", "in-sync replicas", "offline replicas"):
            position += 4 + 4 * struct.unpack_from(">i", response, position)[0]
        if leader > 0:
            yield index, epoch, leader


def open_connection(address, tls_context):
    connection = socket.create_connection(address)
    return tls_context.wrap_socket(connection, server_hostname=address[0]) if tls_context else connection


def poll_responses(address, tls_context):
    while True:
        try:
            with open_connection(address, tls_context) as connection:
                stream = connection.makefile("rb")
                while True:
                    connection.sendall(struct.pack(">i", len(REQUEST)) + REQUEST)
                    yield stream.read(struct.unpack(">i", stream.read(4))[0])
                    time.sleep(POLL_INTERVAL_SECONDS)
        except (OSError, struct.error):
            time.sleep(1)


def record_changes(directory, node_id, address, tls_context):
    """Writes the time, node, partition, epoch, leader and previous leader of each change."""
    known_routes, previous_response = {}, None
    with open(directory / "routes.log", "a", buffering=1) as output:
        for response in poll_responses(address, tls_context):
            received_time = time.time()
            if response == previous_response:
                continue
            previous_response = response
            for index, epoch, leader in parse_routes(response):
                known_epoch, known_leader = known_routes.get(index, (epoch, leader))
                known_routes[index] = epoch, leader
                if epoch != known_epoch:
                    output.write(f"{received_time:.3f} {node_id} {index} {epoch} {leader} {known_leader}\n")


def start_watcher(directory, node_id, address, tls_context):
    threading.Thread(target=record_changes, args=(directory, node_id, address, tls_context), daemon=True).start()
