# Consumers skipped records of a recreated or restored topic

**Found by** model-made tests of releases 0.2 to 0.4, on real processes.

| Symptom | Cause |
| --- | --- |
| After a reconnection, at another leader, or through a commit without membership, a consumer continued in the new topic at its old offset | Both topics used the same offsets, and such clients name a topic only by its name |
| kafka-python got `OFFSET_OUT_OF_RANGE` for a valid position in the new topic, and reset to its end | `ServedPositions` guessed from the offsets that the connection had once been served |
| After `restore --topic`, a running member skipped 50 of 160 records, and kafkajs repeated all | The same guess, although a restored topic has the same records |

**Fix.** This reverses [the earlier decision](../../decisions/offsets-of-a-recreated-topic.md). A topic with the name of a deleted one begins with a gap from 0 up to the highest end offset of
its predecessors. Every old position is in that gap, and reads all new records. `ServedPositions` is deleted.

The owner reports each partition's end offset with the deletion, before the name becomes free. The catalog keeps the highest beside the name, and passes it with the creation of each
partition, also of a later extension. A repeated deletion finds no partition, so a group stores the highest end offset that it has ever deleted, and reports that.

| Option | Why not |
| --- | --- |
| The start offset is the predecessor's end | A lagging position is then out of range, and the default reset skips all records |
| Always the group's bound, as for leader epochs | One deleted topic of 10^12 offsets would shift every later recreation in its group |
| An offset for each partition index | The successor can have more partitions, and the state would grow with them |
| A bound for the names that the catalog forgets | Topics that never existed would begin with a gap |

**What remains.** The catalog knows the last 10,000 deleted names. A topic that was deleted before `upgrade finish`, or whose deletion a recovery of the catalog has lost, leaves no offset. A restored or mirrored topic keeps the offsets of its source.

A model-made test of the fix found five more:

| Symptom | Cause | State |
| --- | --- | --- |
| `group recover` listed the leading gap as lost records | `OffsetSurvey` took every short gap for a loss | Fixed; `recovered_leading_gaps` |
| `flotilla verify` failed a correct recreated topic | It accepted only the gap of a recovery | Fixed; `recreated_bench_topics`. An acknowledged append in that gap is still reported |
| A connected consumer skips records of a mirrored successor, which 0.4 prevented | The successor has no gap, and `ServedPositions` is deleted | Open, after the attempt below |
| A deletion that waits for an empty recovery leaves no end offset | The recovered group lacks the partition, and its bound is 0 | Fixed. For a missing partition, a group that knows a recovery reports at least its resume offset, so the successor begins at 10^12 or later; `recovered_leading_gaps.deletion_that_waits_for_recovery` |
| librdkafka members with `latest` skip the first records | They name only existing topics in JoinGroup | [Fixed for a recreated topic](topic-missing-from-a-subscription.md) |

**A deletion that overtook the reconciliation.** `deletion_that_waits_for_recovery` still failed 1 of 3 runs. The controller sends the waiting deletion and the recovery's fence to the restarted group independently.
If the deletion came first, an empty group knew no recovery and reported 0. A survivor reported its own end offset until the reconciliation had relinquished the partition: 42 instead of 54 in the test.
A suspended group now refuses deletions, and the bound of a missing partition follows from the request's fence epoch, because a recovered catalog can name a former owner that is not fenced yet.
The request's epoch alone would not suffice, since a request from before the recovery can reach the restarted group. Deferring all deletions in the controller has the same hole, and would delay those of healthy groups.
The name of such a topic is free only after the reconciliation, which needs a leader in every group. `RecreatedTopicScenarioTest.offsetsRiseAfterDeletionThatPrecedesReconciliation` and `.formerOwnerReportsResumeOffsetOfRequestedFence` fail without the fix.

**A failed attempt for mirrored topics.** Commit "Close the remaining gaps of mirrors, promotions and restores" brought `ServedPositions` back for a mirrored successor of another source, which fixed `mirrored_names`. A model-made test then ran the
documented failback, whose successor has another source but the same records. At their default reset policy, a connected kafka-python consumer and a kafkajs member skipped all 50 records of the standby. That is the likelier case, so the change was undone,
and `mirrored_names.position_stays_valid_in_failback` keeps it out. Only a comparison of the last served batch with the successor's could tell the two apart, and only on the same connection. Refusing the name would end the failback.

**Cost.** End offset minus start offset no longer counts the records of such a topic, and Kafka's tools show the gap as lag until a group commits. A Java consumer continues without
a truncation, where it was reset before. Format version 5 has five more components.

**Tests.** `RecreatedTopicScenarioTest.offsetsRiseAcrossRestartsAndRepeatedDeletions`, the audit's `new-records`, and the cases `recreated_topics.reconnected_consumer_without_epochs`,
`.return_to_partition_of_recreated_topic`, `.commands_across_first_gap`, `false_results.*_without_membership*` and `restored_groups`.
