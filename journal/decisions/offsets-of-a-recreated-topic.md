# A recreated topic still starts at offset 0

**Problem.** A client without topic IDs and leader epochs cannot tell a topic from a successor of the same name. In model-made tests, kafka-python consumers at
offset 100 got 50 of the successor's 150 records. A [commit without a membership](../bugs/0.2/commit-for-recreated-topic.md) passes such a position on.
Kafka skips the same records after that commit.

These are single runs on real processes, with kafka-python 2.3 and `auto_offset_reset=earliest`.

| Option | Result |
| --- | --- |
| The successor begins with a gap up to its predecessor's end | A prototype with a fixed gap of 100 ended the whole kind: a reconnected consumer and librdkafka's successor of a stale commit got all 150 records. Not chosen, see below |
| The successor's start offset is its predecessor's end | Not built. A lagging position is then out of range, and the default reset skips all records |
| `OFFSET_OUT_OF_RANGE` as soon as the topic is deleted (commit "Invalidate the position of a consumer as soon as its topic is deleted") | Of 450 records, eight consumers got 450, six times 350, and 0; in a second run all got 450. Release 0.3 gave 150 each. A client that learns of the deletion elsewhere has no reason to return to the node. I did not find why one consumer stopped |
| **`OFFSET_OUT_OF_RANGE` once, when a connection continues in the successor at a position that it got from the predecessor** | Chosen. All eight got 450, and a consumer that was busy meanwhile 150 instead of 50. Clients already get this answer if the successor is shorter |

**Why not the gap.** The guarantees say that a topic with the name of a deleted one starts at 0. Programs that reset a topic and then count by its end offset rely on that.
A gap also stands for lost records everywhere else, a restored topic must reuse its offsets anyway, and the catalog
would keep an offset for every deleted name. If that promise is ever given up, the gap replaces both this rule and the check of members' commits.

**Cost.** The consumer follows its reset policy. With `latest` it continues at the successor's end, so it skips more records than before, though no longer unnoticed by its library. A consumer that
seeks to its old position on purpose is reset once. A connection tracks 1,024 partitions. A committed negative offset, which marks a reset, no longer keeps the
coordinator from returning a group to offset 0.

**What remains.** If the successor has another leader or the client has reconnected, its Fetch equals that of a consumer which has read 100 records of the successor at another node.
No rule can refuse only the first while both topics use the same offsets. The same argument holds for the commit.

**Tests.** `RecreatedTopicTest.positionInPredecessorIsOutOfRangeOnce`, and the cases `recreated_topics.consumers_without_epochs` and `busy_consumer_without_epochs`.
`reconnected_consumer_without_epochs` is expected to fail.

## kafkajs

kafkajs handles only the first error of a Fetch response. After one report, a consumer that was paused during the recreation continued at its old positions in all other partitions.
It now gets the error until its position changes. Other clients still get it once, because an application can seek to the same offset on purpose.
