# A restore returned deleted keys, because the backup inferred the cleaner's work

**Found** by a model-made test of release 0.4.

**Symptom.** A tombstone came and went between two backups, and the restore had the deleted key, if the tombstone was next to the gap of a restore or the policy had been changed to `delete`. In the second case the backup could also fail with "probably rolled back".
Conversely, every backup copied a mirrored transactional partition whole, 10.1 MB for one new record. By the code, a first backup that outlasted `delete.retention.ms` saved a value and missed its tombstone; the model test confirms that.

**Cause.** `PartitionBackup` took gaps in a topic that is compacted now for the cleaner's work, and began again only for records of an earlier run.

**Fix.** Each `Replace` carries the bounds of its pass, which the partition replicates and hands over in a move. The backup's reads return them as `CleanedOffsets`, sampled after the read. A partition begins a new generation if tombstones were removed
beyond its position since that generation began, and its copy ends no earlier than the cleaner's inputs did. Neither depends on the policy. After a pass of release 0.4 or a recovery, the bounds are the highest that the segments permit.

| Option | Result |
| --- | --- |
| Raise the offset at `Finish` | An interrupted pass has removed tombstones too |
| Begin again whenever the offset is above the position | A first backup would never end. The state from before the generation's first read shows which tombstones had no values left |
| Store that state in the target | Not needed: a complete run ends above the offset. So the format of backups is unchanged |
| Continue although the cleaner has changed or removed the last saved batch | That batch is the only evidence against a rolled-back cluster, so the partition is copied again, as before |

**Cost.** Format version 5. Until `upgrade finish`, the inference of 0.4 and its faults remain. Afterwards the commands of 0.4 cannot read a cleaned partition. A run fails once it has begun one partition five times, which takes a copy longer than `delete.retention.ms`.
An interrupted copy of a compacted partition can begin again. Each read walks the partition's list of segments once. The backups of the transactional partition now copy under 1 kB each.

**Tests.** `CompactedBackupTest` compares restores with a model of a compacted log, with passes, interrupted passes, gaps and changes of the policy between any two reads. The cases of `compacted_backups` and `slow_compacted_copies.tombstone_during_backup` run on real processes.
