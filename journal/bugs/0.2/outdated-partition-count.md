# A node reported the partition count from before an extension

**Found by** a model-made test of the Kafka protocol, on real processes.

**Symptom.** A node was down or cut off during `topic extend`. Clients that then asked it got the former count. kafkajs reported
success for a record of the new partition and sent nothing, because it drops the messages of a partition that Metadata omits
(`Cluster.findLeaderForPartitions`). librdkafka failed the record permanently.

**Cause.** Metadata asked the catalog only about topics that the local view lacked. But a count also claims that no higher partition
exists, and a node answered from its stored topology as soon as it listened.

**Fix.** Every node already watches the catalog's members for their topology version, or polls other nodes if none answers.
`TopologyRecency` counts a view as recent for 2 s from the *sending* of such a request, once the node has the version in the
answer. So neither a restart nor a pause leaves it recent. Otherwise Metadata asks the catalog first, and without an answer
reports `LEADER_NOT_AVAILABLE` for the topic. It then closes a connection of version 9 or later, because the Java client would keep
asking the node that it is connected to.

| Option | Outcome |
| --- | --- |
| Ask the catalog in every Metadata request | Not built. A client that looks for a new leader would wait for the catalog's election too |
| Refuse without the catalog | Not built. Groups must serve new clients during an outage of the catalog |
| Refuse admin tools too | Not built. The last node of three could no longer show which partitions have no leader |

A model-made test of this fix found two gaps. A node that had just been cut off served the former count for the rest of its 2 s, so an
extension is now answered only after that time (`extensionIsAnsweredOnlyWhenNodeThatMissedItHasNoRecentView`). And our own client was taken
for an admin tool, so that exception now also needs an ApiVersions request.

**Cost.** An extension takes 2 s. No format or message changes. A node that reaches no other node gives producers and consumers no routes, so a client
whose only bootstrap address is that node waits.

**Limits.** Nodes that are [cut off together](partition-count-of-cut-off-pair.md) keep each other's views recent. A client
also keeps a count that was correct when it asked: kafkajs for `metadataMaxAge`, 5 minutes by default.

**Tests.** `ControlApiTest.nodeWithoutRecentContactAsksTheCatalogForThePartitionCount` (200 partitions for 201 before the fix),
`ControlApiTest.nodeThatIsCutOffGivesItsPartitionCountOnlyToAdminTools` and `ViewRecencyScenarioTest`.

**Cases on real processes:** `false_results.partition_count_after_restart` and `partition_count_of_cut_off_node`.

**A list of all topics** had the old count too, and Sarama and kafka-python route by it. Clients that have not sent ApiVersions 3 now get
`LEADER_NOT_AVAILABLE` for each topic (`nodeThatIsCutOffListsTopicsWithoutPartitionCounts`), [except kafka-python](empty-topic-list.md).
