# All nodes ran out of heap below the limit of partitions (partly open)

Found by a model that tested the limits.

**Symptom.** Three nodes with 256 MiB accepted 124,000 partitions, 95% of their limit. When 96,000 of them had one record of 5 bytes, all three exited with `OutOfMemoryError`, and one did so again after a restart.

**Cause.** The [costs of `HeapLimits`](../0.2/heap-limits.md) were measured with empty partitions. With its first segment, which can be neither refused nor merged, a partition takes about
2 KiB. That was also its whole share, so partitions alone could fill the heap, beside the budgets of producers and consumer groups. Those two, at 85% of their limits, took about 120 MiB in another run.

**Fix.** A partition of a node's own groups counts 6 KiB instead of 2, so partitions with one segment get a third of the heap.
The rule that lets a replacement exceed its heap as far as running nodes do now covers this difference too, or an upgraded cluster could not replace a node.
A model that tested this found that the fullest node could still not be replaced, because only running nodes counted. A node that is down now counts too, for every heap that 0.4 would have accepted for it
(`uneven_heap_limits`). That tripled the limit of any spare while a node of unknown heap was down, as after the failure of the catalog's leader. Another model showed a spare of 128 MiB exit in a new cluster of nodes with 384 MiB.
Such a node now counts with no less than the smallest known heap in its groups, and with no exception if none is known (`uneven_heap_limits.small_spare_after_failure_of_catalog_leader`).
A third model showed that a peer's heap errs in both directions (2 of 2 runs each). If the node had a larger heap and more replicas than its peers hold, a spare like those peers is still accepted, at 1.8 times its limit and without an exit.
If it had a smaller one in an upgraded cluster, an equal spare is now refused, which the change has caused. It stays, because a refusal names its remedy and the exit did not. Storing each heap in the catalog would be exact, but not for a node that fails before the upgrade.

| Option | Result |
| --- | --- |
| Count 4 KiB | Not built. Half of the heap and those 120 MiB leave nothing for requests |
| Refuse a partition's first append when the heap is short | Not built. The producer cannot fix that, and the operator would learn of it only under load |
| Count 6 KiB | Chosen. At the limit, with a record in each partition, no node needed a full collection, also in a restart. |

**Still open.** With partitions, pairs of producer and partition, and consumer groups all at 85% of their limits, the nodes serve, with about 150 MiB live. But when the killed leader returned,
another node exited, and one did in each restart of all (2 of 2 runs). Before the fix, two nodes exited while the pairs were added. Three heap dumps of the second run had 225 to 250 MB reachable, of 268:

| Part | MB |
| --- | --- |
| Committed offsets, with the coordinators partly or wholly loaded | 41 to 66 |
| Producer tables | 34 to 38 |
| Commands in memory | 19 to 46 |
| The manifest's snapshot, blobs for the catch-up, and in one dump a buffer of 16 MB on a stack | 13 to 29 |
| About 25 structures per partition, of at most 6.3 MB each, and the JVM's own objects | The rest, about 100 |

So nothing leaks, and no single copy is at fault: the three budgets and the fixed buffers add up to more than this heap. Halving the limit of the groups would free at most 33 MB, and the third node exited at 225 MB with its groups
still loading, so that was not built. A fix needs one budget for all three, or fixed buffers that shrink with the heap.

**Cost.** A heap holds a third as many partitions of its own groups: 43,000 at 256 MiB, and 174,000 at 1 GiB. A cluster above that keeps running, and is refused new partitions until it has larger heaps or more nodes.
It is as exposed to the exit as before.

**Tests.** `HeapLimitTest`, and the cases `combined_limits.one_record_per_partition` and, as an expected failure, `.partitions_producers_and_groups`. Two cases of `many_topics` follow the new limit: one expects
its refusal after 30,000 topics instead of 70,000, and one needs 2,432 MiB instead of 2,048 for the same 320,000 topics. `scale.move_beside_many_segments` needs 1,536 instead of 1,024 for its 240,000 partitions.
