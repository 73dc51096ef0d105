"""Checks of consumer groups. checker.py describes what a check yields."""

import math
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise
from operator import attrgetter

from history import (
    ACKNOWLEDGED,
    NO_OFFSET,
    REFUSED,
    TOPIC,
    Generation,
    GroupEnd,
    OffsetCommit,
    OffsetFetch,
    Read,
    group_by,
)

get_offset_key = attrgetter("group", "topic", "partition")


class RunningMaximum:
    """The highest value among the (key, value) samples whose key is below a given one."""

    def __init__(self, samples: Iterable[tuple[float, float]]) -> None:
        rows = sorted(samples)
        self._keys = [key for key, _ in rows]
        self._maxima = list(accumulate((value for _, value in rows), max, initial=-math.inf))

    def get_maximum(self, key: float) -> float:
        return self._maxima[bisect_left(self._keys, key)]


def check_register(commits: list[OffsetCommit], fetches: list[OffsetFetch]) -> Iterator[str | None]:
    """Each fetch must return a commit that was not provably overwritten before the fetch began.

    A commit is known to have taken effect once it is acknowledged or fetched. It then overwrites
    those that were acknowledged before it began. One with an unknown outcome can take effect late.
    """
    commits_by_offset = group_by((c for c in commits if c.outcome != REFUSED), attrgetter("offset"))

    def list_sources(fetch: OffsetFetch) -> list[OffsetCommit]:
        return [c for c in commits_by_offset[fetch.offset] if c.start_time < fetch.end_time]

    samples = [(c.end_time, c.start_time) for c in commits if c.outcome == ACKNOWLEDGED]
    for fetch in fetches:
        if sources := list_sources(fetch):
            samples.append((fetch.end_time, min(commit.start_time for commit in sources)))
    overwrite_times = RunningMaximum(samples)
    for fetch in fetches:
        overwrite_time = overwrite_times.get_maximum(fetch.start_time)
        sources = list_sources(fetch)
        if fetch.offset == NO_OFFSET:
            yield None if overwrite_time == -math.inf else f"lost offset: {fetch}"
        elif not sources:
            yield f"never committed: {fetch}"
        elif all(c.outcome == ACKNOWLEDGED and c.end_time < overwrite_time for c in sources):
            yield f"stale: {overwrite_time=} for {fetch}"
        else:
            yield None


def check_fetches(history, fetches: Iterable[OffsetFetch]) -> Iterator[str | None]:
    commits = group_by(history.events_by_type[OffsetCommit], get_offset_key)
    for key, key_fetches in group_by(fetches, get_offset_key).items():
        yield from check_register(commits[key], key_fetches)


def check_committed_offsets(history) -> Iterator[str | None]:
    fetches = history.events_by_type[OffsetFetch]
    return check_fetches(history, (fetch for fetch in fetches if fetch.topic == TOPIC))


def check_group_delivery(history) -> Iterator[str | None]:
    reads = group_by(
        history.events_by_type[Read], lambda read: (read.reader.split("/")[0], read.partition)
    )
    for end in history.events_by_type[GroupEnd]:
        skipped = set(range(end.end_offset)).difference(
            *(read.offsets for read in reads[end.group, end.partition])
        )
        yield f"{len(skipped)} skipped from offset={min(skipped)}: {end}" if skipped else None


def check_generations(history) -> Iterator[str | None]:
    commits = group_by(history.events_by_type[OffsetCommit], attrgetter("group"))
    for group, events in group_by(history.events_by_type[Generation], attrgetter("group")).items():
        for first, second in pairwise(sorted(events, key=attrgetter("end_time"))):
            if second.generation <= first.generation:
                yield f"{second} follows {first}"
        generations = RunningMaximum((event.end_time, event.generation) for event in events)
        for commit in commits[group]:
            if commit.generation < generations.get_maximum(commit.start_time):
                yield f"stale generation: {commit}" if commit.outcome == ACKNOWLEDGED else None
