# The client library appended to another cluster

**Found** by a model-made test of address changes. A retired node's address went to a node of another cluster, which had a topic
of the same name. At their next refresh, running clients asked that node for metadata, and the other cluster acknowledged 366 to
563 appends.

**Cause.** The client never read the cluster ID. It replaced its nodes with those of any Metadata response, and took the other
topic ID for a recreation.

**Fix.** A client keeps the first cluster ID that it sees (`ClusterIdentity`). Each connection first sends a Metadata request
without topics, and writes nothing else until the ID matches. Another ID, or none, closes the connection like a failure of the
node, and the error names both IDs.

- Checking only the refreshes is not enough: a producer reconnects to its leader's cached address without one.
- ApiVersions cannot carry the check, because `bench` also runs against Kafka releases whose response has no cluster ID.
- The query is not in the queue of pending requests. There it would hide the oldest append, whose partition lets a connection
  leave a silent node after 300 ms.

[A restored copy](client-at-restored-copy.md) needs its own ID for this check. Stock clients are not covered: the
stock Java client followed the other cluster in one of two runs, and no answer of the first cluster reaches it then.

**Cost.** One round trip and one list of the nodes per new connection. A client does not follow a cluster that is deleted and
created again at the same addresses; it has to be created again too.

**Tests.** `ForeignClusterTest`, and the case `foreign_clusters.client_at_reused_address` on real processes.
