# Where the CPU time of a paced append goes

[The earlier study](cost-of-an-append.md) ended at about 220 µs per append. This one looked for single large costs, and found none that is free to remove. [The decision](../decisions/shared-commits.md) has what was kept.
The commit "Add switches for the collection of appends, read rounds and slow fsyncs" has the variants, and its successors have `scripts/pacing/run`.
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
