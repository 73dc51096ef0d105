# `mirror --once` of a compacted topic ended without most keys

**Found by** a model-made test of release 0.4.

**How it showed.** All 2,000 keys got new values during a slow copy, and Kafka cleaned the old ones. The command printed "Caught up" with 437 keys.

**Cause.** It stopped at the end offset of its start, and the records that superseded the skipped ones were above it. The lag had the same rule.

**Fix.** After a gap, a partition is complete only at the end that the source had in that fetch. A gap is an offset without even a marker or an aborted record, whatever the policy is now.
An import of another mirror counts as a gap in a compacted topic.

**Cost.** `--once` copies until it has left the cleaned part of the log, so it does not end while the source's cleaner is faster than the mirror.

**Tests.** `cleaning_during_once` of `cases/mirror_compaction.py`, and `CompactedSourceTest`, which runs the cursor against a model with a pass between any two reads.
