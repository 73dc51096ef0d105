# Creating many topics caused elections and status 503

**Found by** a model-made test: 150,000 names of 249 characters in requests of 5,000, with three nodes on 4 CPUs. A profiled run had 49 elections, and took 77 s.

**Cause.** Tasks of the node thread outlasted the election timeout of 0.3 to 0.5 s. These are the longest runs of samples in that profile:

| Task | Longest | Now |
| --- | --- | --- |
| A new leader announces its 150,000 partitions. Its entry has committed, so no backoff applied, and each election caused the next | 1,496 ms | The timeouts grow |
| The indexes of all topics, after each change | 681 ms | The timeouts grow |
| `ProducerLimiter` counts the producers of all partitions every 100 ms, a quarter of all samples | 594 ms | A group skips one count for each 10,000 partitions, and at most nine |
| One request is validated and applied | 423 ms | A loop over an array instead of a stream, which had replaced a regular expression, and one lookup less |

**Fix.** A group's election timeouts grow by their length for every 20,000 topics of the cluster or partitions of the group, up to 2.4 to 4 s. The same profiled run then had no election, and took 37 s, with tasks of up to 463 ms.
The changes were not measured separately.

| Option, not built | Why not |
| --- | --- |
| Slice or move each such task | There are at least eight, and the view and the routes must change in one step |
| Longer timeouts only after a change of topics | The followers would learn of the first change too late, and it would not cover a new leader |
| Heartbeats from another thread | A leader whose node thread hangs would keep its groups |

**Cost.** From 20,000 topics, or as many partitions in one group, a silent leader is replaced later. A killed one is still replaced at once. Appends still wait for those tasks.

**Tests.** `many_topics.elections_in_large_creation`. No case of that module repeats a request after status 503 any more.
