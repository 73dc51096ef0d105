# An isolated spare node sent kafkajs to the other side

**Symptom.** A node without replicas was cut off together with a group's majority. kafkajs knew only that node, and could not append to a partition of that group. Release 0.3 could, so the
[single leader](../../decisions/forwarding.md) had caused it.

**Cause.** An isolated node names another node as the leader of everything, and chose at random among the leaders of the requested topics. One of two was on the other side.

**Fix.** Such a node already [asks the topics' owners](../0.2/partition-count-of-cut-off-pair.md) before it answers. It now prefers the leaders that have answered.
Naming itself was not built: an isolated node closes the connection at each request of kafkajs, because it can refuse the next Metadata.

**Limit.** kafkajs uses one node at a time, so it reaches the partitions of one side, even if it can connect to both. Showing it the real leaders meanwhile would split its calls
again, and lose records. `cut_off_nodes.kafkajs_call_for_both_sides` is expected to fail.

**Tests.** `ClientProfileTest.isolatedNodeNamesLeaderThatHasAnsweredIt`, and the case `cut_off_nodes.routes_of_spare_node_without_catalog`, which is no longer expected to fail.
