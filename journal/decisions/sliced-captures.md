# Captures and scans in slices

## The problem

Several tasks of the node thread visited every partition or segment of a group, and every append waited behind them. `scripts/node-tasks` creates 2,000 partitions and about 12,000 segments
per replica. A stack sampler, which is not in the repository, then showed these longest tasks, in ms of CPU on a busy machine:

| Task | Before | Change |
| --- | --- | --- |
| Installing a snapshot | 40 | It is decoded on the snapshot thread |
| A checkpoint's capture and sync request | 31 | A copy-on-write capture in slices. The manifest thread lists the segments, and the store looks them up in slices |
| The retention's search; applying its entry | 23; 17 | Slices; up to eight entries per check |
| The search for unreferenced segments | 21 | Point queries in slices |
| The start of a catch-up round; a download's last check | 21; 13 | Slices, and the set of IDs comes from the snapshot thread |
| The node's report | 12 | It no longer visits all segments during each reconciliation of the history copier |
| A learner's readiness | 10 | Slices |
| The local ages | 9 | Slices |
| The sizes of all partitions | 6 | A partition keeps the sum of its closed segments |

Most of these run every few seconds or minutes, so they are rarely compiled. That, and the hash codes of records, make 12,000 items cost 20 ms.

## Options for the capture

| Option | Verdict |
| --- | --- |
| Pause applying entries while slices read the state | Every append would wait as long as before. Not built |
| Persistent data structures | They cost an allocation per append. Not built |
| Copy on write: an append reads its partition early, and any other command completes the capture | Chosen. The append path has one null check |

Other commands are rare within the few milliseconds of a capture, and need no reasoning about what they change. A capture without a snapshot leaves the producer tables alone,
because a captured table is copied by the next append.

**Deletions.** A search on another thread could name a segment that has gained a reference meanwhile. So each ID is tested against the live references, and the candidates again in the task that deletes them.
A capture whose segments another thread has yet to list is listed at once if anything asks for them, so no caller sees a partial set.

## A wrong assumption

The earlier slices were chained with `Scheduler.execute`. The event loop has a quantum of 1 ms, but Netty's `runAllTasks` reads the clock only after every 64 tasks, so 64 slices ran before any socket was read.
`SlicedWork` now uses a timer without delay, which Netty fetches only after the next poll of the sockets.

## Cost

A checkpoint takes one more hand-off between threads. A check of the retention that concerns over 128 partitions takes up to eight entries, each with a confirmation by the catalog.
A first version had 128 partitions in every entry. I blamed that when a run made 26,000 segments instead of 130,000, which was wrong: the script had filled only 4,000 of its 20,000 partitions.
The limit of eight entries stays, because each entry waits for the previous commit. Its gain was not measured.

## Result

`scripts/node-tasks --steady-seconds 35` on 16 CPUs beside other work, one verified run each. The second had all changes except those of the retention, the report, the load meter and the download's last check.
Task durations are wall-clock time of seven nodes, so they include preemption.

| Phase | Tasks over 1 ms | Over 10 ms | Append p99, ms | Longest append, ms |
| --- | --- | --- | --- | --- |
| Steady, with a checkpoint | 2,735 → 571 | 35 → 14 | 23 → 17 | 56 → 38 |
| Moving 50 partitions | 1,355 → 458 | 29 → 8 | 55 → 21 | 102 → 43 |
| Replacing a node | 2,901 → 562 | 45 → 5 | 49 → 25 | 133 → 61 |
| Restarting a node | 606 → 217 | 9 → 1 | 24 → 16 | 49 → 29 |

The machine's load differed between the runs, so the counts overstate the gain. The sampler is better evidence: the capture, the search, the installation, the readiness and the ages left its list of the 40 costliest tasks.

**The goal of 1 ms is missed.** These still visit everything in one task: the syncer's steps over the files of one checkpoint (12 ms), the deletion of many segments (15 ms), the descriptions of partitions (11 ms),
the routes of a new leader (11 ms), and the report of a replica that lacks segments. Each commit of the inventory rewrites all its entries, on the sync thread.

**From 1,200 to 120,000 segments** a move takes 10% longer, a restart 65% longer, and the steady p99 doubles ([figures](../../docs/performance.md#large-and-busy-members); the partitions grow by the same factor).
So "no slowdown" is missed too. With 117,901 segments, the longest tasks were the deletion of a replica's segments (118 ms), the routes of a new leader (46 ms), the syncer's steps (31 to 35 ms),
and the copy of the store's IDs at the start of a search (23 ms). The earlier code was not run at that size.
