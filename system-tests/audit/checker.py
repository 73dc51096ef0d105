"""Checks a history against the promises of docs/guarantees.md.

A check yields one item per comparison: None if it passed, otherwise the violation's description.
"""

from bisect import bisect_left
from collections import Counter
from itertools import accumulate, pairwise
from operator import attrgetter
from typing import NamedTuple

from group_checks import check_committed_offsets, check_generations, check_group_delivery
from history import (
    ACKNOWLEDGED,
    REFUSED,
    Append,
    ClockJump,
    EndOffset,
    Interval,
    Observation,
    Outage,
    PlannedFault,
    Read,
    Seek,
    SegmentRepair,
    StoredLog,
    group_by,
)
from topic_checks import (
    check_expiry,
    check_recreated_offsets,
    check_recreated_records,
    check_retention,
    check_timestamps,
)

MAX_MOVE_PAUSE_SECONDS = 2.0


class History:
    def __init__(self, events):
        events = list(events)
        by_type = group_by(events, type)
        self.events_by_type = by_type
        self.appends = by_type[Append]
        self.end_offsets = by_type[EndOffset]
        self.stored_logs = by_type[StoredLog]
        self.outages = by_type[Outage]
        self.intervals = by_type[Interval]
        self.observations = by_type[Observation]
        self.reader_events = [event for event in events if isinstance(event, Seek | Read)]
        self.append_by_digest = {append.digest: append for append in self.appends}
        self.first_logs = [log for log in self.stored_logs if log.scan_index == 0]
        self.digest_by_offset = {
            log.partition: dict(zip(log.offsets, log.digests)) for log in self.first_logs
        }
        self.offset_by_digest = {
            digest: offset
            for log in self.first_logs
            for offset, digest in zip(log.offsets, log.digests)
        }
        self.acknowledged = [
            self._complete_offset(append)
            for append in self.appends
            if append.outcome == ACKNOWLEDGED
        ]

    def _complete_offset(self, append):
        """Gives an append without an offset its stored one, or -1, so every check covers it."""
        if append.offset is not None:
            return append
        return append._replace(offset=self.offset_by_digest.get(append.digest, -1))

    def get_stored_digest(self, partition, offset):
        return self.digest_by_offset.get(partition, {}).get(offset)


class LowerBounds:
    """The highest end offset that a result had revealed before a given time, per partition."""

    def __init__(self, history):
        samples = [(a.partition, a.end_time, a.offset + 1) for a in history.acknowledged]
        samples += [(e.partition, e.end_time, e.end_offset) for e in history.end_offsets]
        self._series = {
            partition: ([row[1] for row in rows], list(accumulate((row[2] for row in rows), max)))
            for partition, rows in group_by(sorted(samples), lambda row: row[0]).items()
        }

    def get_bound(self, partition, time):
        times, bounds = self._series.get(partition, ([], []))
        count = bisect_left(times, time)
        return bounds[count - 1] if count else 0


def check_durability(history):
    for append in history.acknowledged:
        is_stored = history.get_stored_digest(append.partition, append.offset) == append.digest
        stored_offset = history.offset_by_digest.get(append.digest)
        yield None if is_stored else f"stored_offset={stored_offset} for {append}"
    first_digests = {log.partition: log.digests for log in history.first_logs}
    for log in history.stored_logs:
        # An append with an unknown outcome can commit late, so a later scan can be longer.
        expected = first_digests.get(log.partition, [])
        is_equal = log.digests[: len(expected)] == expected
        yield (
            None
            if is_equal
            else f"scan_index={log.scan_index} differs in partition={log.partition}"
        )


def check_dense_offsets(history):
    for log in history.stored_logs:
        is_dense = log.offsets == list(range(log.end_offset))
        yield (
            None
            if is_dense
            else (
                f"partition={log.partition} scan_index={log.scan_index} "
                f"end_offset={log.end_offset} record_count={len(log.offsets)}"
            )
        )


