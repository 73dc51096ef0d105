# An accepted creation put all nodes into a crash loop

Found by two model-made tests, of the guards and of topics.

On three nodes with heaps of 256 MiB, a topic of 400,000 partitions or a resize to 4,000 groups was accepted. The nodes then exited with
`OutOfMemoryError`, and again at every start, because the change was in the catalog's log. The only limits, 500,000 partitions and 10,000
groups, did not depend on the heap.

Nodes now report their heap, and the catalog's leader refuses a creation, an extension or an operation that would take a node beyond it
(`HeapLimits`). `init` assumes that all nodes have the heap of the one that it asks, and so does the leader before format version 3.
Partitions that are proposed and not yet applied count too, or two concurrent creations would each pass.

| Cost | Share of the heap | Measured with 256 MiB on three nodes |
| --- | --- | --- |
| A partition of the cluster, and one of a local replica | 512 and 1,536 bytes | 200,000 empty partitions ran, and 300,000 failed an append. At 130,000, just below the limit, the nodes used 135 to 160 MiB, garbage included |
| A replica | 512 KiB | 500 idle groups, just below the limit, used at most 88 MiB after a collection |

The shares come from these few runs, and leave the rest for the budgets of clients. They do not cover a partition's segments.

**Cost.** A cluster with small heaps can create fewer partitions and groups than it might hold. One that is over a limit keeps running, and
takes every operation that adds nothing to such a node. The automatic replacement of a dead node is not limited, and neither is the topic of
consumer offsets. Each deleted partition still leaves a few bytes, as [topic-deletion.md](../../decisions/topic-deletion.md) describes.

Tests: `HeapLimitTest`, and the case `memory_limits.large_creation`.
