# A recovery after a rollback omitted appends that its survivor had copied

**Found by** the simulator, in one of 10,000 new seeds on 7544ecaf: `bin/simulate --replay 7005144`. It was not shown on real processes.

**How it showed.** "Recovery loses a surviving append". The acknowledged offsets 2277 to 2395 of partition 1 were in segments of node 1 during the recovery, and not in the final log.

**Cause.** The product was wrong. The inventories of the reconciliation, printed in a replay, showed these steps:

1. The partition moved from group 2 to group 3 at offset 2396. Node 1 copied that history, but group 3 did not adopt it, because the other voters lacked it.
2. A move back began. Its `Seal` was among the six unapplied entries of node 1.
3. Nodes 2 and 3 were rolled back, so the survivor of group 2 ended at 2277.
4. Node 1, the survivor of group 3, replayed the seal. `SurvivorReplay` then held the copied history of the partitions that the group still owned, which excluded this one. No inventory named the segments, so they became a gap.

The first guess, that two owners remained and the shorter log prevailed, was wrong: group 2 relinquished its outdated ownership.

**Fix.** When a replayed command ends an ownership, the group holds the remote history of that ownership, as far as the survivor stores it. The reconciliation drops what is redundant.

| Option | Why not |
| --- | --- |
| Take the history from the undelivered handoffs after the replay | A replayed `ConfirmActivation` removes the handoff, although the destination may have copied nothing |
| Omit a replayed seal | It can be committed, and its epoch and end offset decide the owner |

**What remains.** A replica that has applied the seal before the loss has given up its copy, as in every chain of moves. If the holder then loses that history, only the copies of the next owner's voters count.

**Cost.** One more loop over the group's partitions for each replayed command other than an append. No format changes.

**Tests.** `SurvivingCopyScenarioTest.keepsCopiedHistoryOfPartitionThatTheReplaySeals` loses the whole moved history without the fix, and passes 40 seeds with it. Seed 7005144 passes on 7544ecaf with only this change.
