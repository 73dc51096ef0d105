# A rolled-back catalog hides a lost move by issuing its epoch again

**Found by** a model-made test of the [fix for a source without its seal](source-without-its-seal.md), on real processes.

**Symptom.** The catalog and a move's source are restored with empty state directories, while the destination is down. The partition is then
moved to a third group. When the destination returns, both acknowledge appends, and `status` shows no problem. 0.2 does the same.

After a further move, a reconciliation takes the intact destination for the rolled-back group and stops it. Its recovery then gives up its 50
records. That part came with that fix.

**Cause.** The evidence of a lost move is an ownership epoch that the catalog has not issued, and the new move issues it.

**Fix.** There are three parts.

- A replica of unknown age catches up with all other voters, so only a leader that was itself restored can have lost entries. A leader that started
  from an unverified disk, and has known no other leader since, commits `SetEpochsUnverified`. No move begins until one leader has compared the epochs
  of all groups. An ordinary election or restart sets nothing.
- A group that has a partition's latest epoch, although the catalog names another owner, is evidence of a loss too.
- A reconciliation closes one of two owners with equal epochs, the older group. A closed group [exports its records](restart-of-second-owner.md).

The first version left the partition unreachable in 39 of 40 seeds of the test with equal epochs, also after the recovery: the routes kept the closed
owner, whose leader epoch was not lower. So the step `RaiseLeaderEpochs` now precedes every closure of a second owner.

**Cost.** A reboot looks like the restore of a block-level snapshot. So after a power loss of the catalog's voters, one group without a majority blocks
all moves, as it [blocks new topics](ids-beside-lost-group.md). The command and the step need format version 3. At version 2, only the first leader waits.

**Still open.** The catalog cannot wait for a group whose creation it has lost, and resumed memory snapshots have no start. Either way it issues the
epoch again. If the intact owner then has the lower epoch, or an equal one in the older group, it is the one that is closed, and its records remain only in
the export. Both groups can have acknowledged appends by then, so no choice keeps all in the log. A lower epoch alone starts no reconciliation, because a
delayed answer has one too.

**Tests.** In `AbsentReplicaScenarioTest`, `restoredCatalogMovesNothingBesideSilentGroupEvenAfterElection` and
`epochThatUndetectedRollbackHasReissuedLeavesOneOwner` failed before the fix, as did the cases `reconciliations.owners_with_equal_epochs` and
`intact_owner_with_lower_epoch`. Those cases no longer demand that the moves succeed. `equal_epochs_after_lost_resize` holds, and
`lower_epoch_after_lost_resize` is expected to fail.
