"""Shows that the checks of release/promises accept a correct history, and that each can fail.

audit/test_checker.py does so for the checks that the scenario shares with the audit.
"""

from checker import History, check_history
from history import (
    ACKNOWLEDGED,
    NO_OFFSET,
    TOPIC,
    Append,
    Interval,
    Observation,
    OffsetCommit,
    StoredLog,
)
from release.promises.checks import MIN_RESTORE_GAP, PROMISES
from release.promises.events import (
    BACKUP,
    MIRROR,
    PRIMARY,
    Access,
    CopyAppend,
    CopyCommit,
    CopyEnd,
    CopyLog,
    KeyedAppend,
    KeyedScan,
)

# The index is the offset, and the time of the acknowledgment.
KEYED_RECORDS = [(0, "deleted", 1), (1, "deleted", None), (2, "kept", 2), (3, "kept", 3)]
KEYED_RECORDS += [(4, "last", 4)]
CLEANED_RECORDS = KEYED_RECORDS[3:]
COPIES = (MIRROR, BACKUP)


def create_events():
    """Returns a correct history by name. The copies lack the last of three appends."""
    events = {
        "interval": Interval(None, 0, 10),
        "log": StoredLog(0, 0, 3, [0, 1, 2], [10, 11, 12]),
        "access": Access("user", 1, "Produce", 1, False),
        "copy-end": CopyEnd(0, 2, 2),
        "primary-scan": KeyedScan(PRIMARY, 0, 5, 1, CLEANED_RECORDS),
    }
    for index in range(3):
        times = (index, index + 0.5)
        fields = (10 + index, *times, ACKNOWLEDGED, index, "")
        events[f"append-{index}"] = Append("java", True, 0, *fields)
        events[f"commit-{index}"] = OffsetCommit("group", TOPIC, 0, *times, index + 1, ACKNOWLEDGED)
    for offset, key, digest in KEYED_RECORDS:
        events[f"keyed-{offset}"] = KeyedAppend(0, key, digest, offset, offset)
    offset = 2 + MIN_RESTORE_GAP
    for source in COPIES:
        events |= {
            f"{source}-log": CopyLog(source, 0, 2, offset, [0, 1], [10, 11]),
            f"{source}-scan": KeyedScan(source, 0, 2, 1, KEYED_RECORDS[:3]),
            f"{source}-commit": CopyCommit(source, "group", 0, 2, 9, 2),
            f"{source}-append": CopyAppend(source, 0, offset, offset + 1),
        }
    return events


def list_broken_promises(events):
    verdicts = check_history(History(events), PROMISES)
    return [verdict.promise for verdict in verdicts if verdict.violations]


DEFECTS = [
    ("P4-pause", "append-2", {"end_time": 4.1}),
    ("keyed-offsets", "keyed-4", {"offset": 5}),
    ("keyed-offsets", "keyed-4", {"offset": None}),
    ("compaction", "primary-scan", {"records": KEYED_RECORDS[4:]}),
    ("compaction", "primary-scan", {"records": [KEYED_RECORDS[0], *CLEANED_RECORDS]}),
    ("compaction", "primary-scan", {"records": [KEYED_RECORDS[2], KEYED_RECORDS[4]]}),
    ("compaction", "primary-scan", {"records": [KEYED_RECORDS[3]]}),
    ("compaction", "primary-scan", {"records": [KEYED_RECORDS[3], *CLEANED_RECORDS]}),
    ("compaction", "primary-scan", {"records": [(2, "kept", 9), *CLEANED_RECORDS]}),
    ("compaction", "primary-scan", {"records": [*CLEANED_RECORDS, (5, "last", 4)]}),
    ("cleaner", "primary-scan", {"records": KEYED_RECORDS[1:]}),
    ("permissions", "access", {"is_served": True}),
    ("mirror-lag", "copy-end", {"end_offset": 1}),
    ("mirror-commits", "mirror-commit", {"offset": 3}),
    ("mirror-appends", "mirror-append", {"offset": 3, "end_offset": 4}),
    ("backup-appends", "backup-append", {"offset": 2, "end_offset": 3}),
    *(
        (f"{source}-{promise}", f"{source}-{name}", changes)
        for source in COPIES
        for promise, name, changes in (
            ("records", "log", {"bound_time": 3}),
            ("records", "log", {"digests": [10, 12]}),
            ("records", "log", {"offsets": [0, 2]}),
            ("keys", "scan", {"bound_time": 4}),
            ("keys", "scan", {"records": [KEYED_RECORDS[0], KEYED_RECORDS[2]]}),
            ("commits", "commit", {"offset": 1}),
            ("commits", "commit", {"offset": 0}),
            ("commits", "commit", {"offset": NO_OFFSET}),
            ("appends", "append", {"end_offset": 9}),
            ("appends", "log", {"end_offset": 3}),
            ("appends", "log", {"end_offset": 3 + MIN_RESTORE_GAP}),
        )
    ),
]


def test_correct_history_passes():
    assert list_broken_promises(create_events().values()) == []


def test_each_defect_breaks_only_its_promise():
    for promise, name, changes in DEFECTS:
        events = create_events()
        events[name] = events[name]._replace(**changes)
        assert list_broken_promises(events.values()) == [promise], (name, changes)


def test_copy_without_gap_breaks_its_promise():
    for source in COPIES:
        events = create_events()
        events[f"{source}-log"] = events[f"{source}-log"]._replace(end_offset=2)
        events[f"{source}-append"] = CopyAppend(source, 0, 2, 3)
        assert list_broken_promises(events.values()) == [f"{source}-appends"]


def test_failed_observation_breaks_its_promise():
    for promise in ("mirror-writes", "mirror-command", "backup-command"):
        events = [*create_events().values(), Observation(promise, "violation")]
        assert list_broken_promises(events) == [promise]


def test_empty_history_passes_no_check():
    assert {verdict.get_status() for verdict in check_history(History([]), PROMISES)} == {
        "UNCHECKED"
    }
