# Why one saturated group took fewer appends than in 0.3

[An earlier study](cost-per-commit.md#peak-rate-against-03) found 200,000 to 220,000 small appends/s in one overloaded group, against 290,000 in 0.3, and suspected the append window.
**That guess was wrong.** The limit is the leader's node thread in both releases, and 0.4 spent a quarter more time there per append.

**Method.** Three nodes on tmpfs, one group, no TLS, 1,000 clients that offer 300,000 appends/s to 4,000 partitions. The nodes and the generator share 8 CPUs of a busy virtual machine,
so the rates are low, and the figure to compare is the CPU time of the leader's node thread per append. That thread was running or runnable for 98% of the time. The runs were not verified, unless stated.

## Profile

`perf`, one run each, in µs per append on the leader's node thread:

| Part | 0.3 | 0.4 before |
| --- | --- | --- |
| Applying, with the callbacks | 1.1 | 1.6 |
| Submitting to the queue | 0.4 | 0.9 |
| Frames: encoding, copying to socket buffers, `writev` | 0.9 | 0.9 |
| Netty's allocator | 0.3 | 0.3 |
| Total, with the rest | 3.4 | 4.2 |

No one change caused it. `MigratingAppender` adds objects and a hash table, which are out of the cache when the append commits. Each capturing lambda costs a native call under `-XX:PerMethodTrapLimit=0`,
and the compiler inlines less. The two largest savings were in code that both releases share.

## Each change by itself

The commit "Add switches for the append window and for cheaper appends on the node thread" has the variants. They alternate in one run, with four windows of 2 s each.

| Variant | Leader, µs per append | Mean |
| --- | --- | --- |
| Before | 6.26, 5.29, 5.47, 5.47 | 5.62 |
| **Peer buffers of 16 KiB instead of 128** | 5.46, 5.03, 4.85, 4.78 | 5.03 |
| **One message per frame instead of up to eight** | 5.62, 4.99, 4.82, 5.15 | 5.15 |
| **No lambda per request, and no window for a new producer** | 5.53, 5.23, 5.51, 4.98 | 5.31 |
| No tracking of a migrating client's appends while they succeed in order | 5.75, 5.35, 5.37, 5.63 | 5.53 |
| **The first three (kept)** | 4.34, 4.32, 4.46, 3.95 | 4.27 |
| All four | 4.22, 4.13, 4.29, 3.89 | 4.13 |
| All four, and a first pass over each entry that loads its producer rows | 4.40, 4.17, 4.17, 3.88 | 4.16 |
| All four, without the append window | 4.24, 4.29, 4.36, 3.47 | 4.09 |

- **Buffers.** Above its size classes, Netty's adaptive allocator scanned its cached chunks, which the 1,000 client connections probably fill. The size of a write is unchanged, since `writev` takes several buffers.
- **Frames.** A frame of 2 MiB is zeroed, filled, summed and copied, and is as large as the L2 cache. The receiver copied it once more, because it allocates at most 1 MiB in advance.
  The kept rule ends a frame only after a message of 64 KiB or more, so the small messages of many groups still share one.
- **The tracking** gains 2 to 3%, within the noise, and would add a second path to the code that keeps a client's order. It was not kept.
- **Without the window** the rate was 166,000/s, and with it 161,000/s. Switching off pacing, or the short delay for shared windows, changed nothing either in an earlier run.

## Against 0.3

Fresh clusters in turn, two each, with three windows of 3 s:

| Server | Appends/s, thousands | Leader, µs | Client event loops, µs |
| --- | --- | --- | --- |
| 0.3 | 188, 190, 196; 215, 211, 196 | 3.5 to 3.9 | 3.0 to 3.4 |
| 0.4 before | 168, 167, 175; 181, 145, 154 | 4.2 to 4.9 | 6.5 to 8.5 |
| 0.4 after | 180, 212, 192; 193, 197, 194 | 3.4 to 4.0 | 5.9 to 8.4 |

One verified run each of `scripts/compare reference:300000 --nodes 3 --groups 1` on those CPUs had 223,000 appends/s at 17.0 µs of server CPU on 0.3, and 221,000 at 14.8 afterwards.

With TLS and records of 100 kB at 150 MB/s, the small buffers cost nothing that a run resolves: 1,406 to 1,531 µs per append, against 1,428 to 1,492.

The client event loops still cost twice as much in an overload, probably because the window admits one request per turn, so that a connection's pipelined requests no longer share a `recv` and a `send`.
By these figures, two loops would limit a node about as much as its node thread does, and four do not.

## On an idle machine

With 32 CPUs and [six verified runs each](../../docs/performance.md#one-overloaded-group), the median was 274,000 appends/s on 0.3 and 255,000 on db7c150a, a ratio of 0.93.
That is within the range of 0.3 (230,000 to 296,000), but 0.3 reached 287,000 or more in three runs, and 0.4 in none. The median p99 was 0.85 s against 3.3 s.
So the equal rates on 8 busy CPUs did not carry over. The cause of the remainder was not profiled.
