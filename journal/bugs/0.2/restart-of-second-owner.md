# A restart reopened a second owner, and its recovery deleted its records

**Found by** a model-made test of the [fix for a source without its seal](source-without-its-seal.md), on real processes.

**Symptom.** After a restart, the closed source acknowledged 2 appends at the destination's offsets, and 527 appends in 15 s while the destination
had no leader. The recovery discarded them.

**Cause.** `ReplicaRecovery.closeReplica` stored nothing, and no reconciliation runs while a data group lacks a leader. Nothing kept the segments of
an ownership that a recovery ends.

**Fix.** The closure names the partitions that another group owns, and the manifest stores them. Such a replica starts closed, until a recovery
replaces it. Each voter then copies its segments of those partitions to `diverged/`. The recovery and the deletion of a replica already wait for an
export. `status` and the dry run name the directories.

**Rejected.** Exporting every ownership that a recovery ends would copy whole partitions whenever a survivor has merely missed a seal.

**Cost and limits.** The manifest has a new component in format version 3. No node knows where the two logs begin to differ, so each voter copies the
whole partition, also if the group took no append. On a full disk the copy, and with it the recovery, waits for space. `status` is unhealthy until the
directories are moved away. Entries that a voter had not applied are only in the export's manifest. A voter that misses the closure, or loses power
before it has stored it, exports nothing. Nor does a group that is recovered before a reconciliation has closed it. Former members and a
[group behind its last term](appends-to-rolled-back-group.md) are still closed only in memory.

**Tests.** `AbsentReplicaScenarioTest.secondOwnerStaysClosedAfterRestartAndExportsItsRecords` and the case `rollbacks.two_owners_after_restart` failed
before the fix. `reconciliations.export_of_second_owner` looks for each record in the export. `rollbacks.two_owners` now moves the exports away before
it demands a healthy cluster.

**Not tried.** A model-made review noted that a node skips the export, and the checkpoint of the closure, if the export's directory exists. That could matter after
a second rollback that keeps `diverged/`.
