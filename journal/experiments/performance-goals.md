# The figures of 0.1 against their goals

The manual states what was measured ([performance](../../docs/performance.md), [scale](../../docs/development/measurements.md)). This entry keeps the
goals, and the comparisons with other builds. The commands and the hardware are those of the manual.

## Goals

| Figure | Goal | Measured | |
| --- | --- | --- | --- |
| Season: p99 of the worst 10 s | 10 ms, and 1.25 times the steady p99 | 79 ms, against a steady 14; 283 ms with TLS | missed |
| Longest stall in a planned change | 100 ms | Season 245 ms (TLS: 1,526), graceful stop 180, mass move 169 | missed |
| Longest stall: leader killed, silent, killed in a move | 300, 1,500 and 2,000 ms | 259, 718 and 1,476 ms | met |
| Write load on new groups | 10 s | 6.3 s | met |
| Copy rate | 100 MB/s, or 70% of the spare capacity | 32 to 61 MB/s; 61% | missed |
| p99 with a capped learner, capped links and a slow leader | 1.25 times the steady p99 | 12 to 56, 35 to 75 and 19 to 46 ms | missed |
| p99 under 5,000 Metadata requests | No change | 20 to 45 ms | missed |
| Busiest group after `rebalance` | 1.2 times the minimum | 1.13 | met |
| At 200,000 appends/s | p99 10 ms; twice the no-op server's CPU | 26 ms; 49 against 21 µs | missed |
| p50 at 10,000 appends/s | 1 ms | 1.1 to 1.3 ms | missed |
| Rate within a p99 of 10 ms | 20 times Kafka's | At most 10 times | missed |
| Collector pause | 2 ms | 6.8 ms | missed |
| Delivery to a tail reader, p99 | 2 ms | 3.6 ms | missed |
| Cached history | 1 GB/s | 2.3 GB/s | met |
| p99 during a cold scan | 1.25 times | 2.3 to 9.1 ms | missed |
| A command | 1 s | 0.9 s | met |
| `append` and `read` | 100 MB/s | 97 to 146 MB/s | missed for short lines |
| 182 machines: handoff; stall after a silent failure | 60 s; 1.5 s | 6.5 s; 1.2 s | met |
| 182 machines: worst 10 s; planned stall; copy rate | 1.25 times; 100 ms; 100 MB/s | 4.6 times; 619 ms; 24 and 39 MB/s | missed |
| Linearity from 4 to 60 groups | 90% | 25% | missed |
| 1,000 nodes: new leaders; their routes; the catalog's CPU | 2 s; 1 s; 1 core | 0.9 s; 0.9 s; 0.5 cores | met |
| 1,000 nodes: `status`; a plan | 1 s each | Up to 12 s; 1.6 s | missed |
| Idle node | 2% of a core | 2.9 to 5.1% | missed |
| Restart | 5 s, and no growth with the data | 2.5 to 3.9 s | met |
| 5,000 producers on each of 100 partitions | A heap of 1 GiB | 165 MiB | met |

## Comparisons with other builds

| Run | Build | Other build |
| --- | --- | --- |
| `reference:100000`, alternating with the [baseline](baseline.md): p50, ms | 2.4, 2.3, 2.2 | 3.5, 2.4, 2.6 |
| p99, ms (the ranges overlap) | 12.1, 6.3, 6.7 | 20.7, 10.0, 11.2 |
| Server CPU per append, µs | 94, 89, 87 | 108, 90, 89 |
| `reference:200000` without TLS, three alternating runs: 60078e5, which adds security, and its parent aef57f1 | 198,600/s at 44 to 48 µs | 198,600/s at 45 µs |

The builds without a protection are in [replacement-under-load.md](replacement-under-load.md) and
[transfer-pacing.md](../decisions/transfer-pacing.md), and both runs on 1,000 nodes in [route-distribution.md](../decisions/route-distribution.md). In the
second of those, the resize ran after the load had ended, because the script stopped at a refusal.

## The season at 400,000 appends/s

On 182 machines with 2582efc, after one more `rebalance` during the warm-up, the cluster grew (handoff 8.7 s, longest stall
6.7 s), lost a machine (2.4 s) and replaced it (12 s). Then the learner of the busiest group copied its history but was not
promoted, because it was reported as unreachable or slow. That operation was cancelled after 106 s, and the shrink was not
run. [retry-storm.md](retry-storm.md) has the attempt before it.

## What was not recorded

Most runs have no exact commit, and the rows of `scripts/compare` no exact warm-up and duration. Runs that the host appeared to
throttle were discarded without a criterion or a count. A new measurement should record the commit, the whole command, and the
`steal` time of `/proc/stat` for every run, discarded ones included.
