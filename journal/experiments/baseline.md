# The baseline

The tag `baseline` is commit `6a6a0e7c12dc7c83dd82e2a5ffe16b5fd4753c08`. It is the first commit on which the season with three
clients, the crash tests and all checks were seen to pass. An earlier one, 3008ce9, passed the seasons but failed a seed
of the simulator. Nothing in it is tuned.

**Method.** A 32-core AMD EPYC virtual machine that ran nothing else, with one virtual disk for all nodes. Three runs of
each command, all verified:

```sh
scripts/season --phase-duration 12s   # 12 to 18 to 12 nodes, 4,000 partitions, 40,000 appends/s, 512 clients, readers
scripts/failover                      # the same load with 500 clients; one leader is stopped, one killed, one frozen
```

To compare a later commit, run `scripts/season` in each checkout alternately, and give `scripts/failover` the other
checkout's launcher. Keep the flags and the report of both.

| Number | Goal | Run 1 | Run 2 | Run 3 | |
| --- | --- | --- | --- | --- | --- |
| **1.** p99 of the worst 10 s window, ms | 10 | 224 | 279 | 153 | missed |
| Steady-state p99, ms | | 125 | 257 | 64 | |
| Ratio of the two | 1.25 | 1.79 | 1.08 | 2.40 | missed |
| Steady-state p50, ms | | 1.8 | 1.8 | 1.8 | |
| **2.** Handoff of the grow (1,332 partitions), s | 10 | 6.3 | 6.3 | 6.3 | met |
| Handoff of 300 partitions, s | | 0.40 | 0.29 | 0.32 | |
| Handoff of the shrink, s | | 0.42 | 0.37 | 0.47 | |
| Total time of grow / replace / move / shrink, s | | 21 / 12 / 10 / 13 | 19 / 11 / 9 / 12 | 20 / 10 / 9 / 13 | |
| Copy rate of the replacement (one receiver), MB/s | 100 | 16.5 | 16.5 | 19.3 | missed |
| **3.** Longest stall in the season, ms | 100 | 368 | 450 | 328 | missed |
| Leader stopped gracefully, ms | 100 | 388 | 360 | 394 | missed |
| Leader killed, ms | 300 | 601 | 559 | 555 | missed |
| Leader silent, ms | 1,500 | 918 | 906 | 834 | met |
| **4.** Appends/s per busy server core, steady state | | 3,921 | 3,986 | 4,037 | at a p99 that misses number 1 |

With the stock Java client at 2,000 appends/s, the season's longest stall was 358 to 542 ms in six runs on the two
commits 3008ce9 and 23b60e2. On the baseline it was 1,374 ms, in one run on a busy machine. On a machine with a load
average of 150, one run on 087a831 lost nothing but took up to 3.3 s, and so failed the limit of 2 s.

## Where to look first

These are observations, not diagnoses.

- **The tail is worse without an operation than with one.** p99 is 64 to 257 ms in the two steady phases and 30 to 85 ms
  during operations, with a p50 under 4 ms throughout. So the ratio of number 1 means little yet. The stalls last 100 to
  450 ms. My two guesses were checkpoints and the growth of the ZGC heap, and neither is the main cause. In 55 s of
  steady load on another idle machine (one run each, verified), p99 was 46 ms by default and 30 ms with
  `-Xms2g -XX:+AlwaysPreTouch`. Both runs had seconds with a p99 of 50 to 110 ms from second 11 to 13 on, some 20 s
  before the first checkpoint wrote a manifest. Not yet examined: the preallocation of WAL files, the writeback of
  segments on the shared disk, and the load generator itself.
- **Most CPU does not depend on the rate.** The nodes used 7.6 cores at 9,600 appends/s and 10 at 40,000. At these rates
  nearly every append is its own log entry, with its own messages and fsync. In a profile of one leader, `sendto` alone
  was 35% of the client event loop.
- **Copying is bound by files, not bytes.** The grow moves 207 MB in 1,332 segments, with one download and one paced
  fsync each. The copy rates above include that, and the second for which a learner must keep up.
- **A killed leader's sockets close late.** In one measurement they closed 228 ms after the signal, presumably while the
  kernel freed the heap, and the election then took 23 ms.
