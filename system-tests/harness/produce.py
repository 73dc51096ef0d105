"""Sends one Kafka Produce request without retries, to see exactly what one node answers."""

import dataclasses
import socket
import struct
import time

PRODUCE_API_KEY = 0
PRODUCE_VERSION = 3
NO_ERROR = 0
LEADER_NOT_AVAILABLE = 5
NOT_LEADER_OR_FOLLOWER = 6
REQUEST_TIMED_OUT = 7
REFUSAL_ERROR_CODES = (LEADER_NOT_AVAILABLE, NOT_LEADER_OR_FOLLOWER)

REQUEST_TIMEOUT_MILLIS = 2000
# A node that gives no answer within this time counts as silent.
SOCKET_TIMEOUT_SECONDS = 10


@dataclasses.dataclass(frozen=True)
class ProduceResult:
    error_code: int
    offset: int
    latency_millis: int


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_length(length):
    """Returns the zigzag varint of a length below 8,192."""
    high, low = divmod(2 * length, 128)
    return bytes([low | 128, high] if high else [low])


def encode_batch(value):
    """Returns a record batch with one record and no producer ID."""
    record = b"\0\0\0\1" + encode_length(len(value)) + value + b"\0"
    timestamp = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", 0, 0, timestamp, timestamp, -1, -1, -1, 1)
    body += encode_length(len(record)) + record
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


def send_produce_request(address, topic, partition_index, value):
    """Appends value with acks=all. Raises TimeoutError if the node stays silent."""
    name = topic.encode()
    batch = encode_batch(value)
    request = struct.pack(">hhih", PRODUCE_API_KEY, PRODUCE_VERSION, 1, 0)
    request += struct.pack(">hhiih", -1, -1, REQUEST_TIMEOUT_MILLIS, 1, len(name)) + name
    request += struct.pack(">iii", 1, partition_index, len(batch)) + batch
    host, _, port = address.rpartition(":")
    start_time = time.monotonic()
    with socket.create_connection((host, int(port)), SOCKET_TIMEOUT_SECONDS) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        with connection.makefile("rb") as stream:
            response = stream.read(int.from_bytes(stream.read(4), "big"))
    # The correlation ID, the topic count, the topic name, the partition count and the index.
    error_code, offset = struct.unpack_from(">hq", response, 4 + 4 + 2 + len(name) + 4 + 4)
    return ProduceResult(error_code, offset, round((time.monotonic() - start_time) * 1000))
