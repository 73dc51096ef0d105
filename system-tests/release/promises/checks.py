"""Checks of compaction, copies and permissions. audit/checker.py describes what a check yields."""

from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from operator import attrgetter

import checker
from checker import History, LowerBounds
from group_checks import RunningMaximum, check_register
from history import TOPIC, OffsetCommit, OffsetFetch, group_by
from release.promises.events import (
    BACKUP,
    MIRROR,
    PRIMARY,
    TOMBSTONE_RETENTION_SECONDS,
    Access,
    CopyAppend,
    CopyCommit,
    CopyEnd,
    CopyLog,
    KeyedAppend,
    KeyedScan,
)

MIN_RESTORE_GAP = 5 * 10**11
PROMOTION_GAPS = range(MIN_RESTORE_GAP, 9 * 10**11)
Results = Iterator[str | None]


def list_source_events(history: History, event_type: type, source: str) -> list:
    return [event for event in history.events_by_type[event_type] if event.source == source]


def check_move_pause(history: History) -> Results:
    """The bound does not cover kafkajs."""
    for interval in history.intervals:
        for latency, append in checker.list_latencies(history, interval):
            if interval.fault is None and append.producer != "kafkajs":
                is_timely = latency <= checker.MAX_MOVE_PAUSE_SECONDS
                yield None if is_timely else f"{latency=:.3f} s for {append}"


def check_keyed_offsets(history: History) -> Results:
    """One idempotent producer appends, so its results have consecutive offsets."""
    appends = group_by(history.events_by_type[KeyedAppend], attrgetter("partition"))
    for partition_appends in appends.values():
        for index, append in enumerate(partition_appends):
            yield None if append.offset == index else f"expected offset={index}: {append}"


def find_scan_violation(scan: KeyedScan, appends: list[KeyedAppend], bound: float) -> str | None:
    """The index of an element of `appends` is its offset."""
    offsets = [offset for offset, _, _ in scan.records]
    end_offset = offsets[-1] + 1 if offsets else 0
    if any(first >= second for first, second in pairwise(offsets)):
        return "the offsets do not increase"
    if not bound <= end_offset <= len(appends):
        return f"{end_offset=} is outside {bound}..{len(appends)}"
    for offset, key, digest in scan.records:
        if (key, digest) != (appends[offset].key, appends[offset].digest):
            return f"the record at {offset=} differs from {appends[offset]}"
    if scan.duration_seconds >= TOMBSTONE_RETENTION_SECONDS:
        return None
    state = {key: digest for _, key, digest in scan.records}
    expected = {append.key: append.digest for append in appends[:end_offset]}
    keys = [key for key, digest in expected.items() if state.get(key) != digest]
    return f"{end_offset=} has wrong values for keys={keys[:5]}" if keys else None


def check_keyed_scans(source: str, history: History) -> Results:
    appends = group_by(history.events_by_type[KeyedAppend], attrgetter("partition"))
    bounds = {
        partition: RunningMaximum((a.end_time, index + 1) for index, a in enumerate(entries))
        for partition, entries in appends.items()
    }
    for scan in list_source_events(history, KeyedScan, source):
        bound = bounds[scan.partition].get_maximum(scan.bound_time)
        violation = find_scan_violation(scan, appends[scan.partition], bound)
        yield violation and f"{scan._replace(records=[])}: {violation}"


def check_cleaner_coverage(history: History) -> Results:
    """The last scan of each partition must lack a value and a tombstone."""
    appends = group_by(history.events_by_type[KeyedAppend], attrgetter("partition"))
    scans = sorted(list_source_events(history, KeyedScan, PRIMARY), key=attrgetter("bound_time"))
    for partition, scan in {scan.partition: scan for scan in scans}.items():
        offsets = {offset for offset, _, _ in scan.records}
        kinds = {a.digest is None for a in appends[partition] if a.offset not in offsets}
        yield None if len(kinds) == 2 else f"{partition=} has lost no value or no tombstone"


