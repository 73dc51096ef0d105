# The cost of the load generator

## Problem
`bench` shares the machine with the servers. Against the floor server at 120,000 appends/s it used 55 µs of CPU per
append, and the server 32. In its profile, 30% was the kernel putting threads to sleep and waking them: a generator
thread slept until each arrival, and then woke an event loop.

All figures are single runs of `scripts/compare reference:RATE --targets floor` on 16 of 32 virtual CPUs, while builds
kept the others busy. CPU times repeat within about 3 µs; the p99 values do not repeat.

## Changes

| Change | Rate | `bench` µs per append |
| --- | --- | --- |
| Before (6ed58c5^, with the profiler attached) | 120,000 | 55.2 |
| Generators run on the event loops, one thread records the results, loops poll every 200 µs | 120,000 | 44.4 |
| The same without the poll interval | 150,000 | 41.3 |
| The same with it | 150,000 | 38.0 |

- The first two parts were not timed separately. Results used to pass several shared locks and counters per append.
- The poll interval raised p50 from 0.33 to 0.64 ms, so it is off below 50,000 appends/s.
- What remains is mostly the kernel: a loopback `send` also runs the receiver's TCP code, and was a third of the profile.
- A tail reader spent 20% of its time in hash tables of cursors. It now uses an array per topic and flags. That
  gain was not timed by itself.
- A saturated loop falls behind its schedule, and its backlog does not turn into larger batches. Few `pending` appends
  with a high latency in the progress lines therefore mean that `bench` is the bottleneck. A loop sustains about
  25,000 appends/s.

## The collector
The launcher gave `bench` the server's collector. Against the floor at 100,000 appends/s, p99 by second in two runs:

| Collector | First run | Second run |
| --- | --- | --- |
| Generational Shenandoah, 768 MB soft maximum | 3, 28, 6, 21, 4 | 15, 7, 8, 19, 28 |
| ZGC, 1.5 GB | 4, 6, 4, 4, 6 | 7, 10, 19, 17, 11 |
| Parallel, 1 GB young generation | 10, 11, 2, 2, 15 | 16, 18, 16, 3, 2 |

The evidence is weak, and the heap sizes differ. Shenandoah's log showed a cycle of over 100 ms every second or so and a
heap that grew to 2 GB despite the soft maximum; ZGC's showed one cycle in six seconds. `bench` uses ZGC again.

## Apache Kafka as a target
- Creating 4,000 partitions took far longer than the 5 s for which the comparison retries an append, hence
  `--setup-timeout`.
- On a loaded machine Kafka then acknowledged nothing for ten seconds. The likely cause is the leader epoch file that it
  syncs for each replica. The script now appends to every partition before the warm-up.
