"""Checks a history with recoveries against docs/guarantees.md#after-a-recovery."""

from itertools import pairwise
from operator import attrgetter

from history import ACKNOWLEDGED, REFUSED, Recovery, group_by


def list_appends(history, start_time, end_time):
    return [append for append in history.appends if start_time <= append.start_time < end_time]


def compare_with_scan(history, scan_index, start_time, end_time):
    """Yields each acknowledged append of the interval, and whether the scan has it."""
    stored = {
        (log.partition, offset, digest)
        for log in history.stored_logs
        if log.scan_index == scan_index
        for offset, digest in zip(log.offsets, log.digests)
    }
    for append in list_appends(history, start_time, end_time):
        if append.outcome == ACKNOWLEDGED:
            yield append, (append.partition, append.offset, append.digest) in stored


def check_surviving_appends(history):
    for recovery in history.events_by_type[Recovery]:
        times = (recovery.start_time, recovery.fault_time)
        for append, is_stored in compare_with_scan(history, recovery.scan_index, *times):
            yield None if is_stored else f"scan_index={recovery.scan_index} lacks {append}"


def check_listed_losses(history):
    """Counts only lost appends, so a run without a loss leaves the promise unchecked."""
    for recovery in history.events_by_type[Recovery]:
        times = (recovery.fault_time, recovery.resume_time)
        for append, is_stored in compare_with_scan(history, recovery.scan_index, *times):
            if not is_stored:
                is_listed = append.partition in recovery.read_only_partitions
                yield None if is_listed else f"lost in a partition that is not listed: {append}"


def check_read_only_partitions(history):
    for recovery in history.events_by_type[Recovery]:
        for append in list_appends(history, recovery.recovered_time, recovery.resume_time):
            if append.partition in recovery.read_only_partitions:
                yield None if append.outcome == REFUSED else f"not refused: {append}"


def check_later_appends(history):
    for recovery in history.events_by_type[Recovery]:
        scan_index, times = recovery.scan_index + 1, (recovery.resume_time, recovery.end_time)
        idle_partitions = set(recovery.read_only_partitions)
        for append, is_stored in compare_with_scan(history, scan_index, *times):
            idle_partitions.discard(append.partition)
            yield None if is_stored else f"{scan_index=} lacks {append}"
        if idle_partitions:
            yield f"no append after the resumption: {scan_index=} {idle_partitions=}"


def check_scan_prefixes(history):
    for logs in group_by(history.stored_logs, attrgetter("partition")).values():
        for earlier, later in pairwise(sorted(logs)):
            expected = list(zip(earlier.offsets, earlier.digests))
            is_prefix = list(zip(later.offsets, later.digests))[: len(expected)] == expected
            violation = f"scan_index={later.scan_index} differs in partition={later.partition}"
            yield None if is_prefix else violation


def check_offset_reuse(history):
    """Compares all acknowledgments and scans, including the acknowledgments of lost appends."""
    appends = [append for append in history.appends if append.outcome == ACKNOWLEDGED]
    records = [(append.partition, append.offset, append.digest) for append in appends]
    for log in history.stored_logs:
        records += [(log.partition, *record) for record in zip(log.offsets, log.digests)]
    digests = {}
    for partition, offset, digest in records:
        is_reused = digests.setdefault((partition, offset), digest) != digest
        yield f"two records have {partition=} {offset=}" if is_reused else None


def check_record_origins(history):
    for log in history.stored_logs:
        for offset, digest in zip(log.offsets, log.digests):
            append = history.append_by_digest.get(digest)
            is_valid = append and append.partition == log.partition and append.outcome != REFUSED
            yield None if is_valid else f"partition={log.partition} {offset=} has {append=}"


RECOVERY_PROMISES = [
    ("survivors", "a survivor's records keep their offsets", check_surviving_appends),
    ("listed-losses", "only listed partitions lose appends", check_listed_losses),
    ("read-only", "a listed partition refuses appends until resumed", check_read_only_partitions),
    ("later-appends", "new appends are stored, also without the survivor", check_later_appends),
    ("fencing", "a record that was read is never replaced", check_scan_prefixes),
    ("no-reuse", "no offset is assigned twice", check_offset_reuse),
    ("integrity", "only records that were sent and not refused are stored", check_record_origins),
    ("error-codes", "only documented, retriable errors are returned", None),
    ("operations", "an operation takes effect once", None),
]
