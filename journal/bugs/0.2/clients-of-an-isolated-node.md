# librdkafka stayed with a node that was cut off

**Found by** a model-made test of consumer groups. Six consumers got no record for as long as their former leader reached no peer.

**Cause.** librdkafka opens another connection for Metadata or FindCoordinator only if it has none (`rd_kafka_connect_any`), and the node kept
answering that there is no leader.

**Fix.** A node is *isolated* after three health rounds in which no majority of the catalog's members has answered and none of its voters knew a
leader. That includes nodes that are cut off together, and excludes every node that serves a partition. It still answers, and closes a connection
after the third such response. Closing after the first would disconnect admin tools from the last node of a cluster at each step.

**Cost.** During an outage of the catalog, clients of nodes without a working voter reconnect more often. If all running nodes are isolated,
librdkafka can report that all brokers are down.

**Limit.** Metadata of kafkajs does not count, because [a disconnection can lose its records](kafkajs-loses-records-in-moves.md).

**Tests.** `ControlApiTest.isolatedNodeDisconnectsClientThatKeepsAsking`, `GroupHealthScenarioTest.formerLeaderThatIsCutOffIsIsolatedAndOffline`;
the cases `consumer_groups.leader_cut_off_from_peers` and `minority_cut_off_from_peers`.
