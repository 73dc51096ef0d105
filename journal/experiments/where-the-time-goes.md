# Where the time of the season goes

**Question,** written before the runs. At 400,000 appends/s with 5,000 TLS clients, what do the machines do in each phase of the season, after a lost leader, a lost zone and a power loss
of all servers, and why are the last ones last? In particular: what causes the growth's stall of 3.6 s, which neither one machine nor a slice of the fleet has shown?

**Why one machine cannot answer it.** The full rate needs about 100 cores for the servers alone, and 200,000 to 300,000 TLS connections. A new leader's four processors, which it shares with the network's tunnel, are the suspected limit.

**Smallest clusters.** A *slice* of 29 servers and 10 generators, in which each leader has the fleet's load and all 5,000 clients, tests the scripts and single changes. The *fleet* of 182 servers and 50 generators runs once before the changes and once after them.

**Method.** `scripts/fleet drive season-with-outages`, with the flags of [the measurements](../../docs/development/measurements.md#running-it). All machines are virtual, with 4 AMD EPYC vCPUs,
and all traffic passes a tunnel process on those vCPUs. *Steal* is the time that the host gave to others. Cores are means of samples that are taken once per second. **Each table is one run.**

## The limit

- **One append** needs a round trip to the leader, one to a follower, and an fsync. The least round trip is 2 ms and an idle fsync takes 1.1 ms, so **5.1 ms**.
  At the season's rate the network alone (`scripts/network-probe.c`) had a p50 of 4.0 ms and a p99 of 69 ms on the median generator, so with this network under this load the limit is **about 9 ms, with a p99 of at least 69 ms**.
- **One leader** completes about 20,000 appends/s of single records. The tunnel and the kernel then use 1.5 to 1.7 cores, most of it in one thread. With 2 cores of steal it completed 5,300.
- **A lost leader** costs its detection (0.3 s) and an election (0.1 s). If all clients must connect first, add 5,000 × 0.44 ms on the 2.3 cores that are left, so **0.4 s, or 1.4 s**.
- **A power loss** costs the 3 s without power, about 1.5 s for a JVM that opens its log, an election, and those handshakes: **6 s**. The backlog of 6 s then drains at 10,000 spare appends/s in another 6 s.
- **Copies** of 4.6 GB to 60 machines and of 15 GB to 120, at three replicas and the 100 MB/s that one machine received beside its load, need **2.3 and 3.8 s**. The waves take 6 s by design.

## Before the changes

The build was 0235b6f8. All 159,185,969 appends were acknowledged and verified, also across the power loss, which dropped the unsynced writes.
The hosts were busier than in [the earlier runs](secure-season-on-a-fleet.md), whose network had a p99 of 13 to 24 ms, and the run was far worse than those.

| Phase | Duration, s | p50, ms | p99, ms | Worst 10 s p99, ms | The same without generators with steal | Longest stall, s | Half, 90% and the last machine had finished after, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | 16 | 22 | 334 | 371 | 360 | 1.2 | |
| Growth | 75 | 20 | 432 | 713 | 635 | 14.7 | Connections 19, 20, 20. Copies 11, 28, 73 |
| Grown | 16 | 17 | 2,621 | 2,769 | 2,769 | 54.8 | |
| A leader goes silent | 25 | 18 | 3,572 | 4,620 | 4,620 | 48.7 | Connections 4 (one machine) |
| Its replacement | 19 | 18 | 2,359 | 3,228 | 3,260 | 24.2 | Copy 16 (one machine) |
| The catalog's leader retires | 17 | 18 | 1,933 | 3,260 | 3,178 | 11.4 | Connections 7, copy 14 (one machine) |
| Shrink | 69 | 27 | 4,751 | 7,274 | 7,274 | 39.4 | Copies 14, 27, 61 |
| Shrunk | 16 | 25 | 4,358 | 5,341 | 5,505 | 14.1 | |
| A zone is cut off | 29 | 31 | 18,612 | 26,083 | 26,083 | 38.1 | Its 16 successors had accepted the sockets after 3 s, and authenticated them after up to 10.6 s |
| It returns | 22 | 36 | 3,228 | 7,995 | 7,995 | 34.2 | |
| All servers lose power | 38 | 3,998 | 30,278 | 35,127 | 33,817 | 43.0 | Generators 45, 46, 46 |

Cores of the mean machine until 90% had finished. "Queued" is the time that the server's threads waited for a vCPU, and "other" is the tunnel and the kernel, which is where the sending is.

| Phase | Machines | Server | Other | Steal | Idle | Queued | Disk busy | Sent, MB/s | fsync, ms | Commit, ms | Busiest threads, ms per second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | 40 leaders | 0.91 | 1.43 | 0.46 | 1.18 | 1.26 | 38% | 32 | 1.9 | 19 | Client loops 554, node 254, WAL 48 |
| | 142 others | 0.19 | 0.27 | 0.36 | 3.21 | 0.04 | 13% | 4 | 1.3 | | Node 100 |
| | 50 generators | 0.74 | 1.05 | 0.54 | 1.67 | 0.54 | | 16 | | | |
| Growth | 20 new leaders | 1.66 | 1.10 | 0.57 | 0.65 | 4.20 | 32% | 20 | 4.9 | 61 | C2 433, node 342, handshakes 330, client loops 321 |
| Silent leader | Its successor | 1.81 | 0.57 | 1.01 | 0.60 | 4.84 | 21% | 17 | 3.2 | 22 | C2 750, handshakes 654, client loops 230 |
| Shrink | 60 leaders | 0.93 | 1.18 | 0.54 | 1.35 | 1.54 | 33% | 35 | 2.8 | 56 | Client loops 390, node 286, copies 89, C2 64 |
| Zone | 16 successors | 1.70 | 0.90 | 0.57 | 0.84 | 4.62 | 21% | 18 | 3.4 | 36 | Handshakes 617, C2 539, client loops 304 |
| Power loss | 62 that took clients | 1.70 | 0.69 | 0.47 | 0.99 | 2.44 | 13% | 22 | 4.9 | 169 | C2 371, C1 368, node 276, client loops 248, handshakes 213 |

### Why the last ones were last

1. **A slower machine, for minutes.** Every stall above 5 s outside the outages was at one of two leaders from which the host took 1.5 to 2.3 cores. They completed less than their load, so the clients'
   queues grew, while both followers were 70% idle and nothing moved the leadership. Among the 40 steady leaders, the mean commit was 4 to 22 ms up to 0.3 cores of steal, about 29 ms at 1.1 to 1.3, and 83 to 120 ms from 1.6 on.
   The last copies of the growth and the shrink were on such machines too. The generators' steal, which set the tail of an earlier slice, made no difference here.
2. **The growth's own stall** (4.7 s) was a new leader with 1.5 cores of steal. A slice then showed the mechanism: once any leader is silent for 300 ms, the clients refresh their routes, learn all new leaders and
   leave the gradual migration. One new leader got 1,843 connections in a second, and its fsync took 366 ms, since the kernel's threads queued too. The fleet always has a slow leader.
3. **More work.** The busiest partition's leader had 19,000 appends/s, a commit of 37 to 111 ms, and tail readers that fell minutes behind, because a reader gets 1 MB of a partition per round trip.
4. **Compilation and handshakes** set every failover, as on the slice.

So the order of the work was: move leaderships off starved machines; keep clients on their open connections, in a growth as in a failover; compile less and later; start faster.

### The steady path has no hot spot

`perf` on two leaders of a slice at 10,000 appends/s, in ms per second: client loops 574 (Java 274, TLS 78, system calls 150), the tunnel 480, the node thread 304, the WAL 57, and about 600 in the kernel's workers for the virtual devices.
No Java method had more than 13. The machines' kernel packs threads on few vCPUs, so they queue for 1.1 to 1.3 cores beside 1.2 idle ones.

I guessed that the tail readers' Fetches were half of a leader's work, since a leader with 6,700 appends/s used nearly as much CPU as one with 10,000. They are not. Variants alternated every 5 s for 100 s in one verified run with
6 leaders and 50 generators (the commit "Add a switch for the intervals of ticks and tail ticks"):

| Tail tick, ms | Least tick, ms | Fetches/s | Idle cores | Commit, ms | p50, ms | p99, ms | Tail read p50, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **3 (kept)** | **0.5** | 4,607 | 1.29 | 10.5 | 17.3 | 152 | 25 |
| 15 | 0.5 | 3,234 | 1.31 | 11.3 | 17.0 | 160 | 29 |
| 50 | 0.5 | 1,380 | 1.34 | 12.7 | 15.6 | 213 | 46 |
| 3 | 5 | 4,269 | 1.44 | 9.0 | 18.3 | 115 | 26 |
| 50 | 5 | 1,397 | 1.60 | 8.0 | 16.1 | 111 | 46 |

The p99 follows the steal of each window more than the variant. A longer tick frees 0.15 cores for 1 ms of the median, and slower readers free 0.05 for 20 ms of theirs. Neither was worth its cost.

### Copies

In a shrink, a receiving leader's node thread needs 100 ms more per second, of which 55 go to `SegmentDownload.sendRequest`, and its commit takes twice as long. The pacer's requests get smaller instead of fewer when it backs off,
so that cost hardly falls with the rate. Larger chunks were not tried, because the small ones protect slow links.

## After the changes

The build was 429b2238, on other machines. All 148,253,850 appends were acknowledged and verified. [The manual](../../docs/performance.md#scale) has the latencies of each phase.
**The hosts were quieter,** with 0.22 cores of steal on a steady leader instead of 0.46, and the network alone had a p50 of 3.2 ms and a p99 of 20 ms. So the limit is 7.5 ms, the median of 15 ms is twice that,
and the two runs are no fair pair. The generators have the new client too. Eight leaderships left starved machines.

| Phase | Worst 10 s p99: before, after, ms | After, without generators with steal | Longest stall: before, after, s | Half, 90% and the last machine had finished after, s |
| --- | --- | --- | --- | --- |
| Steady | 371, 553 | 553 | 1.2, 1.6 | |
| Growth | 713, 664 | 659 | 14.7, 2.5 | Connections 37, 37, 38. Copies 10, 17, 35 |
| A leader goes silent | 4,620, 717 | 717 | 48.7, 3.0 | Connections 21 |
| Its replacement | 3,228, 338 | 336 | 24.2, 1.6 | Copy 8 |
| The catalog's leader retires | 3,260, 387 | 387 | 11.4, 1.5 | Copy 7 |
| Shrink | 7,274, 893 | 868 | 39.4, 3.8 | Copies 13, 17, 54 |
| A zone is cut off | 26,083, 733 | 733 | 38.1, 3.4 | Connections 19, 19, 19 |
| All servers lose power | 35,127, 19,268 | 19,268 | 43.0, 27.4 | Leaders 11, 12, 16. Generators 31, 31, 38 |

| Phase | Machines | Server | Other | Steal | Idle | Queued | Disk busy | Sent, MB/s | fsync, ms | Commit, ms | Busiest threads, ms per second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady | 41 leaders | 0.86 | 1.50 | 0.22 | 1.40 | 1.06 | 34% | 31 | 1.4 | 20 | Client loops 501, node 258, WAL 55 |
| | The busiest partition's | 1.2 | 1.72 | 0.23 | 0.84 | | | 51 | 2.4 | 283 | Client loops 805, node 248 |
| Growth | 21 new leaders | 1.22 | 1.31 | 0.17 | 1.30 | 2.20 | 30% | 20 | 1.7 | 14 | Client loops 347, node 342, handshakes 211, C2 152 |
| Silent leader | 3 successors, two of starved leaders | 1.11 | 1.18 | 0.07 | 1.65 | 1.69 | 30% | 18 | 1.2 | 8 | Client loops 313, node 309, handshakes 291, C2 100 |
| Shrink | 58 leaders | 0.98 | 1.49 | 0.19 | 1.32 | 1.38 | 34% | 39 | 1.4 | 22 | Client loops 416, node 331, copies 82 |
| Zone | 16 successors | 1.25 | 1.32 | 0.24 | 1.16 | 2.34 | 34% | 27 | 1.7 | 17 | Client loops 373, node 368, handshakes 283, C2 112 |
| Power loss | 53 that took clients | 1.55 | 0.87 | 0.28 | 1.11 | 2.00 | 16% | 28 | 2.5 | 116 | C2 428, client loops 311, node 308, C1 138, handshakes 137 |

In the growth, 856 appends above 100 ms had waited for a connection, against 107,000 before. The last copy of the shrink was on a machine with 2.5 cores of steal.

### Alternating runs

Growths of one slice, with 0235b6f8 and a late development build in turn, each with its own generator. **I gave the machines back with the files of only five of the ten generators,** so the figures and the verification, which passed,
cover half of the load. There was no time for a third run of the old build. The steady figures differ as much as the growth's, so this shows no clear gain.

| | Before | After |
| --- | --- | --- |
| Worst 10 s p99: steady; growth, ms | 142; 224 and 324; 156 | 74; 144 and 102; 95 and 56; 92 |
| Longest stall of the growth, ms | 753, 488 | 439, 258, 189 |

The manual has those with [a silent leader](../../docs/performance.md#a-silent-leader), with [Java producers](../../docs/performance.md#stock-producers-through-a-killed-leader) and [on one machine](../../docs/performance.md#the-secure-season-with-thousands-of-clients).
There the servers of 0.5 need 4 to 14% more CPU per append 25 s after their start, and 2 to 8% more two minutes later. The later compilation fits that, but it was not traced.

## What stands in the way

| Goal | Measured | Obstacle |
| --- | --- | --- |
| No stall of 500 ms, and never 2 s, in a planned operation | 3.8 s, and 0.93 s without the busiest partition | That partition's leader is at the limit of its tunnel in the steady phase already: it drops packets, retransmits up to 1,400 segments per second, and commits in 283 ms with an fsync of 2.4 ms and a node thread that is a quarter busy. Replication shares the tunnel with the readers that are behind. Not built: delaying those readers while commits are slow, and serving them from followers |
| A worst p99 of 1.5 times the steady one | 1.3 in the growth, 1.7 in the shrink | The steady p99 is that partition's, so these ratios say little. Of the other leaders' appends, 0.5% took over 100 ms in the steady phase, 1.3% in the growth and 1.7% in the shrink |
| 1 s after a lost leader or zone | 1.0 and 1.5 s for the appends that met the failure. On slices 0.6 to 1.4 s, and 0.47 s after a kill | A silent node is detected after 0.3 to 1.2 s, so that a slow one keeps its connections |
| The same with stock producers | 4.9 to 10.6 s, and 1.5 to 3.3 s on the median generator | 250 Java producers per machine refresh and reconnect together, and the generators were up to 0.75 s late. The stalls of 10 s equal the request timeout, and occurred only with forwarding, on one and on seven generators. They were not traced. Only appends from the second of the kill had them, and the killed machine dropped 341 to 1,550 packets then in each of the six runs, so lost resets are likelier than a request that a proxy never answers |
| 12 s after a power loss | 27 s | Leaders return after 9 to 16 s. Then [handshakes, the load and C2](restart-under-load.md#what-stands-in-the-way-of-12-s) share three cores |
| A median of twice the limit | 15.0 ms against 7.5 | Met narrowly. The rest is the run queue, of 1.1 cores per leader |

The 20 s at 1,000 nodes were not examined.
