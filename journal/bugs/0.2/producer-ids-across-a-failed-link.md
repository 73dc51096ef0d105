# New producers hung on a node that reached no leader

**Found by** a model-made test of the core on real processes. In a cluster with one group, the link between the leader and a follower failed. Up to
4 of 24 new Java producers had no result after 45 s, although they reached the leader.

**Cause.** `ProducerIdAllocator` gets a block of IDs only by a direct call to a leader, so InitProducerId failed on that follower with a retriable
error. The client prefers a node that it is connected to.

**Fix.** The third failure closes the connection, as on [an isolated node](clients-of-an-isolated-node.md), unless the cluster has one node.

**Cost.** Such a producer starts about 6 s late, and can choose the same node again.

**Tests.** `ControlApiTest.isolatedNodeDisconnectsClientThatKeepsAsking`; the case `failed_links.new_producers`.
