"""The events that this scenario adds to those of audit/history.py, on the same clock.

A copy is a mirror's target or a restored backup. Its `bound_time` is the time before which, by the
product's own statement, it has every acknowledged append and commit.
"""

from typing import NamedTuple

import history

COMPACTED_TOPIC = "state"
COMPACTED_PARTITIONS = range(4)
RESTRICTED_TOPIC = "restricted"
TOMBSTONE_RETENTION_SECONDS = 40
PRIMARY, MIRROR, BACKUP = "primary", "mirror", "backup"


class KeyedAppend(NamedTuple):
    """A record of COMPACTED_TOPIC. `digest` is None for a tombstone, `offset` after an error."""

    partition: int
    key: str
    digest: int | None
    end_time: float
    offset: int | None


class KeyedScan(NamedTuple):
    """The (offset, key, digest) `records` of a partition of COMPACTED_TOPIC, up to its end."""

    source: str
    partition: int
    bound_time: float
    duration_seconds: float
    records: list[tuple[int, str, int | None]]


class CopyEnd(NamedTuple):
    """An end offset of the mirror's target, queried after a report of the lag."""

    partition: int
    bound_time: float
    end_offset: int


class CopyLog(NamedTuple):
    source: str
    partition: int
    bound_time: float
    end_offset: int
    offsets: list[int]
    digests: list[int]


class CopyCommit(NamedTuple):
    source: str
    group: str
    partition: int
    bound_time: float
    end_time: float
    offset: int


class CopyAppend(NamedTuple):
    """The first append to a copy that has become writable, and the end offset that followed."""

    source: str
    partition: int
    offset: int
    end_offset: int


class Access(NamedTuple):
    """A request of a user who lacks the permission for it at `start_time`."""

    user: str
    node_id: int
    api_name: str
    start_time: float
    is_served: bool


EVENT_TYPES = history.EVENT_TYPES | {
    event_type.__name__: event_type
    for event_type in (KeyedAppend, KeyedScan, CopyEnd, CopyLog, CopyCommit, CopyAppend, Access)
}
