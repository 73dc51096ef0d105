# What `VolatileCommit`, the poll budget and the producer scan cost

**Question.** Two fixes of 0.5 added work to hot paths: a write to mapped memory per applied entry, and [a reservation](../bugs/0.5/poll-memory.md) under a shared lock per Fetch above 16 KiB. `ProducerLimiter` also scans all local partitions every 100 ms.

**Method.** Three nodes on 4 CPUs of a busy machine, one group, data in memory, no TLS, under one generator. *Small* is 10,000 appends/s to 4,000 partitions with one tail reader. *Large* is 300 records/s of 30 kB with eight tail readers. All runs verified.

One profile, with a Java execution sample per millisecond for 5 s:

| Samples | Small: leader | Small: followers | Large: leader | Large: followers |
| --- | --- | --- | --- | --- |
| All | 1,483 | 793, 767 | 1,008 | 605, 613 |
| `VolatileCommit` | 3 | 5, 4 | 7 | 1, 3 |
| `SharedBudget`, with the budgets of 0.4 | 28 | 0 | 39 | 0 |
| `ProducerLimiter.runMaintenance` | 14 | 9, 11 | 16 | 13, 15 |
| Waits for the budget's lock | 0 | 0 | 1 | 0 |

So the marker takes about 0.1% of a core, the budget under 1%, or about 3 µs per large Fetch, and the scan of 4,000 partitions 0.3%. The budget's largest part is the hash of the client's identity.

The three servers' CPU time per append, without the compilers, in µs. The releases alternated:

| | Release 0.4 | 0.5 |
| --- | --- | --- |
| Small | 168, 199, 189 | 184, 190, 210 |
| Large | 3,647, 3,865, 3,653 | 3,433, 5,247, 4,361 |

**Nothing was changed.** The three parts together are about 1% of that time. The medians differ by 1% and 19%, and the runs of one build by up to 53%. So they neither show nor exclude another cost of large Fetches, which needs an idle machine.
Forwarded Fetches, which also wake the bulk thread to release their reservation, were not measured.
