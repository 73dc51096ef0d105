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

NO_OFFSET = -1
RECREATED_TOPIC = "recreated"
AGED_TOPIC, TIMESTAMPS_TOPIC, EXPIRING_TOPIC = "aged", "timestamps", "expiring"
AGE_LIMIT_SECONDS = {AGED_TOPIC: 30 * 86_400, TIMESTAMPS_TOPIC: 30 * 86_400, EXPIRING_TOPIC: 20}
CLOCK_TOLERANCE_SECONDS = 60


class Append(NamedTuple):
    """One record. `is_idempotent` producers retry it and promise the order of `start_time`.

    `offset` is None if librdkafka, with a short timeout, inferred the acknowledgment from that of
    a later batch.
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


class OffsetCommit(NamedTuple):
    """The `topic` of a recreated topic is "NAME#INCARNATION". Stock clients hide `generation`."""

    group: str
    topic: str
    partition: int
    start_time: float
    end_time: float
    offset: int
    outcome: str
    generation: int | None = None


class OffsetFetch(NamedTuple):
    client: str
    group: str
    topic: str
    partition: int
    start_time: float
    end_time: float
    offset: int


class Generation(NamedTuple):
    """A rebalance whose SyncGroup request has succeeded."""

    group: str
    generation: int
    end_time: float


class GroupEnd(NamedTuple):
    """The readers named "GROUP/MEMBER" must together receive every record below `end_offset`."""

    group: str
    partition: int
    end_offset: int


class AgedAppend(NamedTuple):
    """An acknowledged record of a topic with an age limit. `digest` covers its timestamp too."""

    topic: str
    partition: int
    digest: int
    start_time: float
    end_time: float
    offset: int | None


class AgedRecord(NamedTuple):
    """A record of a topic with an age limit, read after all producers have ended."""

    topic: str
    partition: int
    offset: int
    digest: int


class StartOffset(NamedTuple):
    topic: str
    partition: int
    start_time: float
    end_time: float
    start_offset: int


class Incarnation(NamedTuple):
    """The values sent to one incarnation of RECREATED_TOPIC, and the acknowledged offsets."""

    incarnation: int
    values: list[str]
    offsets: list[int | None]


class IncarnationRead(NamedTuple):
    """All records that `reader` received during one incarnation."""

    reader: str
    incarnation: int
    offsets: list[int]
    values: list[str]


class ClockJump(NamedTuple):
    """The requested offset of a node's wall clock, and that of a later timestamp in its log."""

    node_id: int
    offset_seconds: int
    measured_seconds: float | None

    def has_taken_effect(self) -> bool:
        return (
            self.measured_seconds is not None
            and abs(self.measured_seconds - self.offset_seconds) < CLOCK_TOLERANCE_SECONDS
        )


class SegmentRepair(NamedTuple):
    """The digest of a deleted segment file, and that of the same range after its repair."""

    path: str
    expected_digest: int
    digest: int | None


class PlannedFault(NamedTuple):
    fault: str


class Recovery(NamedTuple):
    """A lost majority. Its survivor has every append from before `fault_time`.

    The scan of `scan_index` precedes `resume_time`, and the next one follows the last append.
    """

    scan_index: int
    read_only_partitions: list[int]
    start_time: float
    fault_time: float
    recovered_time: float
    resume_time: float
    end_time: float


EVENT_TYPES = {
    event_type.__name__: event_type
    for event_type in (
        *(Append, EndOffset, Seek, Read, StoredLog, Outage, Interval, Observation),
        *(OffsetCommit, OffsetFetch, Generation, GroupEnd, AgedAppend, AgedRecord, StartOffset),
        *(Incarnation, IncarnationRead, ClockJump, SegmentRepair, PlannedFault, Recovery),
    )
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


def load_events(history_directory, event_types=EVENT_TYPES):
    for path in sorted(Path(history_directory).glob("*.jsonl")):
        with open(path) as lines:
            for line in lines:
                if not line.endswith("\n"):
                    yield Observation("recovery", f"{path.name} is truncated")
                    break
                type_name, *fields = json.loads(line)
                yield event_types[type_name](*fields)


def group_by(events, get_key):
    groups = defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups
