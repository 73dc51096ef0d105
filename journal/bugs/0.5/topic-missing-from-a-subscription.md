# librdkafka members skipped the first records of a recreated topic (partly open)

**Found by** a model-made test of [an earlier fix](rebalance-without-the-topic.md), with `auto.offset.reset=latest`.

**Symptom.** A member read two topics, and one was deleted and created again 12 s later. The member skipped the 150 records that were appended before its next metadata refresh.

**Cause.** librdkafka names only existing topics in JoinGroup (`rd_kafka_metadata_topic_filter`), as does any member with a pattern. The coordinator stored offset 0 only for the topics of a member's previous subscription, which lacked this one.

**Fix.** When a member joins again, the coordinator stores with it those topics of its previous subscription that no longer exist. When a later subscription names one that exists again, the group gets offset 0 for it.
A member that unsubscribes from an existing topic leaves no name, and keeps its reset policy.

**Cost.** `Member.deletedTopicNames` is new in format version 5. A member keeps its last 100 such names. A coordinator that has not yet learned of the deletion or the creation at that JoinGroup stores nothing.

**What stays open: the first creation.** librdkafka sends no JoinGroup while none of its topics exists (`rd_kafka_cgrp_join`), and omits the absent ones otherwise. So the coordinator gets the same requests as from a consumer that
subscribes only after the creation, which must begin at the end. On Kafka both begin at the end, by the client's code; it was not run.

| Option | Why not |
| --- | --- |
| Offset 0 if the member's connection is older than the topic | librdkafka connects to its coordinator when it is created. A consumer that subscribes later would get records that precede its subscription |
| Offset 0 for a topic that the client has requested in Metadata before its creation | That request goes to any node, names no group, and equals that of an admin client |
| Report an absent topic without an error and without partitions, so that JoinGroup names it | Admin clients would take it for an existing one, and consumers would lose their error for a misspelled name |

**Tests.** `DeletedSubscriptionTest`, and the case `early_subscribers.recreation_after_absence`. `early_subscribers.subscription_before_first_creation` is expected to fail.
