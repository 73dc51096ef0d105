# Simultaneous moves brought more producer state than a node could hold

**Found by** a model-made review, and reproduced in the simulator only.

**Symptom.** A shrink moved four partitions into four groups of one node at once, which took it beyond 1.5 times its budget. On real processes, a node
with 256 MiB survived one such shrink of 70 partitions with 55,000 producers each.

**Cause.** A group admitted a move of any size while it was below its share of the [budget](../../decisions/producer-budget.md), and all groups did so at once.
The rows of a move also counted only for 100 ms, until its activation.

**Fix.** Rows count from the admission on, and on every replica from the `Prepare` on. A move beyond the group's share first reserves its rows on
each of the group's nodes, for 5 s, from the same headroom as [snapshots](producers-of-new-replicas.md). If one refuses, the move waits.

**Rejected.** Refusing every move beyond the share: a node with many groups could never take a large partition, even while it is empty.

**Cost.** One more round trip before the seal of such a move, or 500 ms if a node is silent. One more peer request in format version 3.

**Test.** `ProducerMemoryTest.simultaneousMovesIntoManyGroupsOfOneNodeShareItsLimit`.
