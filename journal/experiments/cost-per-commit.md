# Where the CPU time of a paced append goes

[The earlier study](cost-of-an-append.md) ended at about 220 µs per append. This one looked for single large costs, and found none that is free to remove. [The decision](../decisions/shared-commits.md) has what was kept.
The code of the variants and of their measuring script was not kept. The commit "Add switches for the alternatives of pacing" has earlier versions of both.
All runs were verified unless marked. CPU is that of all nodes, without the JIT threads.

## Profile

`perf` with kernel stacks, the load of the reference season, on 16 CPUs of a busy virtual machine, at about 500 commits per second and leader. One run, in µs per append:

| Threads | Total | Kernel | Largest parts |
| --- | --- | --- | --- |
| Client event loops | 77 | 38 | Sends 27, of which waking the client 7; sleeping 7; TLS and its handler 13; parsing and validation 7; `recv` 3; Fetch responses 3 |
| Node threads | 64 | 20 | Sleeping 8; applying three times 8; sends 6; TLS 5; Fetch polls 4; waking other threads 4; `recv` 3; the codec 3 |
| WAL threads | 24 | 17 | `pwrite` 7; `fdatasync` 7, of which the inode 3; waiting for work 2 |
| JIT; collector; WAL and segment files | 9; 8; 4 | | |

Weighted by samples, over 90% of the compiled Java code was C2's after 30 s (an unverified run), so warm-up explains little. No Java method has over 2 µs by itself.

## Roofline

On an idle 32-core virtual machine an append had 2.5 wake-ups and cost 202 µs: 78 on the client loops, 77 on the node threads and 39 on the WAL threads.
From the profile, about 95 µs are paid per append: one `recv`, one `send`, TLS, and three applications. The other 105 are paid per commit, at about 45 µs per wake-up. That is far more than the system calls,
probably because a virtual CPU that has halted returns with cold caches. So 128 µs needs a third of the commits, and the interval that gives those adds about 1 ms to the p50.

## What gained nothing

Three nodes on tmpfs, 10,000 appends/s, an interval of 1.3 ms, on a busy machine. One cluster per row, three windows each:

| Variant | CPU, µs |
| --- | --- |
| Unchanged, two clusters | 166, 181, 181; 161, 181, 167 |
| Netty's pooled allocator instead of the adaptive one | 180, 163, 166 |
| Huge pages for `malloc`, which BoringSSL uses | 172, 185, 174 |
| The JVM's default trap limits | 172, 179, 167 |
| The parallel collector, which has long pauses | 157, 160, 163 |

- With `-XX:PerMethodTrapLimit=0`, C2's code calls `Unsafe.allocateInstance` natively for each capturing lambda instead of using the intrinsic. That costs 2.3 µs per append, less than these runs resolve.
- A single client loop did not keep up on the busy machine, and had a p50 of 4.5 to 80 ms on the idle one while the host took 1.6 cores.
- The file system has no journal, so `fdatasync` writes the inode whenever its modification time has changed: 2.4 waits per fsync instead of 2. `RWF_DSYNC` has the same waits and the same CPU time (113 against 116 µs).
- Ticks that a commit triggers would save one wake-up per loop and tick, but commits end before the next tick, so there would be more of them. That was estimated, not built.
- Both ends already use BoringSSL. Encryption and decryption take 2 µs of the client loops' 13 for TLS.

## Each change by itself

An idle 32-core virtual machine with one disk. The variants alternate in one run, with two windows of 1.5 s each. "Before" is the same build with all three changes off.

