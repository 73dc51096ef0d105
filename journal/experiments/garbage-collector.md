# Garbage collector

## Problem

The goal is no pause above 2 ms. The first version ran ZGC with a heap that grew on demand.

## Measurements

`scripts/compare reference:100000 --groups 2 --warmup 16` on an idle 32-core virtual machine: six nodes with 2 GiB
heaps, three alternating verified runs of 10 s each. The data was on tmpfs, so that no disk stall hides a pause. A pause
is the total time of a safepoint in any node, from its 18th second until the end of the verification.

| Collector | p99, ms | Server CPU per append, µs | Pauses above 2 ms | Longest pause, ms |
| --- | --- | --- | --- | --- |
| ZGC, growing heap | 15.0, 7.6, 7.1 | 119, 101, 100 | 1 of 203 | 0.8, 4.5, 1.3 |
| ZGC, pre-touched | 6.8, 7.3, 7.4 | 99, 99, 101 | 1 of 194 | 0.5, 1.2, 3.3 |
| G1, pre-touched, `MaxGCPauseMillis=2` | 7.7, 9.1, 8.1 | 96, 97, 98 | 500 of 503 | 12.6, 14.9, 11.9 |
| Generational Shenandoah, pre-touched | 6.1, 6.2, 6.6 | 99, 99, 100 | 3 of 273 | 6.8, 4.7, 1.7 |

No collector met the goal in every run. The rare long pauses of ZGC and Shenandoah were not analyzed; a safepoint also
waits for any thread that the kernel or the hypervisor has descheduled.

## Choice

Shenandoah, with a pre-touched heap on transparent huge pages (0acdec2; its parent runs ZGC, and G1 is a change of one
flag). Its p99 was the lowest in each round, by little. Two other properties decided:

- It loads an ahead-of-time cache with linked classes, which ZGC cannot in JDK 25. That shortens the stall of a first
  election ([jvm-warm-up.md](jvm-warm-up.md)).
- ZGC's heap is shared memory, for which distributions leave huge pages off. The sockets of a killed node close only
  after the kernel has freed its pages, which took about 200 ms with ZGC and 60 ms with G1 on huge pages.

Its control and regulator threads poll every millisecond by default, and used 7% of a core per node at 80,000 appends/s.
The launcher sets 10 to 50 ms. Oracle's JDK has no Shenandoah.

Two wrong guesses. The collector's pacing of allocating threads does not set the p99 at 200,000 appends/s: one run without
it had 32 ms, against 23 to 26. And huge pages do not save a noticeable share of CPU: the medians of all four are within 5%.
