# Nodes that were cut off together reported an old partition count

**Found by** a model-made case for a limit of [the fix for a single node](outdated-partition-count.md).

**Symptom.** Two nodes reached only each other during `topic extend`. kafkajs got the former count from one, and reported success for a record of the
new partition without sending it.

**Cause.** A view is recent after an answer of any node, because groups must serve new clients during an outage of the catalog.

**Fix.** That promise needs a group with a majority. So an [isolated](clients-of-an-isolated-node.md) node with a recent view first asks the catalog and the
owners of the requested topics, as [offset requests do](../../decisions/recreated-topics.md). If none confirms a topic, it answers as a node without any contact does.
Refusing on every isolated node was not built: without the catalog, that includes spare nodes and the catalog's last member, which clients bootstrap from.

**Cost.** Metadata of producers and consumers takes a ReadIndex round on an isolated node, and 1 s if a topic has no reachable owner. A client that knows only
nodes without any such owner gets no routes, even if it could reach the leaders. No format or message changes.

**Limit.** This left the old count for the 4 s until a node counts as isolated, and on a side of the cut that has a data group's majority.
[The extension now waits for both](extension-missed-by-a-group.md).

**Tests.** `ControlApiTest.isolatedNodeGivesPartitionCountOnlyIfCatalogOrOwnerAnswers` and the case `cut_off_nodes.partition_count` fail without the fix.
`routes_of_spare_node_without_catalog` checks the availability.
