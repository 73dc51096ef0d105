# kafka-python listed no topics

**Found by** a model-made test of stock clients. While one node was cut off from its peers, 3 of 16 consumers got an empty `topics()` and
`partitions_for_topic()`, without an exception.

**Cause.** A regression of the [fix for outdated partition counts](outdated-partition-count.md). That node listed each topic with
`LEADER_NOT_AVAILABLE`, and kafka-python skips such a topic in a listing (`ClusterMetadata.update_metadata`). Version 2.3 was meant to be exempt,
but sends ApiVersions only on its first connection.

**Fix.** A listing in one of kafka-python's Metadata versions (0, 1, 7 with topic creation, and 8) has the stored topics. No answer can give it an
error: `KafkaConsumer._fetch_all_topic_metadata` ignores the result of its request, and returns its cache after a disconnection too.

**Cost.** As in release 0.2, that list has an old count if the topic was extended during the cut, also for Sarama with a `Version` below 1.0. Both
clients raise an error for a record whose partition they do not know. Versions 2.1 and 2.2 with `allow_auto_create_topics=False` send the same
request as Sarama, and still get the error.

**Tests.** `ControlApiTest.nodeThatIsCutOffListsStoredTopicsForKafkaPython`, and the case `false_results.topic_list_of_cut_off_node`. Both fail without the fix.