def check_real_time_order(history):
    bounds = LowerBounds(history)
    for append in history.acknowledged:
        bound = bounds.get_bound(append.partition, append.start_time)
        yield None if append.offset >= bound else f"earlier end_offset={bound} for {append}"


def check_linearizable_reads(history):
    bounds = LowerBounds(history)
    for query in history.end_offsets:
        bound = bounds.get_bound(query.partition, query.start_time)
        last = history.append_by_digest.get(
            history.get_stored_digest(query.partition, query.end_offset - 1)
        )
        if query.end_offset < bound:
            yield f"stale: earlier end_offset={bound} for {query}"
        elif query.end_offset > 0 and (last is None or last.start_time > query.end_time):
            yield f"covers a record that was not yet sent or is not stored: {query}"
        else:
            yield None


def check_single_owner(history):
    counts = Counter((append.partition, append.offset) for append in history.acknowledged)
    for (partition, offset), count in counts.items():
        yield (
            None if count == 1 else f"partition={partition} offset={offset} acknowledgments={count}"
        )


def list_latencies(history, interval):
    """Returns (latency, append) for the idempotent appends that were sent during `interval`."""
    return [
        (append.end_time - append.start_time, append)
        for append in history.appends
        if append.is_idempotent and interval.start_time <= append.start_time < interval.end_time
    ]


def check_move_pause(history):
    for interval in history.intervals:
        if interval.fault is None:
            for latency, append in list_latencies(history, interval):
                is_timely = append.outcome == ACKNOWLEDGED and latency <= MAX_MOVE_PAUSE_SECONDS
                yield None if is_timely else f"latency={latency:.3f} s for {append}"


def check_appends_complete(history):
    for append in history.appends:
        if append.is_idempotent:
            yield None if append.outcome == ACKNOWLEDGED else f"not acknowledged: {append}"


def find_served_partitions(history, outage):
    return {
        append.partition
        for append in history.acknowledged
        if outage.start_time < append.start_time and append.end_time < outage.end_time
    }


def check_majority_required(history):
    for outage in history.outages:
        served = find_served_partitions(history, outage)
        for partition in outage.partitions_without_majority:
            yield (
                f"partition={partition} acknowledged during {outage}"
                if partition in served
                else None
            )


def check_majority_suffices(history):
    for outage in history.outages:
        served = find_served_partitions(history, outage)
        for partition in outage.partitions_with_majority:
            yield None if partition in served else f"partition={partition} stalled during {outage}"


def check_no_duplicates(history):
    for log in history.stored_logs:
        for digest, count in Counter(log.digests).items():
            yield (
                None if count == 1 else f"count={count} for {history.append_by_digest.get(digest)}"
            )


def check_producer_order(history):
    stored = [
        a for a in history.appends if a.is_idempotent and a.digest in history.offset_by_digest
    ]
    for appends in group_by(stored, attrgetter("producer", "partition")).values():
        for first, second in pairwise(sorted(appends, key=attrgetter("start_time"))):
            is_ordered = (
                history.offset_by_digest[first.digest] < history.offset_by_digest[second.digest]
            )
            yield None if is_ordered else f"{first} is stored after {second}"


def check_refusals(history):
    for append in history.appends:
        if append.outcome == REFUSED:
            yield f"stored: {append}" if append.digest in history.offset_by_digest else None


def check_integrity(history):
    for log in history.stored_logs:
        for offset, digest in zip(log.offsets, log.digests):
            append = history.append_by_digest.get(digest)
            is_sent = append is not None and append.partition == log.partition
            yield None if is_sent else f"partition={log.partition} offset={offset} was never sent"


def check_consumers(history):
    positions = {}
    for event in history.reader_events:
        key = (event.reader, event.partition)
        if isinstance(event, Seek):
            positions[key] = event.offset
            continue
        for offset, digest in zip(event.offsets, event.digests):
            if offset != positions.get(key):
                yield f"{key} received offset={offset}, expected={positions.get(key)}"
            elif digest != history.get_stored_digest(event.partition, offset):
                yield f"{key} received a record at offset={offset} that is not stored there"
            else:
                yield None
            positions[key] = offset + 1


