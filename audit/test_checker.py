"""Shows that the checker accepts a correct history and names the promise that a defect breaks."""

import tempfile
import unittest

from checker import History, check_history
from history import (
    ACKNOWLEDGED,
    REFUSED,
    UNKNOWN,
    Append,
    EndOffset,
    Interval,
    Observation,
    Outage,
    Read,
    Recorder,
    Seek,
    StoredLog,
    load_events,
)

A, B, C, D = 101, 102, 103, 104


def create_append(digest, start_time, end_time, offset, outcome=ACKNOWLEDGED, is_idempotent=True):
    producer = "idempotent" if is_idempotent else "unrouted"
    return Append(producer, is_idempotent, 0, digest, start_time, end_time, outcome, offset, "")


def create_log(*digests, scan_index=0):
    return StoredLog(scan_index, 0, len(digests), list(range(len(digests))), list(digests))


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
    def assert_failures(self, expected_promises, **changes):
        verdicts = check_history(History(create_events(**changes)))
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
