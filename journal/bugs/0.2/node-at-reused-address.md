# A new node joined a cluster that its `--join` did not name

**Found** by a model-made test of address changes. A dead node's IP address went to a node of another cluster, with the same ID and
its own host name. It became a voter of the first cluster, and its operator's `init` said "already initialized".

**Cause.** Members announce themselves to their successors, which is how an emptied node whose only seed is itself finds its cluster
again. A node trusted every announcement for its ID.

**Fix.** A node that has never belonged to a cluster follows an announcement only if that cluster lists its ID at its own advertised
address. Otherwise it logs a warning, and ignores that cluster's announcements.

A node with the same ID and the same advertised address still joins. It cannot be told from a replaced machine with the old
configuration, which must not found a second cluster.

**Cost.** An empty node with a new advertised address needs a running member in `--join`.

**Tests.** `MembershipTest#newNodeIgnoresAnnouncementsForTheFormerUserOfItsNetworkAddress`, and the case
`foreign_clusters.new_node_at_reused_address`.
