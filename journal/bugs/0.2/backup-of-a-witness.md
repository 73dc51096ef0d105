# A restored witness suspended an intact disk

Found by a random seed of the simulator, in a model-made review of its strictness.

**How it showed.** Node R was restored from a backup and caught up. Node H was then restored from an older backup, which lacked its replicas.
R took its own disk for a rolled-back one and waited for H's lost voters, so the catalog and two groups had no leader.

**Cause.** H's backup named a start of R that R's restore had undone. R [marks such starts as obsolete](obsolete-starts.md) when it repairs a rollback,
but only those that its witnesses still know. A witness that had restarted knew only the latest one.

**Fix.** A witness stores the last 16 starts of each node, as many as it keeps in memory.

**Rejected.** A restored witness could discard its stored starts. They can be the only evidence of a real rollback.

**Limit.** The backup can name a start that every witness had dropped before the repair.

**Cost.** Up to 256 bytes per node in `replicas/witnessed-starts`, instead of 16.

**Test.** `RestoredDiskTest.backupOfWitnessDoesNotSuspendRepairedDisk` failed in 8 of 8 seeds before. The fix changes the run of the
random seed, so its passing proves nothing.
