"""Each check of a recovery rejects a history that breaks its promise."""

import unittest

import pytest

from checker import History, check_history
from history import ACKNOWLEDGED, REFUSED, UNKNOWN, Append, Recovery, StoredLog
from recovery_checks import RECOVERY_PROMISES

pytestmark = pytest.mark.ci


def list_failures(
    first=(10,), second=(10, 13), read_only=(0,), probe=REFUSED, later=ACKNOWLEDGED, resume_offset=9
):
    """Digest 10 precedes the fault, 11 is lost, 12 probes the partition, and 13 follows."""
    results = [(ACKNOWLEDGED, 0), (ACKNOWLEDGED, 1), (probe, -1), (later, resume_offset)]
    events = [Recovery(0, list(read_only), 0, 1, 2, 3, 4)]
    for index, result in enumerate(results):
        events.append(Append("producer", False, 0, 10 + index, index, index + 0.5, *result, ""))
    for index, digests in enumerate((first, second)):
        offsets = [0, resume_offset, resume_offset + 1][: len(digests)]
        events.append(StoredLog(index, 0, len(digests), offsets, list(digests)))
    verdicts = check_history(History(events), RECOVERY_PROMISES)
    return [verdict.promise for verdict in verdicts if verdict.violations]


class RecoveryCheckTest(unittest.TestCase):
    def test_listed_loss_passes(self):
        self.assertEqual(list_failures(), [])

    def test_lost_record_of_survivor(self):
        self.assertEqual(list_failures(first=()), ["survivors"])

    def test_unlisted_loss(self):
        self.assertEqual(list_failures(read_only=()), ["listed-losses"])

    def test_append_that_is_not_refused(self):
        self.assertEqual(list_failures(probe=UNKNOWN), ["read-only"])

    def test_lost_record_replaces_new_one(self):
        self.assertEqual(list_failures(second=(10, 11)), ["later-appends", "no-reuse"])

    def test_partition_stays_read_only(self):
        self.assertEqual(list_failures(second=(10,), later=REFUSED), ["later-appends"])

    def test_replaced_record(self):
        self.assertEqual(list_failures(second=(11, 13)), ["fencing", "no-reuse"])

    def test_new_record_at_lost_offset(self):
        self.assertEqual(list_failures(resume_offset=1), ["no-reuse"])

    def test_stored_refusal(self):
        self.assertEqual(list_failures(second=(10, 13, 12)), ["integrity"])
