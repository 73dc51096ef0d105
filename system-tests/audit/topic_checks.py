"""Checks of retention and of recreated topics. checker.py describes what a check yields."""

from collections.abc import Iterator
from itertools import pairwise
from operator import attrgetter

from group_checks import RunningMaximum, check_fetches
from history import (
    AGE_LIMIT_SECONDS,
    EXPIRING_TOPIC,
    RECREATED_TOPIC,
    AgedAppend,
    AgedRecord,
    Incarnation,
    IncarnationRead,
    OffsetFetch,
    StartOffset,
    group_by,
)

# Ages lose up to 10 s in each move and restart, and stop while the catalog has no quorum.
MAX_EXPIRY_DELAY_SECONDS = 120
# A longer interval between two answers is an outage. Ages can exclude its overlap with a fault.
MIN_OUTAGE_SECONDS = 10

get_partition_key = attrgetter("topic", "partition")


def iterate_partitions(history) -> Iterator[tuple[int, list, list[StartOffset]]]:
    """Yields each partition's age limit, appends with a known offset, and start offsets."""
    appends = group_by(history.events_by_type[AgedAppend], get_partition_key)
    for key, queries in group_by(history.events_by_type[StartOffset], get_partition_key).items():
        yield AGE_LIMIT_SECONDS[key[0]], [a for a in appends[key] if a.offset is not None], queries


def check_retention(history) -> Iterator[str | None]:
    for limit_seconds, appends, queries in iterate_partitions(history):
        send_times = RunningMaximum((append.offset, append.start_time) for append in appends)
        for query in queries:
            age_seconds = query.end_time - send_times.get_maximum(query.start_offset)
            is_expired = age_seconds >= limit_seconds
            yield None if is_expired else f"deleted at {age_seconds=:.1f}: {limit_seconds=} {query}"


def exclude_outages(time: float, outages: list[tuple[float, float]]) -> float:
    return time - sum(min(time, end) - start for start, end in outages if start < time)


def check_expiry(history) -> Iterator[str | None]:
    faults = [interval for interval in history.intervals if interval.fault]
    for limit_seconds, appends, queries in iterate_partitions(history):
        outages = [
            (max(first.end_time, fault.start_time), min(second.start_time, fault.end_time))
            for first, second in pairwise(queries)
            if second.start_time - first.end_time > MIN_OUTAGE_SECONDS
            for fault in faults
            if fault.start_time < second.start_time and first.end_time < fault.end_time
        ]
        offsets = RunningMaximum((exclude_outages(a.end_time, outages), a.offset) for a in appends)
        for query in queries:
            query_time = exclude_outages(query.start_time, outages)
            append_deadline = query_time - limit_seconds - MAX_EXPIRY_DELAY_SECONDS
            if (offset := offsets.get_maximum(append_deadline)) >= 0:
                yield None if offset < query.start_offset else f"{offset=} has not expired: {query}"


def check_timestamps(history) -> Iterator[str | None]:
    get_record_key = attrgetter("topic", "partition", "digest")
    records = group_by(history.events_by_type[AgedRecord], get_record_key)
    for append in history.events_by_type[AgedAppend]:
        if append.topic != EXPIRING_TOPIC:
            stored_offsets = [record.offset for record in records[get_record_key(append)]]
            is_stored = len(stored_offsets) == 1 and append.offset in (None, *stored_offsets)
            yield None if is_stored else f"{stored_offsets=} for {append}"


def check_recreated_records(history) -> Iterator[str | None]:
    reads = group_by(history.events_by_type[IncarnationRead], attrgetter("incarnation"))
    end_offset = 0
    for incarnation, values, offsets in history.events_by_type[Incarnation]:
        first_offsets = {
            offset - index for index, offset in enumerate(offsets) if offset is not None
        }
        first_offset = min(first_offsets, default=end_offset)
        # Only a topic with a predecessor begins with a gap, which covers that one's offsets.
        is_unused = first_offset >= end_offset if end_offset else first_offset == 0
        is_dense = len(offsets) == len(values) and len(first_offsets) <= 1 and is_unused
        end_offset = first_offset + len(values)
        description = f"{incarnation=} expected_count={len(values)}"
        yield (
            None if is_dense else f"{description}: {len(offsets)} acknowledged from {offsets[:1]}"
        )
        for read in reads[incarnation]:
            records = list(zip(read.offsets, read.values))
            yield (
                None
                if records == list(enumerate(values, first_offset))
                else f"{description}: {read.reader} received {len(records)} from {records[:1]}"
            )


def check_recreated_offsets(history) -> Iterator[str | None]:
    fetches = history.events_by_type[OffsetFetch]
    return check_fetches(history, (f for f in fetches if f.topic.startswith(RECREATED_TOPIC)))
