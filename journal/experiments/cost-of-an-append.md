# The CPU time of an append, and the alternatives of pacing

The goal was a third of 385 µs per append in the reference season, with a p50 at most 0.5 ms higher. [The decision](../decisions/paced-event-loops.md) describes what was kept.
The commit "Add switches for the alternatives of pacing" has every variant and the measuring scripts.

## Profile

`perf` on an idle 32-core virtual machine (fsync 0.8 ms), the load of the reference season, a fixed interval of 1.25 ms, no tail ticks. One unverified run, in µs per append, which `perf` itself raises by about 15%:

| Threads | Total | Sends | Sleeping and waking | TLS | Other |
| --- | --- | --- | --- | --- | --- |
| Client event loops | 82 | 28 | 9 | 14 | `recv` 3, interrupts 5 |
| Node threads | 84 | 13 | 22 | 7 | `recv` 6, applying on three replicas 5 |
| WAL threads | 41 | | 5 | | `pwrite` 13, `fdatasync` 11, interrupts 6 |
| JIT; collector; segment and WAL files | 14; 4; 4 | | | | |

A loopback `send` costs 22 µs here, against 7.6 in a hot loop on another machine. It includes the client's TCP input and the interrupt that wakes the client. Apart from TLS and Netty's loop, no method exceeds 3 µs,
so removing copies or streams would gain about 1% each, which these runs cannot resolve. That was not tried.

## Roofline of this design

Estimated from that profile. Each append costs about 50 µs on its client loop (one `recv`, one `send`, TLS), 12 to apply and store it three times, and 4 for the collector. Idle timers and the JIT add 20 to 40 in a season.
That is 86 to 106 µs without any commit. A commit costs over 1,000 µs: three fsyncs, at least four messages and about 20 wake-ups. So 128 µs needs 25 to 45 appends per commit, an interval of 2.5 to 4.5 ms,
and 0.9 to 1.9 ms more latency than the queue for an fsync. **A third of the CPU and 0.5 ms cannot both be had on this machine.**

## Each change by itself

`scripts/pacing/run` of that commit on a 32-core virtual machine: variants alternate in one verified run, two windows of 2 s each. CPU excludes the JIT threads. "No pacing" is the same build, not 0.3.
In the first two runs the host took 1.3 to 1.7 cores, which also enlarges unpaced bursts, so compare only rows of one run.

| Run | Variant | CPU, µs | p50, ms | p99, ms | Tail read p50, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | No pacing | 267, 304 | 5.34, 3.17 | 13.2, 7.6 | 6.9, 4.0 |
| 1 | No pacing, read rounds wait for entries and acknowledgments | 251, 292 | 5.79, 3.01 | 14.2, 7.7 | 8.4, 4.3 |
| 1 | Ticks | 223, 228 | 3.74, 2.70 | 7.8, 5.5 | 5.2, 3.7 |
| 1 | Ticks, but each loop releases by itself | 252, 263 | 3.25, 2.54 | 6.4, 4.9 | 4.3, 3.3 |
| 1 | Ticks, but loops wait for their sockets | 234, 229 | 4.54, 3.04 | 25.0, 6.3 | 6.3, 4.2 |
| 1 | **Ticks and tail ticks (kept)** | 220, 218 | 3.57, 2.53 | 8.7, 4.7 | 6.0, 4.6 |
| 1 | Also read rounds on acknowledgments | 210, 209 | 2.98, 2.64 | 6.2, 5.1 | 5.8, 5.2 |
| 1 | Instead one follower 5 ms late | 200, 212 | 2.77, 2.62 | 6.0, 5.4 | 5.0, 4.7 |
| 2 | No pacing | 310, 369 | 3.04, 1.57 | 7.7, 4.3 | 3.8, 2.0 |
| 2 | **Kept** | 221, 219 | 2.35, 2.17 | 4.1, 3.9 | 4.3, 4.1 |
| 2 | Interval 1 ms | 241, 201 | 2.86, 1.91 | 6.4, 3.1 | 5.0, 4.0 |
| 2 | Interval 2 ms | 204, 159 | 3.42, 2.73 | 7.5, 4.6 | 6.0, 5.4 |
| 2 | Interval 3 ms | 169, 143 | 3.97, 3.62 | 6.3, 5.4 | 7.4, 7.0 |
| 2 | Interval 2.5 ms with both rejected changes | 151, 129 | 3.68, 3.33 | 6.0, 5.3 | 7.4, 7.0 |
| 3, tmpfs | No pacing | 388, 381 | 1.11, 1.05 | 3.6, 2.7 | 1.7, 1.6 |
| 3, tmpfs | Ticks | 234, 231 | 1.35, 1.29 | 2.7, 2.5 | 2.3, 2.2 |
| 3, tmpfs | **Kept** | 216, 214 | 1.33, 1.32 | 2.7, 2.6 | 3.4, 3.4 |

Read rounds on acknowledgments gain 4%, but reads would wait for a disk. The late follower gains 6%, but one slow fsync would delay appends. Neither was kept.
In the quietest window on a disk, pacing added 0.6 ms to the p50, slightly above the goal.

## Other loads

Without and with pacing, by the same method. The last three rows ran on a busy machine, on tmpfs.

| Load | CPU, µs | p50, ms |
| --- | --- | --- |
| 4,000 partitions | 381, 379 → 224, 220 | 1.57, 1.64 → 2.04, 1.94 |
| One partition, 10,000/s | 390, 380 → 208, 198 | 1.18, 1.17 → 1.66, 1.66 |
| 20 tail readers, 10,000/s | 745, 751 → 386, 386 (504, 494 without tail ticks) | 1.70, 1.66 → 1.94, 1.92 |
| Unlimited history readers, tmpfs (their rate was not compared) | 337, 334 → 234, 243 | 2.13, 1.79 → 2.11, 2.10 |
| 16 kB records, 3,000/s (not paced) | 1,358, 1,233 → 1,242, 1,241 | 1.47, 1.44 → 1.41, 1.50 |
| One client, 100/s, tmpfs (not paced) | 4,212, 4,422 → 3,726, 4,155 | 1.57, 1.35 → 1.32, 1.29 |
| One group, 50,000/s | 109, 114 → 75, 72 | 2.40, 1.87 → 2.51, 2.61 |
| One group, 100,000/s (the maximum was not searched) | 63, 62 → 51, 52 | 6.53, 5.86 → 5.66, 5.50 |
| 12 groups on 3 nodes | 248, 243, 254 → 205, 220, 207 | 2.29, 2.02, 2.01 → 3.01, 2.65, 2.80 |
| A simulated fsync of 5 ms | 210, 189, 187 → 139, 145, 145 | 11.0, 11.1, 10.4 → 11.8, 11.8, 11.2 |
| 1, 8 and 64 closed-loop Java producers, one unverified run, against 0.3 | | 0.52, 1.01, 5.16 → 0.59, 1.03, 5.13 |

After a growth to three groups, in one season with 2.4 cores taken by the host, the servers used about 7.3 cores instead of 4.7. The JIT threads took 0.2 to 0.5 of them, and node threads, client loops and WAL threads
each rose by 30 to 60%. That fits a cost per tick of each leader.

## What failed

The first switches divided by the interval, and 0 meant no pacing. Three of six measurements ended with unacknowledged appends after a switch, probably because a change between the test and the division ended an event loop. They were lost.

## Idle nodes

Not improved. On a busy machine an idle node with TLS had 450 to 530 wake-ups per second: 80 to 160 of the node thread, about 240 of the JVM's periodic and collector threads, and 70 to 80 of the client and handshake loops.
Pacing adds none, because it ends 100 ms after the load.
