# New producers hang on a node that reaches no leader

Found by a model-made test of the core on real processes. It is open, and no fix has been attempted.

**Symptom.** In a cluster with one group, the link between the leader and a follower failed. Up to 4 of 24 new Java producers had no
result after 45 s, although they reached the leader.

**Cause.** `ProducerIdAllocator` gets a block of IDs only by a direct call to a leader, so InitProducerId fails on that follower
with a retriable error. That the stuck producers repeat the request on the same node is inferred, not traced.

**Suggested fix.** Let a reachable member forward the request.

**Test.** The case `failed_links.new_producers`, which is expected to fail.
