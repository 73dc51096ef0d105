# Members skipped records of a recreated topic

**Found by** a model-made test of stock clients. In both cases, partitions delivered 50 of 150 records, and the group committed 150. Both are gaps in
[the check of commits](commit-for-recreated-topic.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A Java member had resumed at an offset without a leader epoch | It read on at that offset in the new topic. Its commit then had the current epoch, which exempted it | No epoch exempts a commit |
| Cooperative kcat members | One member's refused commit caused a rebalance. That renewed the group's limit, while the others kept their positions | Before it accepts new assignments, the coordinator removes each member that has partitions of a deleted topic whose name is in use again |

**Cost.** A member that has followed the recreation correctly sends the same commit as one that has skipped records. So it now fails one commit too,
and reads again from offset 0. A rebalance across a recreation is repeated once.

**Tests.** In `ConsumerGroupTest`: `positionWithLeaderEpochOfRecreatedTopicIsRefused`, which replaces a test of the exemption, and
`cooperativeMemberKeepsNoPartitionOfDeletedTopicThroughRebalance`. The cases `recreated_topics.resumed_position_without_epoch` and `cooperative_members`.
All fail without the fix.
