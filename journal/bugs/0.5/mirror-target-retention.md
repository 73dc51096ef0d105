# The target's own retention deleted mirrored records that the source still had

**Found by** a model-made test of release 0.4, with Apache Kafka 4.4 as the source.

**How it showed.** A group with the commit 10 moved to the target after `mirror --once`, and continued at offset 300 with `retention.bytes`,
and above 600 with `retention.ms`. The source still had offset 10, because Kafka deletes only whole segments of up to 1 GiB and 7 days.

**Cause.** The mirror copies the limits, and `RetentionDriver` applied them to importing partitions, with smaller segments and with ages that begin at the import.

**Fix.** An importing partition has no limits. Imports already raise its start offset to the source's. The leader decides on an expiry, so no format changes.
Copying the limits only at the promotion was rejected: a promotion has no source to read them from.

**Cost.** The target stores as much as the source, which can exceed `retention.bytes` by a Kafka segment. Nothing expires in the copy of a topic that the
source has deleted, or in a restored partition before `partition resume`. The check does less work than before, so it was not timed.

**Tests.** `MirrorScenarioTest.retentionAppliesOnlyAfterPromotion`, and `group_behind_size_limit` and `group_behind_age_limit` of `cases/mirror_reports.py`.

**Copies of 0.4.** A model-made test of the fix upgraded a target that had already deleted records, and `--once` certified it. A copy that starts later than its source now counts as failed, but keeps getting
records, because Kafka can also undo a deletion in a crash (`records_deleted_by_release_0_4`).

**A running mirror.** A model-made test showed that a mirror which kept running through the upgrade reported such a copy as healthy, because `PartitionCursor` read the target's start offset only once.
A copier now reads the bounds every 10 s, and replaces each cursor that has not caused their start (`mirror_late_starts.running_mirror_across_upgrade`). That costs one request per leader.
