# Offered snapshots had no budget

**Found by** a model-made review. It was not reproduced: a leader with a heap of 256 MiB, 101,000 partitions and about 285,000 rows of
producer state served three of its six followers at once, twice.

**Cause.** A node kept one encoded snapshot per receiver and group, until 30 s after its last read.

**Fix.** No capture begins while the offered snapshots take an eighth of the heap. One capture is encoded at a time, so one snapshot can
exceed that. The snapshots that a node receives or checkpoints are proportional to its own partitions and
[producers](producers-of-new-replicas.md), which have limits.

**Cost.** Beyond the budget, a catch-up waits until an earlier snapshot has been read and has expired.

**Test.** `SnapshotOffersTest.capturesNothingWhileOfferedSnapshotsExceedTheBudget`.
