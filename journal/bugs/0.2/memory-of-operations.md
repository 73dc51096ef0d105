# Large moves exhausted the catalog's heap

**Found by** a model-made review, and reproduced on three nodes with heaps of 256 MiB.

**Symptom.** A node exited with `OutOfMemoryError` during 120 moves that each named 10,000 partitions of a topic with a long name. So did
one while 99 such moves were queued behind a paused one.

**Cause.** The catalog limited only the number of operations: 100 unfinished and 1,000 finished ones, each with all its names. Its leader
also kept each refused request for 10 s, and the response with the list of operations had no budget.

**Fix.** A finished move keeps only the text that its description shows. The names of the unfinished moves, and of those that are being
planned, share 1/32 of the smallest heap in the catalog; a move beyond that is refused before it is proposed, unless it is the only one.
A refusal is kept by its request ID. The list reserves 4 MiB of the admin port's budget.

**Rejected.** Dropping finished operations by size: a retry would then run its operation again. A count of omitted names: it needs a new
format, and applying an entry must not depend on the format version.

**Cost.** With 256 MiB, about 140,000 short names can be queued, and four lists are served at a time. A refused request ID is refused for
10 s with another spec too. Operations that an earlier release has finished keep their names until 1,000 later ones have replaced them.

**Tests.** `CatalogStateTest.finishedMoveKeepsOnlyItsDescription`, `HeapLimitTest.concurrentAndQueuedMovesShareTheLimitOfNames`,
`AdminResponseLimitsTest.listOfOperationsWaitsForTheBudget`, and the cases `memory_limits.finished_large_moves` and `queued_large_moves`.
