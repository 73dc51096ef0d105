# The client library appended to a restored copy

**Found** by a model-made test of the clients. A restore test ran a copy of the cluster, with one node at the address of a retired
one. Running clients moved to the copy, which acknowledged 129 and 398 appends.

**Cause.** A copy had the cluster ID and the topic IDs of its original, so [comparing cluster IDs](client-at-reused-address.md)
could not help.

**Fix.** An isolated cluster has a copy ID, which it combines with the cluster ID in its answers to Kafka clients. The ID is a hash of
the `--join` list that isolated it, is stored in the file `isolation`, and spreads with joins and with the gossip of addresses.

Inverting the ID of every isolated cluster would need no stored value. But a cluster that was moved as a whole is isolated for good,
so its ID would have changed node by node during an upgrade, and its own copies would have shared it.

**Cost.** Three values of format version 3. A copy that is isolated at an earlier version keeps the original's ID. After a move of all
nodes at once, instances of the client library must be created again.

**Test.** `AddressChangeTest#eachCopyGivesClientsItsOwnClusterId`.
