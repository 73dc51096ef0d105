# A rolled-back catalog hides a lost move by issuing its epoch again

**Found by** a model-made test of the [fix for a source without its seal](source-without-its-seal.md), on real processes. It is open.

**Symptom.** The catalog and a move's source are restored with empty state directories, while the destination is down. The partition is then
moved to a third group. When the destination returns, both acknowledge appends, and `status` shows no problem. 0.2 does the same.

After a further move, a reconciliation takes the intact destination for the rolled-back group and stops it. Its recovery then gives up its 50
records. That part is new with the fix. We kept the fix, because the fault that it ends needs no move after the restore.

**Cause.** The evidence of a lost move is an ownership epoch that the catalog has not issued, and the new move issues it.

**Not tried.** A new leader of the catalog issues no partition ID until a majority of each group has reported. Moves could wait for that too, but
one group without a majority would then block the moves between all others.

**Cases.** `reconciliations.owners_with_equal_epochs` and `intact_owner_with_lower_epoch` are expected to fail.