def check_copied_logs(source: str, history: History) -> Results:
    bounds = LowerBounds(history)
    stored_digests = {log.partition: log.digests for log in history.first_logs}
    for log in list_source_events(history, CopyLog, source):
        bound, record_count = bounds.get_bound(log.partition, log.bound_time), len(log.offsets)
        description = f"partition={log.partition} {record_count=} end_offset={log.end_offset}"
        if log.offsets != list(range(record_count)):
            yield f"not dense: {description}"
        elif log.digests != stored_digests[log.partition][:record_count]:
            yield f"no prefix of the stored log: {description}"
        else:
            yield None if record_count >= bound else f"expected {bound} records: {description}"


def check_reported_lag(history: History) -> Results:
    bounds = LowerBounds(history)
    for end in history.events_by_type[CopyEnd]:
        bound = bounds.get_bound(end.partition, end.bound_time)
        yield None if end.end_offset >= bound else f"expected end_offset={bound}: {end}"


def count_copied_records(source: str, history: History) -> dict[int, int]:
    return {log.partition: len(log.offsets) for log in list_source_events(history, CopyLog, source)}


def check_copied_commits(source: str, history: History) -> Results:
    """A copy answers like a fetch from `bound_time` on. A promotion lowers offsets to the end."""
    commits = group_by(history.events_by_type[OffsetCommit], attrgetter("group", "partition"))
    ends = count_copied_records(source, history)
    for copy in list_source_events(history, CopyCommit, source):
        sources, end_offset = commits[copy.group, copy.partition], ends[copy.partition]
        if source == MIRROR and copy.offset > end_offset:
            yield f"beyond {end_offset=}: {copy}"
        elif copy.offset == end_offset and any(commit.offset > end_offset for commit in sources):
            yield None
        else:
            fetch = OffsetFetch(source, copy.group, TOPIC, *copy[2:])
            yield from check_register(sources, [fetch])


def check_copy_appends(source: str, history: History) -> Results:
    """The end offset of a copy is already above its gap, which grows with the age of a backup."""
    logs = {log.partition: log for log in list_source_events(history, CopyLog, source)}
    for append in list_source_events(history, CopyAppend, source):
        end_offset = logs[append.partition].end_offset
        gap = end_offset - len(logs[append.partition].offsets)
        has_expected_gap = gap in PROMOTION_GAPS if source == MIRROR else gap >= MIN_RESTORE_GAP
        is_at_end = (append.offset, append.end_offset) == (end_offset, end_offset + 1)
        yield None if has_expected_gap and is_at_end else f"{gap=} {end_offset=} {append}"


def check_access(history: History) -> Results:
    for access in history.events_by_type[Access]:
        yield f"served: {access}" if access.is_served else None


AUDIT_PROMISE_NAMES = (
    "P1 P2-dense P2-order P3 P4-owner P4-answer P5 idempotence producer-order refusal"
    " integrity consumers error-codes recovery no-crash group-offsets"
    " group-delivery faults"
).split()
PROMISES = [
    *(promise for promise in checker.PROMISES if promise[0] in AUDIT_PROMISE_NAMES),
    (
        "P4-pause",
        "without failures, an operation delays an append by at most 2 s",
        check_move_pause,
    ),
    ("availability", "a group with a majority serves", checker.check_majority_suffices),
    ("membership", "no membership has four voters", None),
    ("operations", "every accepted operation succeeds", None),
    ("keyed-offsets", "appends to a compacted topic get consecutive offsets", check_keyed_offsets),
    ("compaction", "a scan has each key's latest value", partial(check_keyed_scans, PRIMARY)),
    ("cleaner", "the cleaner has removed values and tombstones", check_cleaner_coverage),
    ("permissions", "a missing or revoked permission is enforced", check_access),
    ("mirror-lag", "the target has all that the reported lag implies", check_reported_lag),
    ("mirror-writes", "the target refuses appends until its promotion", None),
    ("mirror-command", "the mirror exits only after the promotion, with 0", None),
    ("backup-command", "a backup verifies, and --follow and a restore continue", None),
    *(
        (f"{source}-{name}", f"the {source} {statement}", partial(check, source))
        for source in (MIRROR, BACKUP)
        for name, statement, check in (
            ("records", "has a prefix with all earlier appends", check_copied_logs),
            ("keys", "has each key's latest value", check_keyed_scans),
            ("commits", "has all earlier commits", check_copied_commits),
            ("appends", "continues at the documented offset", check_copy_appends),
        )
    ),
]
