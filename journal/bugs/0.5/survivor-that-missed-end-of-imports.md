# A recovery could leave a promoted or restored partition read-only for ever

**Found by** a model-made test of release 0.4.

**How it showed.** A voter was down during `mirror promote` or `partition resume`, and later was the survivor of `group recover`. No append was acknowledged, and no command showed why.

**Cause.** The survivor's partition still imported, and the catalog ends imports only where it lists them.

**Fix.** The leader that resumes a partition first ends its imports. The catalog resumes no mirrored or unpublished partition. Doing it while applying `ResumePartitions` would have needed a new format.

A mirror also asks the target for its end offsets every 10 s now. An idle partition whose records a recovery had lost showed no lag.

**Cost.** One log entry in that case, and one per copier and group every 10 s of a mirror. A partition that 0.4 has already resumed this way stays read-only.

**Tests.** `survivor_that_missed_promotion`, `survivor_that_missed_resumption` and `lag_of_idle_partition_after_recovery` of `cases/imported_partitions.py`.
