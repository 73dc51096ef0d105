# kafka-python listed no groups of a node that had returned

**Found by** a model-made test of release 0.2, and [left open](../0.2/group-listing-across-restart.md) since.

**Symptom.** An admin client that was created while a node was down listed only the groups of the other nodes after its return, without an error.

**Cause.** `list_consumer_groups` asks the nodes of its cached metadata, and Metadata omits a node that is down. The client refreshes a cache of over 5 minutes only in the poll that follows the selection of the nodes.

**Fix.** A connection records the nodes that Metadata omitted at its start and at its Metadata requests, and the highest node ID (`OmittedBrokers`). Its ListGroups of version 1, whose duplicates kafka-python removes, also gets the
groups of those nodes and of later ones. That ends with the first listing 5 minutes after the omission. A client whose nodes have not changed gets the former answer.

| Option | Why not |
| --- | --- |
| An error on such a connection | The client's own Metadata requests bypass its cache, and a refresh can use another connection. So the error would either never end, or end with the same incomplete list |
| Close the connection | The next call selects its nodes before the refresh that the closure requests |

**Cost.** In that time, `list_consumer_groups(broker_ids=...)` also attributes these groups to the node that was asked, and the listing makes up to 16 calls to other nodes.

**What remains.** A `metadata_max_age_ms` above the default, a client that has since lost all its connections, and a new node whose ID is below an existing one. A listing of a client other than Java during a restart is unchanged.

**Tests.** `OmittedBrokersTest`, `CommittedOffsetsTest.nodeListsGroupsOfNodesThatClientMayNotKnow`, and the case `group_listings.listing_after_node_returns`.
