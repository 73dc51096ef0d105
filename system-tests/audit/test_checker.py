"""Shows that the checker accepts a correct history and names the promise that a defect breaks."""

import tempfile
import unittest

import pytest

from checker import History, check_history
from history import (
    ACKNOWLEDGED,
    AGED_TOPIC,
    EXPIRING_TOPIC,
    NO_OFFSET,
    REFUSED,
    TIMESTAMPS_TOPIC,
    TOPIC,
    UNKNOWN,
    AgedAppend,
    AgedRecord,
    Append,
    ClockJump,
    EndOffset,
    Generation,
    GroupEnd,
    Incarnation,
    IncarnationRead,
    Interval,
    Observation,
    OffsetCommit,
    OffsetFetch,
    Outage,
    PlannedFault,
    Read,
    Recorder,
    Seek,
    SegmentRepair,
    StartOffset,
    StoredLog,
    load_events,
)

pytestmark = pytest.mark.ci

A, B, C, D = 101, 102, 103, 104


def create_append(digest, start_time, end_time, offset, outcome=ACKNOWLEDGED, is_idempotent=True):
    producer = "idempotent" if is_idempotent else "unrouted"
    return Append(producer, is_idempotent, 0, digest, start_time, end_time, outcome, offset, "")


def create_log(*digests, scan_index=0):
    return StoredLog(scan_index, 0, len(digests), list(range(len(digests))), list(digests))


def create_commit(offset, start_time, outcome=ACKNOWLEDGED, generation=None, topic=TOPIC):
    return OffsetCommit("group", topic, 0, start_time, start_time + 1, offset, outcome, generation)


def create_fetch(offset, start_time, topic=TOPIC):
    return OffsetFetch("client", "group", topic, 0, start_time, start_time + 0.1, offset)


def create_events(**changes):
    """Returns a correct history, in which `changes` replace or add the events of those names."""
    events = {
        "first": create_append(A, 1, 2, 0),
        "second": create_append(B, 3, 4, 1),
        "third": create_append(C, 3.5, 5, 2),
        "refused": create_append(D, 6, 7, -1, REFUSED, is_idempotent=False),
        "query": EndOffset("client", 0, 4.1, 4.2, 2),
        "log": create_log(A, B, C),
        "interval": Interval(None, 0, 10),
    }
    return list({**events, **changes}.values())


