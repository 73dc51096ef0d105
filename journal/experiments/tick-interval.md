# A second search for CPU time in the paced load

The reference season takes about 245 µs per append at a p50 of 2.2 to 2.3 ms. The goals are 128 µs and 2.1 ms. After [the first search](cost-per-commit.md), this one found **no gain that the runs resolve**.

**Method.** One group of that load: three nodes with TLS, 10,000 appends/s from 1,500 clients, 100 partitions and three tail readers. The nodes have 6 CPUs of a busy virtual machine, and the generator 2.
CPU is that of all nodes without the JIT threads, in µs per append.

## Profile

One unverified run under `perf`, on a disk, at about 1,000 commits per second: 159 µs, of which 52 in the kernel.

| Cost | µs |
| --- | --- |
| The two followers' node threads; the leader's | 40; 34 |
| The three WAL threads | 28 |
| Client event loops, of which `send` 11, TLS 10 and `recv` 2 | 57 |
| Across those: native allocation of lambdas, at over 20 call sites | 5.5 |
| The codec; interface dispatch; Netty's allocator; the clock | 4.9; 4.8; 4.3; 2.2 |
| Tail readers, without their sends | 7 |

A wake-up runs on cold caches: the first lambda that a WAL thread allocates takes over 1 µs. So removing one call site probably moves most of its time to the next. Only the two lambdas of each Produce request
[were removed](saturated-group.md), which is about 0.5 µs here.

## JVM flags

Two clusters per row, in turn, with three windows of 2 s each. Unverified, and other work shared the disk.

| Variant | CPU |
| --- | --- |
| Unchanged | 154, 145, 158; 176, 162, 182 |
| Compact object headers | 158, 153, 151; 148, 169, 164 |
| The default trap limits and inlining | 159, 168, 161; 152, 157, 150 |

Two clusters of one variant differ more than the variants do.

## The interval

`TickSchedule.MIN_INTERVAL_NANOS` is the one setting that moves either figure, and it trades one for the other. One verified run on tmpfs with a pause of 0.65 ms in each fsync, and four windows of 1.5 s per value:

| Interval above the fsync latency, ms | CPU | p50, ms | Wake-ups of the loops per second |
| --- | --- | --- | --- |
| **0.5 (kept)** | 142, 119, 115, 128 | 2.46, 2.30, 2.30, 2.37 | 1,900 |
| 0.35 | 139, 129, 130, 129 | 2.24, 2.19, 2.19, 2.22 | 2,800 |
| 0.2 | 147, 132, 139, 134 | 2.16, 2.06, 2.11, 2.06 | 3,900 |
| 0.05 | 150, 139, 148, 143 | 1.93, 1.90, 1.97, 1.94 | 4,700 |

The p50 falls by about as much as the interval, not by half as much. The wake-ups suggest why: at 0.5 ms a commit ends near the next tick, so one wake-up serves the responses and the new requests, and each waits for the other.
An interval of 0.2 ms would probably meet the goal for the p50, for about 10% more CPU time. It was not chosen, because clients do not notice 0.25 ms, and the CPU time is the larger miss.
