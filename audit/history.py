"""The events that clients and the driver record, stored as one JSON array per line.

Times are seconds of CLOCK_MONOTONIC, which all processes of a machine share. A start time is taken
before a call and an end time after its result, so each interval contains the real one.
"""

import hashlib
import json
import threading
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

TOPIC = "audit"
PARTITION_COUNT = 48

ACKNOWLEDGED = "acknowledged"
REFUSED = "refused"
UNKNOWN = "unknown"


class Append(NamedTuple):
    """One record. `is_idempotent` producers retry it and promise the order of `start_time`.

    `offset` is None if librdkafka inferred the acknowledgment from that of a later batch.
    """

    producer: str
    is_idempotent: bool
    partition: int
    digest: int
    start_time: float
    end_time: float
    outcome: str
    offset: int | None
    error: str


class EndOffset(NamedTuple):
    client: str
    partition: int
    start_time: float
    end_time: float
    end_offset: int


class Seek(NamedTuple):
    reader: str
    partition: int
    offset: int


class Read(NamedTuple):
    """Records of one partition, in the order in which `reader` received them."""

    reader: str
    partition: int
    offsets: list[int]
    digests: list[int]


class StoredLog(NamedTuple):
    """A partition from its start to `end_offset`, read after all producers have ended."""

    scan_index: int
    partition: int
    end_offset: int
    offsets: list[int]
    digests: list[int]


class Outage(NamedTuple):
    """An interval with stopped nodes. A partition whose owner can change is in neither list."""

    start_time: float
    end_time: float
    partitions_without_majority: list[int]
    partitions_with_majority: list[int]


class Interval(NamedTuple):
    """The time during which `fault` was injected and repaired; None means no fault."""

    fault: str | None
    start_time: float
    end_time: float


class Observation(NamedTuple):
    """A check that the recording process evaluated itself. `violation` is None if it passed."""

    promise: str
    violation: str | None


EVENT_TYPES = {
    event_type.__name__: event_type
    for event_type in (Append, EndOffset, Seek, Read, StoredLog, Outage, Interval, Observation)
}


def compute_digest(value):
    """Returns the first 7 bytes of the SHA-256, which identify a record and verify its content."""
    return int.from_bytes(hashlib.sha256(value).digest()[:7], "big")


class Recorder:
    """Appends events to the file `name`.jsonl of `history_directory`. Thread-safe."""

    def __init__(self, history_directory, name):
        self._file = open(Path(history_directory) / f"{name}.jsonl", "w")
        self._lock = threading.Lock()

    def record_event(self, event):
        line = json.dumps([type(event).__name__, *event]) + "\n"
        with self._lock:
            self._file.write(line)

    def record_check(self, promise, has_passed, description):
        self.record_event(Observation(promise, None if has_passed else description))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._file.close()


def load_events(history_directory):
    for path in sorted(Path(history_directory).glob("*.jsonl")):
        with open(path) as lines:
            for line in lines:
                type_name, *fields = json.loads(line)
                yield EVENT_TYPES[type_name](*fields)


def group_by(events, get_key):
    groups = defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups
