# A cut-off node's Metadata stalled kafka-python, and misled Java clients (partly open)

**Found by** model-made tests of releases 0.2 and 0.4. A cut-off node must not give a producer its stored partition count, so it refuses the topic.

| Symptom | Cause | Fix |
| --- | --- | --- |
| kafka-python read nothing if its only bootstrap address was that node | Its refusal [lists no brokers](../0.2/empty-assignment-after-refusal.md), so that a client keeps its cache. A new client has none, and learned no other node | It sends ApiVersions only on its first connection. There a consumer gets the brokers and the stored partitions without leaders, so it refreshes elsewhere before it reads. A producer gets the brokers and the error |
| A coordinator that was cut off for 8 s rebalanced 2 of 12 Java groups | A Java consumer sends the request of a producer, and drops a topic that has an error | For 3 s, the node closes the connections of such a client without a response, so it keeps its cache and asks another node (`ClientDiversions`) |
| The Java admin client got an old partition count | Admin tools get the stored count, which shows an outage | The same diversion. It gets the stored count only if it is still asking this node after 3 s |

kafka-python's producer and consumer send equal Metadata requests. A consumer is known by a FindCoordinator on that connection or by the default client ID, and a producer by its default client ID.

| Option | Why not |
| --- | --- |
| Brokers and the error for every new kafka-python client | A consumer drops the topic, and has no reason for another refresh |
| Partitions without leaders for every new client | A producer hashes keys by the stored count until its refresh |
| Never answer a Java client | One whose only address is that node would learn no other. A node cannot tell it from a client that has reconnected |
| Refuse Java clients that disallow topic creation | Kafka Streams is among them, and can stop at a missing source topic |

**Cost.** A Java client that knows or reaches no other node waits 3 s longer, once in 30 s. Its admin requests at a node that may be isolated wait for the topic's owner, for up to 1 s.

**What stays open.** A kafka-python producer, or a consumer without a group, that has its own client ID or an `api_version`, and only that address. librdkafka's admin client sends the request of its consumer, which
must get the stored count. [No answer gives kafka-python's list of all topics an error](../0.2/empty-topic-list.md), so `cut_off_nodes.partition_count_in_listing` is expected to fail.

**Tests.** `CutOffMetadataTest`, and the cases `refused_metadata.*` and `java_groups.cut_off_coordinator`.
