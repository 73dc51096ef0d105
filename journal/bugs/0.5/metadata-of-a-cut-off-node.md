# A cut-off node's Metadata stalled kafka-python (partly open)

**Found by** model-made tests of releases 0.2 and 0.4. A cut-off node must not give a producer its stored partition count, so it refuses the topic.

| Symptom | Cause | Fix |
| --- | --- | --- |
| kafka-python read nothing if its only bootstrap address was that node | Its refusal [lists no brokers](../0.2/empty-assignment-after-refusal.md), so that a client keeps its cache. A new client has none, and learned no other node | It sends ApiVersions only on its first connection. There a consumer gets the brokers and the stored partitions without leaders, so it refreshes elsewhere before it reads. A producer gets the brokers and the error |

kafka-python's producer and consumer send equal Metadata requests. A consumer is known by a FindCoordinator on that connection or by the default client ID, and a producer by its default client ID.

| Option | Why not |
| --- | --- |
| Brokers and the error for every new kafka-python client | A consumer drops the topic, and has no reason for another refresh |
| Partitions without leaders for every new client | A producer hashes keys by the stored count until its refresh |
| Never answer a Java client | One whose only address is that node would learn no other. A node cannot tell it from a client that has reconnected |
| Refuse Java clients that disallow topic creation | Kafka Streams is among them, and can stop at a missing source topic |

**A failed attempt for Java.** A Java consumer sends the request of a producer, drops a topic that has an error, and rebalances. Its admin client gets the stored count. Commit "Send clients from a cut-off node to other nodes" closed
the connections of a Java client without a response for 3 s, so that it would keep its cache and ask another node. `java_groups.cut_off_coordinator` still rebalanced 5 of 12 groups, in one run on saturated CPUs, and the change was removed.

**Cost.** A new kafka-python consumer refreshes once more. Its `partitions_for_topic` has the stored count until then, as its list of all topics already had.

**What stays open.** A kafka-python producer, or a consumer without a group, that has its own client ID or an `api_version`, and only that address. One of the 18 new clients of `refused_metadata.bootstrap_at_cut_off_node`, a member of 2.0.2, also stayed blocked. librdkafka's admin client sends the request of its consumer, which
must get the stored count. [No answer gives kafka-python's list of all topics an error](../0.2/empty-topic-list.md), so `cut_off_nodes.partition_count_in_listing` is expected to fail.

**Tests.** `CutOffMetadataTest`, and the case `refused_metadata.members_with_one_address`.
