# One batch of 1 MB for many consumers exhausted a heap, or collapsed the leader's reads

**Found by** three model-made tests of release 0.4 at its limits.

| Load | Release 0.4 | Now |
| --- | --- | --- |
| 2,000 librdkafka consumers follow one partition, heaps of 2 GiB | 1,443 lacked the record after 20 s; 44 times the bytes read; elections | All have it after 4.7 s; each byte read once; no election |
| 600 kafkajs consumers of three leaders, 256 MiB | `OutOfMemoryError` | About 3.5 s per record; 1.2 to 1.4 times the bytes read |
| 4,000 such consumers, 2 GiB | `OutOfMemoryError` in 1 of 3 runs | About 25 s per record, with the clients on the same 4 CPUs; 1.2 times the bytes read |
| 1,000 simultaneous Fetches of a cold and a hot partition, 256 MiB | `OutOfMemoryError` | All get records. Of 10,000, those within the connection limit do: 1,311, or 9,375 with 2 GiB |

**Cause.** A poll copied its first batch, whatever its size, and `FetchResultGate` checked the budget afterwards. Copies that waited for a disk read, for another leader or in the node thread's queue
were not counted. Those that were counted and did not fit were dropped, so their consumers fetched and copied again. The leader of forwarded polls queued their responses without a limit.

**Fix.** Each poll has a `PollMemory`, a reservation in a `SharedBudget` of the node that lasts until the response is in the socket.
- `PollResponse` reserves an upper bound before each read. `SegmentStore.getRemainingBytes` makes it exact in the tail buffer, so that results up to 16 KiB still need no reservation.
- After a refusal, a poll with records ends with them, and one without waits, also beyond its wait time. No poll holds records while it waits for the budget or for `fetch.min.bytes`.
- A forwarded response has no known size until it arrives. If it gets no memory then, it is dropped, and requested once more after its reservation. History that another group holds is treated
  the same, so that an unreachable holder occupies no budget.
- `ReadServer` reserves likewise, and releases when `Transport.awaitSent` reports the frame as written. Its budget is half of a connection's queue, which would otherwise drop the frames.
- The gate, and the reservations of waiting polls, are gone.

**Options, rejected by reasoning and not built.**

| Option | Why not |
| --- | --- |
| One budget for a node's clients and for the polls that it serves to other nodes | Two nodes fill theirs with polls that wait for each other |
| Reserve the largest batch for every poll | Thousands wait at the tail, and small results would queue behind stalled readers |
| Ask the leader for the size first | A round trip for every forwarded read, and a new format |
| Share one array among the polls of a burst | Saves a copy, but bounds nothing for distinct batches, and each response is encoded anyway |

**A wrong guess.** The first version closed stalled readers only while another poll waited. `BackpressureTest` showed that they then keep the budget until the next reader arrives, which waits for their closure.

**Speed.** One client repeats a Fetch of one batch. Two nodes of release 0.4 and two of this one form one cluster at replication factor 1, and get 40 alternating rounds after as many for warm-up. The figures are
microseconds, as release 0.4 / now, on 4 shared CPUs of a busy machine.

| Batch | Direct: CPU | p50 | p99 | Forwarded: CPU | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 200 B | 119 / 122 | 102 / 105 | 888 / 882 | 318 / 329 | 299 / 298 | 1,255 / 1,269 |
| 30 kB | 141 / 155 | 134 / 148 | 1,468 / 1,519 | 620 / 714 | 676 / 736 | 4,140 / 4,213 |
| 900 kB | 1,052 / 1,065 | 1,448 / 1,433 | 4,852 / 4,526 | 3,340 / 3,362 | 3,791 / 3,769 | 12,287 / 11,636 |

So a response just above the threshold costs 10 to 15% more CPU, and the others 1 to 3%. Three alternating runs of `bench` on separate clusters, with 8 tail readers, were too noisy to resolve that: the nodes' CPU seconds in 5 s were
7.2, 7.2, 7.2 / 7.7, 7.5, 7.5 for 1,000 small records per second, and 4.7, 5.1, 4.6 / 5.7, 4.7, 5.4 for 200 of 100 kB. Beside 20 stalled readers, the tail readers' p99 was 10, 50, 10 / 13, 54, 40 ms.

**Cost.** While the budget is exhausted, a forwarded record can cross the network twice, and a forwarded poll that waits for 5 s at its leader gets a retriable error. A reader with over 16 KiB of small batches waits then, where it got 16 KiB before.
A forwarded poll that finds over 16 KiB but less than `fetch.min.bytes` takes one more round trip.

**Tests.** `PollMemoryScenarioTest`, `FrameQueueTest`, and the cases of `large_batches`.
