# The figures of release 0.4, and those that they replaced

The [manual](../../docs/performance.md) has the runs of 33f1d5f7. Each comparison alternated two builds three times on a fresh virtual machine with 32 vCPUs. No run was discarded or repeated.

## What the runs showed

- **The host matters.** The vCPUs waited 430 s in all for the host during the second secure run of 0.3 with 3,000 clients, 8 and 21 s in its other two, and under 3 s in each run of 0.4.
  That run had 4,009 appends above the limit of 2 s, and stored all 2,024,276. In the plain season, the waits were 93, 8 and 13 s for the baseline, and 55, 1 and 3 s for 0.4.
  In the secure season of the default size they were 200, 13 and 11 s for 0.3, whose first run had 4 appends above 2 s, and 81, 8 and at most 16 s for 0.4.
- **One generator for the baseline and 0.4 failed.** Today's `demo` passes its nodes `AOTCompileEagerly`, an experimental JVM option that the baseline's launcher does not unlock, so they exit.
  Each checkout then ran its own `scripts/season`. The gain of the server is thus not separated from that of the generator and of `--prestart-nodes`.
- **The worst 10 s of the plain season are 2.6 to 5.6 times the steady p99,** against a goal of 1.25. The baseline's ratio of 1.0 to 2.2 comes from its steady p99 of 65 ms.
- **What got worse.** With 3,000 clients, the steady p50 is 0.6 ms above that of the undisturbed runs of 0.3, the replacement takes 24 s instead of 4, and the shrink 22 s instead of 7.
  [One overloaded group](saturated-group.md#on-an-idle-machine) takes fewer appends.
- The copy rate of a replacement is its bytes over the whole operation. With phases of 6 s it copies only 85 to 140 MB, so it is not comparable with the rate below.

## Replaced: the secure season with 3,000 clients

The servers of 0.3 and of a development build of 0.4
ran alternately on an idle machine, under the generator of 0.4 (`FLOTILLA_SERVER_LAUNCHER`). The host took CPU time from the second and third run of 0.3.

| | Release 0.3 | 0.4 |
| --- | --- | --- |
| p99 of the worst 10 s, ms | 848, 733, 1,565 | 8.8, 9.1, 8.1 |
| Longest stall, ms | 1,148, 960, 1,950 | 48, 85, 34 |
| p50 in steady state, ms | 1.6, 1.7, 1.6 | 2.3, 2.2, 2.2 |
| p99 in steady state, ms | 4.8, 5.4, 3.9 | 4.3, 3.8, 3.9 |
| p99 of tail reads in steady state, ms | 5.8, 6.4, 4.8 | 7.5, 7.0, 7.0 |
| Server CPU per append in steady state, followers included, µs | 390, 388, 390 | 254, 241, 245 |
| Writes on the new group after, s | 6.2, 6.1, 6.1 | 6.1, 6.2, 6.1 |
| The replacement, which in 0.4 waits for the clients to leave, s | 3.3, 3.5, 4.2 | 24.2, 24.0, 24.6 |

## Replaced: the secure season of the default size

On an earlier development build of 0.4. The default size of 12 to 18 nodes, `scripts/season --secure --phase-duration 6s --warmup 15s`, measured in the same way:

| | Release 0.3 | 0.4 |
| --- | --- | --- |
| p99 of the worst 10 s, ms | 311, 151, 241 | 70, 94, 51 |
| Longest stall, ms | 1,585, 1,355, 1,533 | 159, 284, 152 |
| p99 in steady state, ms | 73, 15, 41 | 68, 7, 10 |
| Server CPU per append in steady state, µs | 346, 345, 335 | 206, 203, 209 |

## Replaced: the appends of 0.1

Release 0.4 has a higher p99 at 200,000 appends/s than these runs, but they ran on another machine, and those that looked throttled were discarded. The two releases did not alternate.
The third run of 0.4 at 100,000 appends/s has no result, because the measurement's timeout of 200 s ended it.

| Workload | Server | p50, ms | p99, ms | Server CPU per append, µs |
| --- | --- | --- | --- | --- |
| `reference:200000` | Flotilla | 7.1, 5.9, 7.4 | 26, 23, 25 | 49, 50, 49 |
| | No-op | 0.5 | 2.0, 1.7, 1.3 | 21, 21, 20 |
| `reference:100000` | Flotilla | 2.4, 2.3, 2.2 | 12.1, 6.3, 6.7 | 94, 89, 87 |

## Replaced: the plain season of 0.3

Commit a7b429d, `scripts/season --phase-duration 12s`:

| | Release 0.3 |
| --- | --- |
| p50 in steady state, ms | 2.0, 2.3, 1.8 |
| p99 in steady state, ms | 15, 14, 25 |
| p99 of the worst 10 s, ms | 27, 32, 30 |
| Longest stall, ms | 125, 90, 90 |
| Write load on two new groups after, s | 6.3, 6.2, 6.2 |
| The last of 300 moved partitions takes writes in its new group after, s | 5.7, 5.6, 5.7 |
| That move with its history, s | 8.4, 7.5, 8.5 |
| The shrink, s | 10.4, 8.5, 7.9 |
| Copy to a replacement, over the whole operation, MB/s | 32, 38, 33 |
| Appends/s per busy server core in steady state, followers included | 3,749, 3,829, 3,616 |

## Replaced: the cost of security in 0.1

The secure season is one run of 5a836c0 or fe34bbc. Security cost about 3% of the server's CPU in steady state. In the phases where clients connect to
new leaders, it made the p99 1.1 to 7.5 times as high.
