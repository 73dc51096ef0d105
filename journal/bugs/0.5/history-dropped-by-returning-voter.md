# A returning voter deleted the last copy of history, and nothing reported set-aside records

**Found by** a model-made review of release 0.4, from the limits of [an earlier fix](../0.2/history-on-returning-node.md). Directed simulations then showed both deletions in 2 of 2 seeds.

A recovery turns moved history into a gap if its only copy is on a voter that is down and retired. If that voter returns, it must keep the copy.

| Path | Cause | Fix |
| --- | --- | --- |
| It crashes between its checkpoint and the deletions | The mark that turns a deletion into a renaming was in memory, and no replay from the new manifest sets it again | The marks are in `segments/preserved`, and a manifest is written only when they are durable |
| It installs a snapshot from after the partition's next move | That snapshot has no gaps of the partition | A replica with copies of remote history asks all nodes for their gaps before its catch-up, and marks what overlaps. Its own routes can be outdated |
| It has kept the files, as has a survivor whose last appends have no position because their partition has moved on | Only the node's log named them, and the age limit deleted them unseen | They are renamed into `diverged/set-aside`, which `status --problems` reports as `replica_diverged` |

**Rejected.** Renaming a segment before the manifest that drops it: after a crash in between, the durable manifest would name a missing file, which looks like damage. Copying the batches into Kafka's
file format, as an export does, needs disk space, and a renaming does not.

**Cost.** One file write when segments are marked, and one directory lookup every 5 s. A catch-up during the copy of moved history begins with a call to every node, which takes 1 s if one is silent.
Other catch-ups make no call. Not timed beyond that.

**Limits.** A gap is missed if no replica of its owner answers while other nodes do. A full node that drops obsolete segments does not ask for gaps. The survivor's path has no test of its own.

**Tests.** `AbsentReplicaScenarioTest.returningVoterSetsAsideHistoryAfterCrashBetweenCheckpointAndDeletion`, `.returningVoterSetsAsideHistoryOfPartitionThatHasMovedOn` and, for the report,
`.returningVoterSetsAsideHistoryThatRecoveryHasOmitted`.
