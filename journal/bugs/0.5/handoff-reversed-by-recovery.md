# A shrink never ended after a recovery had reversed its handoff

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** The survivor of two recovered groups had missed a shrink's handoffs, so the dropped group owned partitions again. The shrink stayed `running` without a reason, and held all later operations.
By the code, a move or rebalance reported success in that state.

**Cause.** An operation begins no move after its handoff is recorded, and nothing compared that record with the recovered owners.

**Fix.** Before the controller commits the outcome of a recovery, it cancels each operation whose handoff that outcome reverses, with the advice to submit it again. A new leader repeats
the check, because the outcome follows the cancellations. A shrink whose dropped group owns a partition after the handoff is cancelled in any case, which also ends those that 0.4 has left.

| Option | Why not |
| --- | --- |
| Clear the handoff, and continue | A later move can have taken the partition, and a later shrink the destination |
| Cancel in the application of `FinishRecovery` | It needs a flag of format version 5, and would not work before `upgrade finish` |

**Cost.** The operator submits the operation again.

**Test.** `recovered_operations.shrink_after_recovery_of_both_groups`. The finder's version expected the shrink to continue; it now expects the reason, and that a second shrink succeeds.
