# A listing of consumer groups missed those of a restarted node

**Found by** a model-made test of stock clients. Across the kill and restart of a node, the Java client's `listGroups()` succeeded with 10 or 11 of 16 groups.

**Cause.** The other nodes answered before the election. The client waited for the dead one, which had lost its
[record of the handover](incomplete-group-listing.md), and answered with no group.

**Fix.** For 30 s after its start, a node lists all partitions of `__consumer_offsets` for the Java client, which removes duplicates. A node that has
not joined its cluster yet answers `COORDINATOR_LOAD_IN_PROGRESS`.

**Cost.** Up to 16 calls to other nodes per listing in that time, and the listing waits while one of them fails. It needs format version 3.

**Limit.** librdkafka and kafkajs concatenate the responses, so they would show every group twice after each restart. They get the former answer.

**Still open: kafka-python.** Its admin client asks the nodes of its cached metadata, of any age (`list_consumer_groups`). If a node was
[omitted as down](group-listing-with-node-down.md) or has been added since, its groups are missing.

**Failed attempt: a complete list from every node.** kafka-python 2.0.2 and 2.3 send ListGroups 1 and remove duplicates, while kafkajs sends version 2. A
prototype listed all groups for version 1, and `listing_after_node_returns` held. But `list_consumer_groups(broker_ids=...)` is documented to return the groups that
those nodes coordinate, and Datadog's check built on kafka-python sends its OffsetFetch to the node that listed a group. In a healthy cluster,
`listing_by_coordinator` then counted 48 groups for 16.

No narrower rule is exact: an outdated client that knows nodes 1 and 2 sends the same requests as one with `broker_ids=[1, 2]`, and they need different answers.

**Tests.** `CommittedOffsetsTest.restartedCoordinatorStillListsItsGroupsForThirtySeconds` and the case `group_listings.listing_during_restart`
fail without the fix. `listing_after_node_returns` was [fixed in 0.5](../0.5/listing-with-outdated-brokers.md).
