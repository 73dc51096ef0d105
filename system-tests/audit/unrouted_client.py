"""A client whose routing is always stale: it sends each request to a random node, once.

Stock clients leave a former leader quickly and hide error codes behind retries. This one keeps
asking former leaders and owners, on a new connection per request, so that requests wait in the
sockets of a stopped leader and are the first that it sees when it continues.
"""

import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from io import BytesIO

from history import (
    ACKNOWLEDGED,
    PARTITION_COUNT,
    REFUSED,
    TOPIC,
    UNKNOWN,
    Append,
    EndOffset,
    compute_digest,
)

REQUESTS_PER_SECOND = 90
TIMEOUT_SECONDS = 10
PARTITIONS_PER_REQUEST = 16

PRODUCE, FETCH, LIST_OFFSETS = 0, 1, 2
LEADER_NOT_AVAILABLE, NOT_LEADER_OR_FOLLOWER, REQUEST_TIMED_OUT = 5, 6, 7
NOT_ENOUGH_REPLICAS, OFFSET_NOT_AVAILABLE = 19, 78
NOT_STORED_ERRORS = {LEADER_NOT_AVAILABLE, NOT_LEADER_OR_FOLLOWER, NOT_ENOUGH_REPLICAS}
FETCH_ERRORS = {NOT_LEADER_OR_FOLLOWER, OFFSET_NOT_AVAILABLE}


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def encode_batch(value):
    """Encodes one record without a producer ID. Its lengths must fit one-byte zigzag varints."""
    record = bytes([0, 0, 0, 1, len(value) * 2]) + value + b"\0"
    timestamp = int(time.time() * 1000)
    body = (
        struct.pack(">hiqqqhiiB", 0, 0, timestamp, timestamp, -1, -1, -1, 1, len(record) * 2)
        + record
    )
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


def encode_topic(partition_entries):
    header = struct.pack(
        f">ih{len(TOPIC)}si", 1, len(TOPIC), TOPIC.encode(), len(partition_entries)
    )
    return header + b"".join(partition_entries)


def read_fields(stream, layout):
    return struct.unpack(layout, stream.read(struct.calcsize(layout)))


def read_partition_count(stream):
    return read_fields(stream, f">ih{len(TOPIC)}si")[-1]


def send_request(connection, api_key, version, body):
    """Returns the body of the response, or None after a timeout or a closed connection."""
    try:
        connection.sendall(struct.pack(">ihhih", len(body) + 10, api_key, version, 1, -1) + body)
        with connection.makefile("rb") as stream:
            size, _ = read_fields(stream, ">ii")
            response = stream.read(size - 4)
    except (OSError, struct.error):
        return None
    return BytesIO(response) if len(response) == size - 4 else None


def send_produce(connection, client, partitions, recorder):
    values = {partition: random.randbytes(16) for partition in partitions}
    batches = {partition: encode_batch(value) for partition, value in values.items()}
    entries = [
        struct.pack(">ii", partition, len(batch)) + batch for partition, batch in batches.items()
    ]
    body = struct.pack(">hhi", -1, -1, TIMEOUT_SECONDS * 1000) + encode_topic(entries)
    start_time = time.monotonic()
    response = send_request(connection, PRODUCE, 3, body)
    times = (start_time, time.monotonic())
    results = dict.fromkeys(partitions, (UNKNOWN, -1, "no response"))
    for _ in range(read_partition_count(response) if response else 0):
        partition, error, offset, _ = read_fields(response, ">ihqq")
        outcome = ACKNOWLEDGED if error == 0 else REFUSED if error in NOT_STORED_ERRORS else UNKNOWN
        results[partition] = (outcome, offset, str(error))
        if error:
            is_documented = (outcome == REFUSED or error == REQUEST_TIMED_OUT) and offset == -1
            recorder.record_check(
                "error-codes", is_documented, f"Produce {client} {error=} {offset=} {times=}"
            )
    for partition, result in results.items():
        digest = compute_digest(values[partition])
        recorder.record_event(Append(client, False, partition, digest, *times, *result))


def send_list_offsets(connection, client, partitions, recorder):
    body = struct.pack(">i", -1) + encode_topic([struct.pack(">iq", p, -1) for p in partitions])
    start_time = time.monotonic()
    response = send_request(connection, LIST_OFFSETS, 1, body)
    times = (start_time, time.monotonic())
    for _ in range(read_partition_count(response) if response else 0):
        partition, error, _, end_offset = read_fields(response, ">ihqq")
        if error:
            is_documented = error in FETCH_ERRORS or error == LEADER_NOT_AVAILABLE
            recorder.record_check(
                "error-codes", is_documented, f"ListOffsets {client} {error=} {times=}"
            )
        else:
            recorder.record_event(
                EndOffset(f"{client}/list-offsets", partition, *times, end_offset)
            )


def send_fetch(connection, client, partitions, recorder):
    """Fetches offset 0, which is always in range, and records the high watermark."""
    entries = [struct.pack(">iqi", partition, 0, 1) for partition in partitions]
    body = struct.pack(">iiiib", -1, 100, 1, 1, 0) + encode_topic(entries)
    start_time = time.monotonic()
    response = send_request(connection, FETCH, 4, body)
    times = (start_time, time.monotonic())
    if response is None:
        return
    read_fields(response, ">i")
    for _ in range(read_partition_count(response)):
        partition, error, high_watermark, _, _, record_bytes = read_fields(response, ">ihqqii")
        response.read(max(record_bytes, 0))
        if error:
            recorder.record_check(
                "error-codes", error in FETCH_ERRORS, f"Fetch {client} {error=} {times=}"
            )
        else:
            recorder.record_event(EndOffset(f"{client}/fetch", partition, *times, high_watermark))


def call_node(send, port, partitions, recorder):
    try:
        connection = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
    except OSError:
        return  # Nothing was sent, so there is nothing to record.
    with connection:
        send(connection, f"port-{port}", partitions, recorder)


def run_unrouted_client(context, recorder):
    generator = random.Random(f"{context.seed}/{context.name}")
    futures = []
    with ThreadPoolExecutor(max_workers=512) as executor:
        while not context.stop_event.wait(1 / REQUESTS_PER_SECOND):
            send = generator.choice([send_produce, send_produce, send_list_offsets, send_fetch])
            port = generator.choice(context.list_ports())
            partitions = generator.sample(range(PARTITION_COUNT), PARTITIONS_PER_REQUEST)
            futures.append(executor.submit(call_node, send, port, partitions, recorder))
    for future in futures:
        future.result()
