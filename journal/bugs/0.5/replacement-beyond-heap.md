# An automatic replacement ignored the heap of its target

**Found by** a model's reading of `HeapLimits`, which checked only requests. After the loss of a node, its replicas went to the emptiest nodes whatever their heaps. Such a node could exit at every start, with all its other replicas.

**Fix.** The controller's `ReplicaPlacer` excludes a successor whose heap cannot hold the replica, and counts each choice against later ones. Plans keep their own check of the final state, because they can first relieve a node.
A rebuild on the same node, and the further voters of a recovery, are not limited.

**Cost.** In a cluster at its heap limit, a group stays under-replicated until a node is added or a heap is raised, although the estimate is about twice the measured use.

[A coordinator](coordinator-with-smaller-heap.md) had the same mistake.

**Test.** `HeapLimitTest.automaticReplacementWaitsForNodeWithEnoughHeap`.
