# Moving hundreds of partitions under load

All runs are verified and on one machine, which nodes and clients share. Each figure is one run, and runs differ by
a factor of two, so small differences mean nothing.

## The scenario is severe enough

With `accept-after-seal.patch` the source keeps accepting appends until the activation is confirmed.
`scripts/mass-move --nodes 6 --groups 2 --rate 2000 --clients 500 --phases move` on that build failed with 132 lost
appends, 127 offsets that were acknowledged twice, and 75 reads that differ from the log. The same script passed on
every unpatched build, also with a killed leader.

## What delays a move

With one source and 10,000 appends/s from 5,000 clients, the longest stall was 34 ms. With three or five sources and
40,000 appends/s it was 150 to 300 ms. I suspected the 250 ms hold timeout, and then a TCP retransmission timeout.
The latencies by partition showed neither: the destination's own partitions were delayed by about 130 ms for the whole
handoff, and the other groups' were not. So each step through the destination's leader waits in its backlog, and a
moved partition needs two of them. Profiles at lower rates show that node's thread decoding producer state, scanning
its segments and polling downloads, partly interpreted. There is no profile of the slow case itself.

| Change | Why | Its own gain |
| --- | --- | --- |
| One download per holder and batch, not per partition | A prototype that was not kept spent 250 ms polling 300 downloads | Not measured alone |
| Voters and sources are listed once, not per partition and per chunk | 11% and 9% of the samples of new nodes' threads in a grow | Not measured alone |
| Downloads are reconciled every 100 ms, not after each command, and a batch has 16 partitions, not 64 | The scan took 24 ms of a 400 ms move, between seal and activation | None in `scripts/mass-move`: 169 ms, against 146 ms before. In the season, the longest stall of the move fell from 300 to 129 ms, and that of the shrink from 267 to 127 ms |

**Open.** The goal of 100 ms is missed at 40,000 appends/s. A kill in mid-move stalls appends for up to 1.5 s, which is
within the 2 s of a move but far above a plain failover, although the next leader is elected within 300 ms. I have not
found the cause. 5,000 clients then connect to one event loop, and a delay of about 1 s could also be their request
timeout.

## Measurement errors on the way

- **The load generator was starved.** At 20,000 appends/s on 16 CPUs, the season's grow phase had a p99 of 494 ms, and
  most of it was the delay before sending. Linux divides the CPU by session, each local node had its own, and the demo
  had the share of one node. With the nodes in the demo's session the p99 was 140 ms.
- **Starting seven JVMs** and deleting their data is not part of a season on separate machines, so `scripts/season`
  does both outside the load (`--prestart-nodes`). Its figures are therefore not comparable with the baseline's.
- **Moving history back** to its former holder copied nothing, because the files were still there. Each round of
  `scripts/handoff-history` now goes to another group.

## Hot partitions

The planner aims at 1.1. A prototype that was not kept needed 1.05 to stay under 1.2, but `scripts/hot-partition
--rate 10000` went from 1.51 and 1.52 to 1.13 in both runs, with about 260 moves. The tolerance stays, because a lower
one would make `rebalance` chase the noise of its measurements.
