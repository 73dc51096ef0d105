# A consumer committed its position in a deleted topic for the successor

**Found by** a model-made review of topic recreation. A model-made test on real processes showed it with four clients.

**Symptom.** A member read 100 records, the topic was deleted and created again with 150, and the member committed 100. Its group then
got 50 records. A running consumer without leader epochs skipped the same ones.

**Cause.** A commit has only the topic's name, and the coordinator did not know that the assignment was older than the topic.

**Fix.** Partition IDs only rise, so a group records, with each assignment, a limit above the first partition ID of every topic. A commit for a
subscribed topic at or above it is refused, unless it has offset 0. The member is removed,
and the group gets offset 0 for that topic's partitions that have none. A consumer that has skipped records thereby returns to them.

| Option | Outcome |
| --- | --- |
| `REBALANCE_IN_PROGRESS` | Not built. A cooperative consumer keeps its positions and commits them in the next generation |
| Only remove the member | Not built. With the default `auto.offset.reset` it would continue at the end |
| Remove all members when the topic changes | Not built. It disturbs the consumers that follow a recreation by their leader epochs |

**Cost.** One failed commit, a rebalance and repeated records after a recreation; also if the coordinator had not heard of a new topic when
it was first assigned. The limit is in the group's header from format version 3. Before that, a new coordinator takes its own view.

**Still open.** A commit without a membership has nothing that dates it: an operator's reset of the new topic's offsets is the same request,
and the versions that these clients send have no topic ID. Remembering each connection's topics would catch some, but no error makes a consumer
with `assign()` drop its position, so its next commit would be just as wrong.

**Tests.** In `ConsumerGroupTest`: `positionInDeletedTopicIsRefusedAndGroupStartsAtBeginningOfSuccessor`, whose commit succeeded before the
fix. [Two gaps](members-of-recreated-topic.md) were closed later. The audit's recreated topic now also grows.

**Case on real processes:** `false_results.commit_for_recreated_topic`. `commit_without_membership_for_recreated_topic` is expected to fail.

A position with a leader epoch, as Java commits it, is stored too, but makes no Java successor skip records: it finds that the epoch ends at
offset 0 (`false_results.java_successor_of_position_without_membership`). We first claimed that for librdkafka too, and its case held by chance. Its debug log shows
that it does not validate a committed epoch if it knows the leader already: 60 consumers in a row began at offset 100.

**Failed attempt: refuse an epoch that precedes the topic.** A prototype refused a commit without a membership if its leader epoch ends at offset 0.
`librdkafka_successor_of_position_without_membership` then held. But a low epoch does not prove a deleted topic:

- A tool that copies a group's offsets from another cluster sends that cluster's epochs. In `recreated_topics.copied_offset_with_foreign_epoch`, the prototype
  refused such a commit, and the group had no offset. It had the same generation, member ID, offset and epoch (-1, empty, 100, 0) as the wrong commit.
- By its source, Sarama commits epoch 0 from `OffsetCommitRequest.AddBlock`. Its offset manager commits every new offset with the epoch that it fetched at its start.
- The [first epoch](../../decisions/leader-epoch-ends.md) is above those of all other topics, so this would also affect names that were never deleted.

Storing offset 0 instead, or hiding the offset in OffsetFetch, would change the same valid commits after acknowledging them. MirrorMaker 2 sends no epoch, and
would not be affected.

**Why the commit without a membership cannot be decided.** Take two consumers with `assign()`. The first reads 100 records before the recreation, and the
second reads 100 after it. Each then commits offset 100 without a leader epoch, over a connection that is older than the recreation or over a new one. Fetch
has no group ID and uses another connection, so the cluster receives the same requests if the two exchange their groups. Any rule that refuses the first commit
therefore refuses the second, and each repetition of it. OffsetCommit 10 has topic IDs, but librdkafka 2.13 does not send it.
