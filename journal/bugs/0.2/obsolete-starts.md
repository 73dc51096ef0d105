# An intact disk that was taken for a rolled-back one

Found by a random seed of the simulator, after the fix for [nodes that change machines](nodes-that-change-machines.md).

**How it showed.** A node was restored from a backup, caught up, and restarted. A witness then exposed a rollback that had not happened.
Another voter had lost its disk, so the group had no leader.

**Cause.** Any start that the directory's history lacked counted as a rollback, unless the witness had heard the node's previous run after it.
The witness knew a start that the repaired rollback had lost, and listed it after the repairing run. A witness that missed the repairing
run has the same effect. So do 64 starts that no witness hears, as in a crash loop, since the history then drops the last one that was heard.

**Fix.** A run that has to catch up anyway still asks each contact for its observations, and stores the unknown start IDs as obsolete. They
all precede that run, so its catch-up covers them. They are written after the state that demands the catch-up. The history also keeps the IDs
of the runs that it drops, up to 4,096 in all. An unanswered query is repeated each second.

**Rejected.** Numbering the starts, or the rollbacks. An older backup counts from an older number, so a lower number can be the later start.

**Limit.** A lost start that no contact of the repairing run knows cannot be told from a second rollback. It costs one more catch-up.

**Cost.** 8 bytes in `replicas/runs` per obsolete start.

**Tests.** In `DiskEvidenceTest`, `witnessOfRepairedRollbackDoesNotSuspendIntactDisk` and `manyStartsThatNoWitnessHearsDoNotSuspendIntactDisk`
each failed in 4 of 4 seeds before.