def check_segment_repairs(history):
    for repair in history.events_by_type[SegmentRepair]:
        yield None if repair.digest == repair.expected_digest else f"not repaired: {repair}"


def check_clock_jumps(history):
    for jump in history.events_by_type[ClockJump]:
        yield None if jump.has_taken_effect() else f"no effect: {jump}"


def check_fault_coverage(history):
    completed_faults = {interval.fault for interval in history.intervals}
    for (fault,) in history.events_by_type[PlannedFault]:
        yield None if fault in completed_faults else f"not completed: {fault=}"


# Name, statement and check. Observations with the same name count towards a promise.
PROMISES = [
    ("P1", "an acknowledged append is stored at its offset", check_durability),
    ("P2-dense", "offsets are dense", check_dense_offsets),
    ("P2-order", "offsets rise in real-time order", check_real_time_order),
    ("P3", "a read sees every earlier acknowledgment", check_linearizable_reads),
    ("P4-owner", "no offset is acknowledged twice", check_single_owner),
    (
        "P4-pause",
        "without failures, an operation delays an append by at most 2 s",
        check_move_pause,
    ),
    ("P4-answer", "every append of an idempotent producer is acknowledged", check_appends_complete),
    ("P5", "a group without a majority acknowledges nothing", check_majority_required),
    (
        "availability",
        "a group with a majority serves, also without the catalog",
        check_majority_suffices,
    ),
    ("idempotence", "no append is stored twice", check_no_duplicates),
    ("producer-order", "a producer's appends are stored in order", check_producer_order),
    ("refusal", "a refused append is not stored", check_refusals),
    ("integrity", "only records that were sent are stored, unchanged", check_integrity),
    ("consumers", "consumers receive the stored log without gaps or repeats", check_consumers),
    ("error-codes", "only documented, retriable errors are returned", None),
    ("membership", "a group never has four voters or two on one host", None),
    ("operations", "an operation takes effect once and has its stated result", None),
    ("topics", "a created topic survives", None),
    ("recovery", "the cluster heals and finishes operations by itself", None),
    ("no-crash", "no node exits by itself or breaks an invariant", None),
    ("segment-copies", "all copies of a segment are prefixes of one byte string", None),
    ("segment-repair", "a deleted segment file is restored", check_segment_repairs),
    ("group-offsets", "a fetched offset is the last committed one", check_committed_offsets),
    ("group-delivery", "a consumer group skips no record", check_group_delivery),
    ("generations", "a member of an earlier generation cannot commit", check_generations),
    (
        "new-records",
        "consumers of a recreated topic get exactly its records",
        check_recreated_records,
    ),
    ("new-offsets", "a recreated topic has only its own commits", check_recreated_offsets),
    ("retention", "no record is deleted before its age limit", check_retention),
    ("expiry", "old records are deleted, whatever their timestamps", check_expiry),
    (
        "timestamps",
        "records below the age limit are stored with their timestamps",
        check_timestamps,
    ),
    ("clock-jumps", "each clock jump shows in the node's log", check_clock_jumps),
    ("faults", "each fault was injected and repaired", check_fault_coverage),
]


class Verdict(NamedTuple):
    promise: str
    statement: str
    check_count: int
    violations: list[str]

    def get_status(self):
        if self.violations:
            return "FAIL"
        return "PASS" if self.check_count else "UNCHECKED"


def check_history(history, promises=PROMISES):
    observations = group_by(history.observations, attrgetter("promise"))
    unknown_names = observations.keys() - {name for name, _, _ in promises}
    if unknown_names:
        raise ValueError(f"Observations name unknown promises: {sorted(unknown_names)}")
    verdicts = []
    for name, statement, check in promises:
        results = [observation.violation for observation in observations[name]]
        results += check(history) if check else []
        violations = [result for result in results if result is not None]
        verdicts.append(Verdict(name, statement, len(results), violations))
    return verdicts
