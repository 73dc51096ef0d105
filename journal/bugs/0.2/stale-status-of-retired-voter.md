# A stale status shows a voter as retired (open)

**Found by** a model-made test of [the fix for voters on retired nodes](voter-on-retired-node.md), on real processes.

**Symptom.** A recovery continued a restored group on a retired node. During an outage of the catalog, `status` showed that only voter as `retired`.

**Cause.** `StaleStatus` does not check for replicas. By the code, the maintenance of a zone and the problem `disk_full` omit such a node too. No fix was tried.

**Test.** `retired_voters.stale_status_of_retired_voter`, an expected failure.
