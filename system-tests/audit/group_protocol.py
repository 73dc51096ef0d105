"""Consumer group requests that no stock client sends: to a wrong node, or of an old generation."""

import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from io import BytesIO
from itertools import count

from history import (
    ACKNOWLEDGED,
    REFUSED,
    TOPIC,
    UNKNOWN,
    Generation,
    OffsetCommit,
    OffsetFetch,
    Recorder,
)
from unrouted_client import (
    TIMEOUT_SECONDS,
    encode_topic,
    read_fields,
    read_partition_count,
    send_request,
)

OFFSET_COMMIT, OFFSET_FETCH, FIND_COORDINATOR, JOIN_GROUP, SYNC_GROUP = 8, 9, 10, 11, 14
LOAD_IN_PROGRESS, COORDINATOR_NOT_AVAILABLE, NOT_COORDINATOR = 14, 15, 16
ILLEGAL_GENERATION, UNKNOWN_MEMBER_ID = 22, 25
COORDINATOR_ERRORS = {LOAD_IN_PROGRESS, COORDINATOR_NOT_AVAILABLE, NOT_COORDINATOR}
SESSION_TIMEOUT_MS, REBALANCE_TIMEOUT_MS = 120_000, 2000
FETCHES_PER_SECOND = 50

GENERATION_GROUP = "generations"
ACTIVE_GROUPS = [f"active-{index}" for index in range(4)]
IDLE_GROUPS = [f"idle-{index}" for index in range(4)]


def encode_string(text: str) -> bytes:
    return struct.pack(">h", len(text)) + text.encode()


def read_string(stream: BytesIO) -> str:
    (length,) = read_fields(stream, ">h")
    return stream.read(max(length, 0)).decode()


def call_port(port: int, api_key: int, version: int, body: bytes) -> BytesIO:
    """Sends one request on a new connection. Raises OSError if there is no response."""
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection:
        response = send_request(connection, api_key, version, body)
    if response is None:
        raise ConnectionError(f"no response: {port=} {api_key=}")
    return response


def find_coordinator(port: int, group: str) -> int:
    """Returns the coordinator's port. Raises OSError if the node at `port` knows none."""
    response = call_port(port, FIND_COORDINATOR, 0, encode_string(group))
    error, _ = read_fields(response, ">hi")
    if error:
        raise ConnectionError(f"FindCoordinator failed: {group=} {error=}")
    read_string(response)
    return read_fields(response, ">i")[0]


def fetch_offset(port: int, group: str, recorder: Recorder) -> None:
    body = encode_string(group) + encode_topic([struct.pack(">i", 0)])
    start_time = time.monotonic()
    try:
        response = call_port(port, OFFSET_FETCH, 1, body)
    except OSError:
        return
    times = (start_time, time.monotonic())
    read_partition_count(response)
    _, offset = read_fields(response, ">iq")
    read_string(response)
    (error,) = read_fields(response, ">h")
    if error:
        description = f"OffsetFetch {port=} {error=} {times=}"
        recorder.record_check("error-codes", error in COORDINATOR_ERRORS, description)
    else:
        recorder.record_event(OffsetFetch(f"port-{port}", group, TOPIC, 0, *times, offset))


def run_unrouted_offset_client(context, recorder: Recorder) -> None:
    """Fetches committed offsets from random nodes, which include former coordinators."""
    generator = random.Random(f"{context.seed}/{context.name}")
    futures = []
    with ThreadPoolExecutor(max_workers=256) as executor:
        while not context.stop_event.wait(1 / FETCHES_PER_SECOND):
            group = generator.choice([GENERATION_GROUP, *ACTIVE_GROUPS, *IDLE_GROUPS])
            port = generator.choice(context.list_ports())
            futures.append(executor.submit(fetch_offset, port, group, recorder))
    for future in futures:
        future.result()


class RejoiningMember:
    """The only member of GENERATION_GROUP."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._member_id = ""
        self._counter = count(1)

    def join_group(self, port: int) -> int | None:
        """Forces a rebalance with new metadata. Returns the generation, or None after an error."""
        body = (
            encode_string(GENERATION_GROUP)
            + struct.pack(">ii", SESSION_TIMEOUT_MS, REBALANCE_TIMEOUT_MS)
            + encode_string(self._member_id)
            + encode_string("audit")
            + struct.pack(">i", 1)
            + encode_string("audit")
            + struct.pack(">iq", 8, next(self._counter))
        )
        response = call_port(port, JOIN_GROUP, 1, body)
        error, generation = read_fields(response, ">hi")
        if error:
            if error == UNKNOWN_MEMBER_ID:
                self._member_id = ""
            return None
        _protocol, _leader_id, self._member_id = (read_string(response) for _ in range(3))
        assignments = struct.pack(">i", 1) + encode_string(self._member_id) + struct.pack(">i", 0)
        response = call_port(port, SYNC_GROUP, 0, self._encode_member(generation) + assignments)
        if read_fields(response, ">h") != (0,):
            return None
        self._recorder.record_event(Generation(GENERATION_GROUP, generation, time.monotonic()))
        return generation

    def commit_offset(self, port: int, generation: int) -> None:
        offset = next(self._counter)
        entry = struct.pack(">iq", 0, offset) + encode_string("")
        body = self._encode_member(generation) + struct.pack(">q", -1) + encode_topic([entry])
        start_time = time.monotonic()
        outcome = UNKNOWN
        try:
            response = call_port(port, OFFSET_COMMIT, 2, body)
            read_partition_count(response)
            _, error = read_fields(response, ">ih")
            outcomes = {0: ACKNOWLEDGED, ILLEGAL_GENERATION: REFUSED, UNKNOWN_MEMBER_ID: REFUSED}
            outcome = outcomes.get(error, UNKNOWN)
        finally:
            times = (start_time, time.monotonic())
            self._recorder.record_event(
                OffsetCommit(GENERATION_GROUP, TOPIC, 0, *times, offset, outcome, generation)
            )

    def _encode_member(self, generation: int) -> bytes:
        return (
            encode_string(GENERATION_GROUP)
            + struct.pack(">i", generation)
            + encode_string(self._member_id)
        )


def run_stale_generation_client(context, recorder: Recorder) -> None:
    """Commits with each new generation, and then with the previous one."""
    generator = random.Random(f"{context.seed}/{context.name}")
    member = RejoiningMember(recorder)
    generation = None
    while not context.stop_event.wait(0.1):
        try:
            port = find_coordinator(generator.choice(context.list_ports()), GENERATION_GROUP)
            if generation is not None:
                # After a failover, this is the first request that the new coordinator receives.
                member.commit_offset(port, generation - 1)
            if (new_generation := member.join_group(port)) is not None:
                generation = new_generation
                member.commit_offset(port, generation)
        except OSError:
            continue  # The node is unavailable.
