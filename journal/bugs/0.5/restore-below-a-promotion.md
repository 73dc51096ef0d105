# A restore continued below the offsets of a later promotion or recovery (partly open)

**Found by** a model, on real processes.

**How it showed.** A standby was backed up and then promoted, at offset 7.0 * 10^11. A restore of that backup into another cluster continued at 5.9 * 10^11, and a consumer at its stored position skipped all new records.

**Cause.** The gap of a restore covered the appends since the backup, but no gap since then.

**Fix.** Every restore skips at least 1.5 * 10^12 offsets instead of 5 * 10^11. That exceeds the longest gap of a promotion, the first resume offset of a cluster, and the gap of one recovery in the cluster's highest partition.
A restore of an earlier backup also counts from the topic's highest end offset in the latest readable one.

| Option | Why not |
| --- | --- |
| The manifest marks mirrored topics | It misses a backup of the primary, a recovery, and existing backups |
| The gap of a promotion wraps daily, and so stays below that of a restore | It uses up the margin for clock skew, and two promotions meet more often |

**Cost.** The longer gap, and one more manifest read for an earlier backup. `BackupTest` and `backups.py` expect the new length, with the same tolerance.

**Open.** No fixed length covers several promotions, or a recovery in a cluster whose resume offset is already high, as after one of the catalog. If no backup follows them, nothing that another cluster can read records them.

**Tests.** `BackupTest.restoreResumesAboveLaterPromotionAndRecovery`, `.restoreOfEarlierBackup*`, and `copy_sequences.restore_of_backup_from_before_promotion`. `.restore_of_backup_from_before_several_promotions` is expected to fail.