class CheckerTest(unittest.TestCase):
    def assert_failures(self, expected_promises, *added_events, **changes):
        verdicts = check_history(History([*create_events(**changes), *added_events]))
        self.assertEqual(
            set(expected_promises), {v.promise for v in verdicts if v.get_status() == "FAIL"}
        )

    def test_accepts_correct_history(self):
        read = Read("reader", 0, [1, 2], [B, C])
        self.assert_failures(
            [], seek=Seek("reader", 0, 1), read=read, outage=Outage(2.5, 4.5, [], [0])
        )

    def test_accepts_unknown_outcome_whether_stored_or_not(self):
        unknown = create_append(D, 6, 7, -1, UNKNOWN, is_idempotent=False)
        self.assert_failures([], refused=unknown)
        self.assert_failures([], refused=unknown, log=create_log(A, B, C, D))

    def test_detects_lost_record(self):
        self.assert_failures(["P1"], log=create_log(A, B))

    def test_checks_acknowledgment_without_offset(self):
        third = create_append(C, 4.5, 5, None)
        self.assert_failures([], third=third)
        self.assert_failures(["P1", "P2-order"], third=third, log=create_log(A, B))
        first = create_append(A, 1, 2, None, is_idempotent=False)
        second = create_append(B, 3, 4, 0)
        self.assert_failures(["P2-order"], first=first, second=second, log=create_log(B, A, C))

    def test_detects_record_lost_in_later_scan(self):
        self.assert_failures(["P1"], later_log=create_log(A, B, scan_index=1))

    def test_detects_duplicated_record(self):
        self.assert_failures(["idempotence"], log=create_log(A, B, C, C))

    def test_detects_reordered_pipelined_records(self):
        swapped = {"second": create_append(B, 3, 5, 2), "third": create_append(C, 3.5, 5, 1)}
        self.assert_failures(["producer-order"], **swapped, log=create_log(A, C, B))

    def test_detects_offset_below_earlier_acknowledgment(self):
        swapped = {
            "first": create_append(A, 1, 2, 1, is_idempotent=False),
            "second": create_append(B, 3, 4, 0),
        }
        self.assert_failures(["P2-order"], **swapped, log=create_log(B, A, C))

    def test_detects_offset_gap(self):
        log = StoredLog(0, 0, 4, [0, 1, 3], [A, B, C])
        self.assert_failures(["P2-dense"], third=create_append(C, 3.5, 5, 3), log=log)

    def test_detects_read_older_than_acknowledgment(self):
        self.assert_failures(["P3"], query=EndOffset("client", 0, 4.1, 4.2, 1))

    def test_detects_read_older_than_earlier_read(self):
        self.assert_failures(["P3"], earlier_query=EndOffset("client", 0, 3.6, 3.7, 3))

    def test_detects_read_beyond_stored_log(self):
        self.assert_failures(["P3"], query=EndOffset("client", 0, 8, 9, 4))

    def test_detects_offset_acknowledged_twice(self):
        self.assert_failures(
            ["P1", "P4-owner"], third=create_append(C, 3.5, 5, 1), log=create_log(A, B)
        )

    def test_detects_long_pause_only_without_fault(self):
        slow = create_append(C, 3.5, 5.6, 2)
        self.assert_failures(["P4-pause"], third=slow)
        self.assert_failures([], third=slow, interval=Interval("kill_leader", 0, 10))

    def test_detects_unanswered_append(self):
        self.assert_failures(["P4-pause", "P4-answer"], third=create_append(C, 3.5, 5, -1, UNKNOWN))

    def test_detects_acknowledgment_without_majority(self):
        self.assert_failures(["P5"], outage=Outage(2.5, 4.5, [0], []))
        self.assert_failures([], outage=Outage(3.6, 6, [0], []))

    def test_detects_stall_with_majority(self):
        self.assert_failures(["availability"], outage=Outage(6, 9, [], [0]))

    def test_detects_stored_refusal(self):
        self.assert_failures(["refusal"], log=create_log(A, B, C, D))

    def test_detects_record_that_was_never_sent(self):
        self.assert_failures(["integrity"], log=create_log(A, B, C, 999))

    def test_detects_skipped_repeated_and_changed_reads(self):
        for offsets, digests in ([0, 2], [A, C]), ([0, 0], [A, A]), ([0, 1], [A, D]):
            self.assert_failures(
                ["consumers"], seek=Seek("reader", 0, 0), read=Read("reader", 0, offsets, digests)
            )

    def test_accepts_either_offset_during_commit(self):
        commits = [create_commit(10, 1), create_commit(20, 3)]
        fetches = [create_fetch(NO_OFFSET, 1.5), create_fetch(10, 3.2), create_fetch(20, 3.5)]
        self.assert_failures([], *commits, *fetches)

    def test_accepts_late_commit_with_unknown_outcome(self):
        commits = [create_commit(10, 1, UNKNOWN), create_commit(20, 3)]
        self.assert_failures([], *commits, create_fetch(20, 5), create_fetch(10, 6))

    def test_detects_lost_stale_and_uncommitted_offsets(self):
        commits = [create_commit(10, 1), create_commit(20, 3), create_commit(30, 7)]
        self.assert_failures([], *commits, create_fetch(20, 5))
        for offset in (NO_OFFSET, 10, 15, 30):
            self.assert_failures(["group-offsets"], *commits, create_fetch(offset, 5))

    def test_detects_offset_older_than_earlier_fetch(self):
        commits = [create_commit(10, 1), create_commit(20, 3, UNKNOWN)]
        self.assert_failures([], *commits, create_fetch(10, 6))
        self.assert_failures(["group-offsets"], *commits, create_fetch(20, 5), create_fetch(10, 6))

    def test_detects_visible_refused_commit(self):
        self.assert_failures(["group-offsets"], create_commit(10, 1, REFUSED), create_fetch(10, 3))

    def test_detects_record_skipped_between_members(self):
        events = [GroupEnd("group", 0, 3), Seek("group/a", 0, 0), Read("group/a", 0, [0], [A])]
        repeated = [Seek("group/b", 0, 0), Read("group/b", 0, [0, 1, 2], [A, B, C])]
        skipped = [Seek("group/b", 0, 2), Read("group/b", 0, [2], [C])]
        other_reader = [Seek("tail", 0, 1), Read("tail", 0, [1], [B])]
        self.assert_failures([], *events, *repeated)
        self.assert_failures(["group-delivery"], *events, *skipped, *other_reader)
        self.assert_failures(["group-delivery"], *events)

    def test_detects_commit_of_earlier_generation(self):
        generation = Generation("group", 5, 2)
        self.assert_failures([], generation, create_commit(10, 1.5, generation=4))
        self.assert_failures([], generation, create_commit(10, 3, REFUSED, generation=4))
        self.assert_failures([], generation, create_commit(10, 3, generation=5))
        self.assert_failures(["generations"], generation, create_commit(10, 3, generation=4))

    def test_detects_reused_generation(self):
        self.assert_failures(["generations"], Generation("group", 5, 2), Generation("group", 5, 3))

    def test_detects_old_skipped_and_missing_records_after_recreation(self):
        incarnation = Incarnation(2, ["2-0", "2-1"], [0, None])
        self.assert_failures([], incarnation, IncarnationRead("java", 2, [0, 1], ["2-0", "2-1"]))
        for offsets, values in ([0, 1], ["1-0", "2-1"]), ([1], ["2-1"]), ([], []):
            read = IncarnationRead("java", 2, offsets, values)
            self.assert_failures(["new-records"], incarnation, read)

    def test_detects_continued_offsets_and_failed_appends_after_recreation(self):
        for offsets in [7, 8], [0]:
            self.assert_failures(["new-records"], Incarnation(2, ["2-0", "2-1"], offsets))

    def test_detects_reused_and_sparse_offsets_after_recreation(self):
        predecessor = Incarnation(1, ["1-0", "1-1"], [0, 1])
        self.assert_failures([], predecessor, Incarnation(2, ["2-0", "2-1"], [2, 3]))
        for offsets in [0, 1], [1, 2], [2, 4]:
            successor = Incarnation(2, ["2-0", "2-1"], offsets)
            self.assert_failures(["new-records"], predecessor, successor)

    def test_detects_inherited_and_lost_offsets_after_recreation(self):
        old_commit = create_commit(60, 1, topic="recreated#1")
        new_commit = create_commit(80, 3, topic="recreated#2")
        absent = create_fetch(NO_OFFSET, 5, topic="recreated#2")
        self.assert_failures([], old_commit, absent)
        self.assert_failures(["new-offsets"], old_commit, absent._replace(offset=60))
        self.assert_failures(["new-offsets"], old_commit, new_commit, absent)

    def test_detects_deletion_before_age_limit(self):
        appends = [
            AgedAppend(EXPIRING_TOPIC, 0, A, 1, 2, 0),
            AgedAppend(EXPIRING_TOPIC, 0, B, 9, 10, 1),
        ]
        self.assert_failures([], *appends, StartOffset(EXPIRING_TOPIC, 0, 22, 23, 1))
        self.assert_failures(["retention"], *appends, StartOffset(EXPIRING_TOPIC, 0, 22, 23, 2))
        self.assert_failures(["retention"], *appends, StartOffset(EXPIRING_TOPIC, 0, 19, 20, 1))

    def test_detects_record_that_never_expires(self):
        append = AgedAppend(EXPIRING_TOPIC, 0, A, 1, 2, 0)
        self.assert_failures([], append, StartOffset(EXPIRING_TOPIC, 0, 100, 101, 0))
        self.assert_failures([], append, StartOffset(EXPIRING_TOPIC, 0, 150, 151, 1))
        self.assert_failures(["expiry"], append, StartOffset(EXPIRING_TOPIC, 0, 150, 151, 0))

    def test_extends_expiry_deadline_only_by_injected_outage_after_append(self):
        append = AgedAppend(EXPIRING_TOPIC, 0, A, 49, 50, 0)
        times = [0, *range(45, 101, 5), *range(150, 246, 5)]
        queries = [StartOffset(EXPIRING_TOPIC, 0, time, time, 0) for time in times]
        fault = Interval("kill_leader", 20, 200)
        self.assert_failures([], append, fault, *queries[:-1])
        self.assert_failures(["expiry"], append, fault, *queries)
        self.assert_failures(["expiry"], append, *queries[:-1])

    def test_detects_absent_changed_and_duplicated_records_below_age_limit(self):
        for topic in AGED_TOPIC, TIMESTAMPS_TOPIC:
            append, record = AgedAppend(topic, 0, A, 1, 2, 0), AgedRecord(topic, 0, 0, A)
            shifted = record._replace(offset=1)
            self.assert_failures([], append, record)
            for records in [], [record._replace(digest=B)], [shifted], [record, shifted]:
                self.assert_failures(["timestamps"], append, *records)

    def test_detects_absent_and_wrong_segment_repair(self):
        self.assert_failures([], SegmentRepair("path", A, A))
        for digest in None, B:
            self.assert_failures(["segment-repair"], SegmentRepair("path", A, digest))

    def test_detects_clock_jump_without_effect(self):
        self.assert_failures([], ClockJump(1, -86_400, -86_400.2))
        for measured_seconds in None, 0.1, 86_400:
            self.assert_failures(["clock-jumps"], ClockJump(1, -86_400, measured_seconds))

    def test_detects_fault_that_was_not_injected(self):
        self.assert_failures([], PlannedFault("kill_leader"), Interval("kill_leader", 20, 30))
        self.assert_failures(["faults"], PlannedFault("kill_leader"))

    def test_reports_failed_observation(self):
        self.assert_failures(["recovery"], observation=Observation("recovery", "timeout"))

    def test_passes_no_promise_without_evidence(self):
        self.assertEqual(
            {"UNCHECKED"}, {verdict.get_status() for verdict in check_history(History([]))}
        )

    def test_loads_recorded_events(self):
        with tempfile.TemporaryDirectory() as directory:
            with Recorder(directory, "events") as recorder:
                for event in create_events():
                    recorder.record_event(event)
            self.assertEqual(create_events(), list(load_events(directory)))
