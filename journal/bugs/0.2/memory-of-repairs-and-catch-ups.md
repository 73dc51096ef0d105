# Many repairs or catch-ups exhausted the heap

Found by two model-made tests on real processes, one of the storage and one of the guards against overload.

**Symptom.** A node that had lost the files of 400 open segments exited with `OutOfMemoryError` at every start while its disk was
busy. So did a follower with a heap of 128 MiB that caught up in 24 groups with batches of 1 MB.

**Cause.** The node's window bounded only the requests in flight. Everything after it was bounded per download: four queued
overwrites per repair, the buffer of a whole block per split read, and one window each of unverified and of out-of-order chunks.
Each group also kept a buffer of the size of its largest batch, and its leader kept the last applied entry.

**Fix.** `DownloadScheduler` has one budget of two windows, 8 MiB, for the node. A chunk is charged before its request or its buffer
exists, and released when the store has it or its overwrite is durable. Beyond the budget no new chunk begins, and those that have
begun continue, so the budget cannot deadlock. The groups share one batch buffer, and `AppendQueue` drops an entry after applying it.

**Rejected.** A limit on the number of running repairs: those without an intact source would hold the slots forever.

**Cost.** A source that stops answering can hold the budget until its requests time out, after 2 s. No format changes.

**Not in the budget.** A catch-up holds its group's snapshot, and a running download the block indexes of the segments that it has
begun. Both are proportional to the state that the node stores, not to the backlog.

**Tests.** `DownloadMemoryTest`, and the cases `restarts.many_repairs` and `memory_limits.catch_up_in_many_groups`.
