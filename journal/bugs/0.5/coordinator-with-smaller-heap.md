# A coordinator with a smaller heap than its predecessor exhausted it

**Found by** a model's reading of `CoordinatorLimits`, and then shown on a real node: it stored 256 MiB of groups with a heap of 1 GiB, and exited at every start with 192 MiB.

**Cause.** The limit of a partition restricted only its growth. A node loaded whatever another had stored.

**Fix.** `CoordinatorMemory` counts all partitions that a node has loaded or is loading. A load ends at half of the heap, and nothing grows beyond that. The partition answers `NOT_COORDINATOR`,
`status` reports it above 100%, and it is loaded again under another leader epoch or when memory has become free. The node's appends and its other groups continue.

| Option | Why not |
| --- | --- |
| Refuse a partition above the node's own limit for one partition | It would stop groups that fit, as when the node leads only one partition |
| Limit growth by the smallest heap of the cluster | It misses a node that is added or restarted later |
| Hand the leadership to a larger node | The balancer would move it back, and there need not be one |

**Cost.** Such groups wait for an operator. With equal heaps nothing is refused, because all partitions grow to only a third of a heap.

**Test.** `smaller_coordinators.offsets_beyond_heap`.
