# New replicas brought more producer state than their node could hold

**Found by** a model-made review, and reproduced on nodes with heaps of 256 MiB.

**Symptom.** Nine groups had 450,000 rows each, within the [budget](../../decisions/producer-budget.md) of their nodes. When eight nodes were retired, the
ninth exited with `OutOfMemoryError`. With six groups it survived, idle.

**Cause.** The budget refused new producers and moves, but a snapshot was installed whatever its size.

**Fix.** The offer of a capture names the group's rows, and `CatchUp` reserves them before it downloads anything. The node's rows and
reservations can reach 1.5 times the budget, so that a full node can still replace a lost one, and 1.75 times for a voter. Beyond that
the replica asks again every 2 s, and the node reports `producer_limit`. Its limits make the group refuse new producers and expire those
that have been idle for 15 minutes, as before. No other row is evicted.

**Cost.** Such a replacement waits for 15 minutes, or as long as the producers stay active. One more field in format version 3.

**Tests.** `ProducerMemoryTest.newReplicaWaitsUntilItsProducersFitIntoTheNode`, and the case `memory_limits.replicas_with_many_producers`.
