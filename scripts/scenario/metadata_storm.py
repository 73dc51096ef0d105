"""The Metadata requests of many clients. Light clients of one process share their metadata, but
every stock client refreshes its own after a redirect, even if it follows the leader hint."""

import selectors
import socket
import struct
import time

from harness.support import check_condition

METADATA_API_KEY = 3
METADATA_VERSION = 12
MAX_READ_BYTES = 1 << 20
TIMEOUT_SECONDS = 30


def encode_request(topic):
    """Returns a request for one topic, whose name has fewer than 127 bytes."""
    header = struct.pack(">hhihB", METADATA_API_KEY, METADATA_VERSION, 0, -1, 0)
    # A compact array of one topic without an ID, then two false flags. No tagged fields.
    body = b"\x02" + bytes(16) + bytes([len(topic) + 1]) + topic.encode() + bytes(4)
    return struct.pack(">i", len(header) + len(body)) + header + body


class MetadataStorm:
    def __init__(self, addresses, topic, connection_count):
        self._request = encode_request(topic)
        self._addresses = addresses
        self._connection_count = connection_count
        self._connections = []
        self._buffer = bytearray(MAX_READ_BYTES)

    def open_connections(self):
        for index in range(self._connection_count):
            host, _, port = self._addresses[index % len(self._addresses)].rpartition(":")
            self._connections.append(socket.create_connection((host, port), TIMEOUT_SECONDS))

    def send_requests(self, duration_seconds):
        """Sends one request per connection, evenly over duration_seconds, and reads all answers."""
        start_time = time.monotonic()
        sent_count = 0
        with selectors.DefaultSelector() as selector:
            while sent_count < len(self._connections) or selector.get_map():
                elapsed_seconds = time.monotonic() - start_time
                check_condition(elapsed_seconds < TIMEOUT_SECONDS, "A Metadata request timed out")
                due_count = int(len(self._connections) * elapsed_seconds / duration_seconds)
                for connection in self._connections[sent_count:due_count]:
                    connection.sendall(self._request)
                    selector.register(connection, selectors.EVENT_READ)
                    sent_count += 1
                for key, _ in selector.select(0.001):
                    self._discard_response(selector, key)

    def close_connections(self):
        for connection in self._connections:
            connection.close()

    def _discard_response(self, selector, key):
        """The key's data is the number of bytes that remain, once the size has been read."""
        connection, remaining_bytes = key.fileobj, key.data
        if remaining_bytes is None:
            remaining_bytes = int.from_bytes(connection.recv(4), "big")
        # With MSG_TRUNC, Linux discards the bytes instead of copying them.
        received_bytes = connection.recv_into(self._buffer, 0, socket.MSG_TRUNC)
        check_condition(received_bytes, "A node closed the connection of a Metadata request")
        if received_bytes == remaining_bytes:
            selector.unregister(connection)
        else:
            selector.modify(connection, selectors.EVENT_READ, remaining_bytes - received_bytes)
