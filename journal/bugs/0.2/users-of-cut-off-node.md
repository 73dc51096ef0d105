# A node that was cut off accepted a deleted user without a time limit

**Found by** a model-made review of the guards. The node served no records, which takes a majority of their group. But it gave a deleted user
its metadata, metrics and status, and admitted the requests of a deleted operator.

**Cause.** Every node keeps its copy of the users, so that groups serve while the catalog is down.

**Fix.** `HealthMonitor` lets the copy expire after 30 rounds of one second in which the node was [isolated](clients-of-an-isolated-node.md) and had
heard no other node. Such a node leads no partition, so no group stops serving. Its Kafka port then closes connections, which sends clients to
another node. Its admin port answers 503 with the reason, except to operator certificates, which do not depend on the copy, and for `/health`.

**Cost.** The last running node of a cluster receives the same messages as one that is cut off. It now refuses passwords and user certificates
too, also those of the monitoring system, and a recovery from it needs an operator certificate or a restart of the node. That was why this limit had been rejected before.

**Limits.** A restart begins the 30 s again. Nodes that are cut off together, and the only voter of a group, cannot tell their state from an
outage of the catalog, in which they must serve.

Its first version caused [two regressions](clients-at-expiry-of-users.md).

**Tests.** `GroupHealthScenarioTest.accessPolicyExpiresOnlyWhileNodeHearsNoOtherNode`, `AuthorizationTest.nodeWithExpiredPolicyDisconnectsAuthenticatedUser`,
and the case `security.deleted_user_on_cut_off_node`, which was an expected failure. The cases `security.recovery_at_node_with_expired_users` and
`recovery_with_password_after_restart` recover the last node in both ways, and check that a sole voter keeps its users.
