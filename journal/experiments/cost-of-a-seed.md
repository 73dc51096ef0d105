# What a simulated seed costs

A range of new seeds is limited by CPU time, so we looked for a factor of 2 that removes no fault or check. The code has none, but the JVM's warm-up matters.
All figures are single runs on a machine that was busy with other work.

| Run | CPU seconds per seed |
| --- | --- |
| 60 seeds on 4 threads, with the former options | 4.4 |
| The same with compact object headers and transparent huge pages, which `bin/simulate` now has | 4.0 |
| The same with only `-Xbatch` | 4.0, in 1.8 times the wall time |
| 1,000 seeds on 16 threads with all three and a young generation of 9 GiB | 1.6 to 1.7 |

The first three ran at the same time, and printed identical counters.

**Warm-up.** The JIT compiler takes about 100 CPU seconds per JVM, which was 41% of the run with 60 seeds. So a range should have at least 1,000 seeds.
At idle priority on saturated cores, the compiler's threads got only 49 of 1,466 CPU seconds, beside 16 workers that ran profiling code.
With `-Xbatch` a worker waits for its compilation. It is no default, because it leaves free cores unused in a short range.

**The profile of a warm JVM is flat** (async-profiler, 26,000 samples).

| Part | Share |
| --- | --- |
| The event queue and its dispatch | 11% |
| The invariants at each frame | 7% |
| The garbage collector and the JVM | 5% |
| Copies of simulated sectors | 3% |
| Any method of the product | At most 1.4% |

A FIFO queue for events without a delay could save a part of the first row, and was not built.
