# A node's budget for producer state

**Problem.** The limit of 65,536 rows was per partition. 6,000 producers on 1,000 partitions ended two of three nodes
with heaps of 1 GiB; the survivor had 640 MiB live. A capture doubles the rows, because appends copy them, and nothing
limited the number of captures or of offered snapshots. A full table also scanned all rows for each refusal.

| Option | Result |
| --- | --- |
| A fixed limit per group, checked when applying | Not built. It knows neither the heaps nor the number of groups on a node, and replicas of two releases would disagree |
| The node's budget divided equally among partitions or groups | Not built. It refuses one busy partition or group while the node's memory is free |
| Evict the least recent producer, however recent | Not built. A retry of an evicted producer's first batch is stored twice |
| **Each replica sends its limit, and the leader refuses before proposing** | Chosen. Applying is unchanged, so it works at format version 1 |

A replica's limit is its rows plus an equal part of its node's free rows, recomputed every 100 ms. Only sequence 0 can add
a row, so other appends pay one comparison. The last sixteenth of the budget is for partitions with fewer than 16
producers, so that one topic's clients do not lock out all others. Above seven eighths, the leader proposes
`ExpireProducers` for the least recent rows, down to 15 idle minutes. That command needs format version 2. It also
advances the group's clock, which would otherwise stand still in a group that refuses every append.

**The size.** My first choice was a row per KiB of heap. That is 983,040 shared rows in 1 GiB, and 5,000 clients on 100
partitions need 1,000,000 for 15 minutes after they all restart. It is now a row per 512 bytes. Tables grow by an eighth
instead of a half, and shrink after an expiry.

Three nodes with heaps of 1 GiB on one loaded machine, with one-record batches; one run each:

| Load | Result | Live heap per node |
| --- | --- | --- |
| 5,000 producers on 100 partitions in three groups | No refusal | 126 MiB |
| 3,000 producers on 1,000 partitions, with one node paused that then installs a snapshot | 1,966,080 rows accepted, the others refused | 154 to 267 MiB |

**Limits that remain.** A new replica can [exceed the budget by half](../bugs/0.2/producers-of-new-replicas.md). So can [moves](../bugs/0.2/producers-of-simultaneous-moves.md). An expired producer's first batch is still accepted again, as `producer-state.md` explains.

| Fault | Test | Without the fix |
| --- | --- | --- |
| Groups with different leaders fill a node | `ProducerMemoryTest.groupsWithDifferentLeadersStayWithinTheBudgetOfTheirCommonNodes` | 12,000 rows; the budget is 8,192 |
| A move fills a node | `ProducerMemoryTest.moveWaitsWhileItsDestinationIsFull` | 14,000 rows |
| A scan per refusal | `ProducerTableTest.refusesNewProducersWithoutScanning` | 57 µs per refusal in a loop; now at most 0.13 µs |
| Captures accumulate | `SnapshotOffersTest` | By reading: one capture and one blob per request |
