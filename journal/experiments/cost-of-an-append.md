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

## What failed

The first switches divided by the interval, and 0 meant no pacing. Three of six measurements ended with unacknowledged appends after a switch, probably because a change between the test and the division ended an event loop. They were lost.

## Idle nodes

Not improved. On a busy machine an idle node with TLS had 450 to 530 wake-ups per second: 80 to 160 of the node thread, about 240 of the JVM's periodic and collector threads, and 70 to 80 of the client and handshake loops.
Pacing adds none, because it ends 100 ms after the load.
