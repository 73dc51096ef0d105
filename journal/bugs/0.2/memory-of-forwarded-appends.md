# Forwarded appends exhausted a leader's heap

**Found by** a model-made review, and reproduced on 14 nodes with heaps of 256 MiB.

**Symptom.** Clients of 13 nodes sent batches of 1 MB for one partition whose followers had slow disks. Its leader exited with `OutOfMemoryError`.

**Cause.** Each node limited the pending appends of its own clients. The leader queued those of all nodes.

**Fix.** A node admits forwarded appends up to an eighth of its heap. The sender repeats the others after 200 ms, within its usual 5 s, and they
count against its own budget meanwhile. The appends that one client has in flight to a partition share a run ID. After refusing one of them, the
leader refuses the rest of that run, so that none overtakes it.

**Rejected.** An error for the client, after which [kafkajs can lose records](kafkajs-retry-after-error.md). A window at each sender: its minimum of
one batch is no bound in a large cluster.

**Cost.** A refused batch crosses the network again. One more field and outcome in format version 3.

**Tests.** `ForwardingScenarioTest.appendsBeyondTheBudgetOfTheLeaderAreRepeatedInOrder`, which also fails without the run IDs, and the case
`memory_limits.forwarded_appends_of_many_nodes`.