| Load | Variant | CPU, µs | p50, ms | p99, ms | Tail read p50, ms |
| --- | --- | --- | --- | --- | --- |
| Reference | Before | 238, 228 | 2.13, 2.03 | 3.8, 3.2 | 4.1, 4.0 |
| | Read rounds on acknowledgments | 221, 234 | 2.14, 2.22 | 3.4, 5.6 | 3.6, 3.8 |
| | **All three (kept)** | 230, 230 | 2.10, 2.06 | 3.4, 3.4 | 3.6, 3.6 |
| | Also tail ticks of 4 ms | 224, 224 | 2.02, 2.13 | 3.4, 3.6 | 4.1, 4.2 |
| | Also one follower 10 ms late | 206, 204 | 2.08, 2.05 | 4.1, 3.7 | 3.7, 3.6 |
| Reference, 1% of the fsyncs 5 ms longer | Kept | 215, 212 | 2.19, 2.13 | 4.3, 4.2 | 3.7, 3.6 |
| | Also one follower 10 ms late | 181, 185 | 2.17, 2.13 | **7.2, 6.9** | 3.9, 3.7 |
| Reference without pacing | Appends do not wait for the fsync | 399, 398 | 1.69, 1.61 | 5.8, 3.2 | 2.1, 2.0 |
| | They wait | 365, 362 | 1.66, 1.65 | 18.7, 2.8 | 2.0, 1.9 |
| 10 clients, which are not paced | They do not wait | 404, 372 | 1.42, 1.53 | 3.1, 3.8 | 1.8, 1.9 |
| | They wait | 356, 355 | 1.53, 1.61 | 2.6, 3.3 | 1.8, 1.9 |
| 1,500/s | They do not wait | 1,490, 1,430 | 1.25, 1.15 | 3.0, 1.9 | 1.4, 1.3 |
| | They wait | 1,463, 1,461 | 1.28, 1.22 | 4.5, 2.1 | 1.4, 1.4 |
| 12 groups on 3 nodes | Before | 287, 277 | 2.25, 2.06 | 5.7, 3.7 | 4.2, 3.9 |
| | One flush per burst | 271, 272 | 2.02, 1.98 | 3.5, 3.3 | 3.9, 3.8 |
| One client, 100/s | Before | 4,135, 4,182 | 2.02, 1.67 | 3.7, 3.1 | 2.1, 1.8 |
| | Kept | 4,058, 4,024 | 1.58, 1.84 | 5.6, 4.3 | 1.7, 1.9 |

In a steady paced load the kept changes save no measurable CPU time, and tail readers get their records 0.4 ms sooner. Loads that are not paced save about 9%, for up to 0.1 ms.
The late follower saves 11 to 14%, but with independent slow fsyncs its p99 is 7 ms instead of 4.

One shortened secure season each (`--warmup 20s --phase-duration 8s`), before and after, JIT included: 265 and 230 µs per append in the steady phase, 10.5 and 9.3 cores in the growth, and a p99 of the worst 10 s of 8.9 and 8.0 ms.
The host took more CPU time during the first, and the table does not confirm the steady difference. **The goal of 128 µs is missed.**

## Peak rate against 0.3

`scripts/compare` without TLS, one run each of 3 or 4 s, so these are directions. The first four rows predate the changes, and the host took CPU time in them.

| Load | 0.3 | 0.4 |
| --- | --- | --- |
| `reference:200000`, one group | 198,000/s, p50 7.9 ms, p99 110 ms | 200,000/s, p50 12.2 ms, p99 39 ms |
| The same with two groups | 202,000/s, p99 363 ms | 201,000/s, p99 61 ms |
| `reference:350000`, one group | 151,000/s, with errors | The measurement timed out |
| `batched:400000`, tmpfs | 255,000/s | 403,000/s |
| `reference:300000`, one group, tmpfs | **289,000/s** | **220,000/s** |
| `large-records:500`, tmpfs, on different machines | 288/s | 340/s |

The fifth row is a regression of the saturated rate. Six more runs of that load on one machine, in this order:

| Server | Appends/s | CPU, µs |
| --- | --- | --- |
| 0.3, while the host took 1.6 cores | 227,000 | 35.6 |
| 0.4 | 200,000 | 26.7 |
| 0.4 without the three changes | 202,000 | 28.0 |
| 0.4 with the JVM's default compiler flags | 211,000 | 28.4 |
| 0.3 | 293,000 | 23.4 |
| 0.4 | 215,000 | 25.2 |

So one overloaded group takes about 28% fewer appends, and neither those changes nor the compiler flags are the cause. The append window was suspected, because
it can shrink to its lowest size every 5 s in order to measure the base latency, and the p50 of 0.4 was far below its p99 in these runs. [The cause](saturated-group.md) was another.
