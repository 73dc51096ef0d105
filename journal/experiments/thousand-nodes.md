# 1,000 real nodes that grow by 100 and lose a tenth

**Question,** written before the run. While 100 nodes join 1,000 and the cluster resizes under load, does the catalog keep its leader, and does any append stall for more than 500 ms?
After a tenth fails at once, does every group serve within 2 s, and does `status` answer within 1 s?

**Why one machine cannot answer it.** The [simulation](../decisions/control-plane-deltas.md#measurements) of 1,000 nodes has no election, but its tasks take no time.
On 32 cores that other work shared (load average 100 to 220), `scripts/fleet drive mass-failure` ran 150 processes that grew to 180 and lost 20, at 1,000 appends/s.
It finished, and its 124,107 acknowledged appends were verified. But the generator's own send delay was 5 s before any operation, and the catalog had elections while idle, so its times say nothing about the product.
1,100 such processes would need about 300 GB of memory.

**Smallest cluster.** As for release 0.1, so that the figures compare: 110 machines with ten nodes each, 8 generators for 117,000 connections, and a driver, all with 4 vCPUs.

## First runs

The build was that of "Publish the secure season at 400,000 appends/s on 182 machines", with the commands of docs/development/measurements.md and no TLS.

**The first run did not reach the resize.** The driver waited for 1,098 nodes in the state `up`, and 52 were `degraded`. Those marks were right: on one such machine the host had taken 42% of the CPU time.
The cold generators also needed 70 s to reach their rate, against a warm-up of 25 s. The second run had 130 s, and a driver that accepts degraded nodes.

**The second run finished,** and its 5,123,155 acknowledged appends were verified. One append timed out, and was stored.

| Phase | p50, ms | p99 of the worst 10 s, ms | Longest stall, ms | Generators' send delay, p99, ms | Slowest `status`, s | New leaders of the catalog |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 8.3 | 60 | 302 | 7 | 0.6 | 1 |
| 100 nodes join, and 9,680 partitions move | 11 | 10,486 | 30,000 | 2,277 | 8.5 | 9 |
| Grown | 7.7 | 41 | 275 | 4 | 0.2 | 0 |
| 110 nodes are cut off, with the catalog's leader | 14 | 1,409 | 3,076 | 1,188 | 1.9 | 1 |

The network alone had a p99 of 16 ms from one machine. The causes, as far as the logs and the code show them:

- **Elections.** The node thread was not the cause: after the start, no task of two voters took over 0.3 s, and four of the third's did. The catalog's machines were at 3.3 of 4 cores, half a core in each of two tunnel processes, and one had retransmitted 22,000 segments.
  The data group on the same three nodes had elections in the same seconds. So the pauses are the machines', and a timeout of 0.3 s is too short for a node that serves 1,100 others.
  The catalog's timeouts now grow with the node count. Rejected: longer timeouts at every size, which delay each repair in small clusters; and a cap on joins, because there were elections without any.
- **The resize.** The stalls began with the moves, not with the joins, and the generators were late themselves. For each moved partition, their client built a copy of all 100,000 routes from streams.
  It also asked a further node for the 4 MB of Metadata every 200 ms until one had answered, and began the next refresh 25 ms later. A copy is now one array copy, and both delays grow with the partition count.
  The first of these changes only the generator, and the second the client library. Neither is a gain of the servers.
- **The plan** took over 3 s, the driver's timeout, so the driver requested it five times.

**Question for a third run,** written before it: do these changes end the elections and the stalls? Only the same machines have those pauses.

## Third run

The build was that of "Say that a mirror waits for a cluster only after its start", on another set of machines. It also had that day's changes to client migration. All 4,693,336 acknowledged appends were verified.
The generators did not send 2,899 appends in the warm-up, because they were over 30 s behind. The network alone had a p99 of 17 ms.

| Phase | p50, ms | p99 of the worst 10 s, ms | Longest stall, ms | Generators' send delay, p99, ms | Slowest `status`, s | New leaders of the catalog |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | 6.2 | 47 | 264 | 6 | 0.2 | 0 |
| 100 nodes join, and 9,653 partitions move | 9.7 | 6,914 | 19,789 | 2,802 | 3.1 | 0 |
| Grown | 5.7 | 47 | 335 | 3 | 0.1 | 0 |
| 110 nodes are cut off, with the catalog's leader | 8.2 | 2,736 | 8,015 | 1,966 | 6.4 | 1 |

- **The elections are gone:** the term stayed 2 from the start until the failure, where it had reached 22. The plan took 1.7 s.
- **The stalls are not, so the guess about the client's routes was wrong or incomplete.** The send delay is as high as before. On the generator that I read, the slowest append during the joins alone took 0.7 s, and the seconds began with the moves.
  The longest stalls were at new leaders, of which three or four start cold on one machine of 4 vCPUs beside their followers. What delays the generators was not profiled.
- **The failure was worse than in the second run** (8.0 s against 3.1 s). Its slowest appends were those of the busiest partition, at the node of a catalog voter. `init` puts the first data group on the catalog's three nodes,
  so that group elects among the nodes that are then busiest. Not built: to use those nodes last, which only gathers them in the last group when all nodes are needed; the rule would have to be at most one catalog voter per group.
- **`status`** through a surviving voter took up to 1.7 s, with stale answers. The driver's 6.4 s is the wait for an answer that is not stale, which the longer election timeout has lengthened from 1.9 s.

## Release 0.1

Ten nodes with heaps of 768 MiB on each of 100 machines, 333 groups, 100,000 partitions in one topic, 320
clients, 20,000 appends/s with Zipf 0.8, and one tail reader. Ten machines were added. In a second load on that
cluster, 11 of its 110 machines were cut off at once, with 63 groups' leaders and the catalog's leader. The build had the
changes of c17ad12; its exact commit was not recorded.

| Figure | Measured |
| --- | --- |
| Steady p50 / p99 | 9.5 / 51 ms |
| New leaders of data groups after the failure | 0.9 s |
| Their routes, from the first node to all 990 | 0.9 s (other route changes: up to 1.2 s) |
| Longest stall in the failure | 1.9 s |
| CPU of the catalog's leader, mean of a phase | 0.5 cores |
| `status`: steady, while nodes join, and after the failure | 0.14 s, 12 s and 5.9 s |
| Plan of the growth, by dry run (commit 2582efc) | 1.6 s |
| 100 nodes join under load | About 80 s, with stalls of up to 10 s |
| Resize to 366 groups, without load | 30 s of handoff, and 41 s in all |

The times of leaders and routes come from 53 affected partitions of a small topic, polled on every node ten
times per second. The catalog needed seven terms to settle after the failure.

While routes or members change continually, the catalog's members send small updates to
all nodes up to 20 times per second. That overloaded their machines' tunnels, and the catalog's term rose from
9 to 25 during the growth ([journal](../decisions/route-distribution.md)). A Metadata response for this
topic has 4 MB, so spread that many partitions over topics that each client uses few of.
