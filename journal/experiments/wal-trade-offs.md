# Trade-offs of the WAL

Each alternative was built, measured against the design, and removed in the following commit. The runs alternated on an
idle 32-core virtual machine with six nodes on one disk, and were verified unless stated. Each cell lists the runs. The
first two were measured as patches on an earlier commit, with the same content.

## Buffered against direct writes (b6aaaf7)

`scripts/compare reference:20000 --groups 2`:

| | p50, ms | p99, ms | Server CPU per append, µs |
| --- | --- | --- | --- |
| `O_DIRECT` | 1.28, 1.19, 1.28 | 5.1, 2.5, 3.8 | 286, 278, 283 |
| Page cache | 1.34, 1.31, 1.38 | 25, 19, 95 | 284, 282, 276 |

The medians are close, and the tail is 5 to 25 times longer. The kernel also accounted 350 KB of writes per append to the
buffered nodes, against 9 KB. The likely cause is that preallocation creates large folios, which a 4 KiB write dirties
whole; whether the device saw those bytes was not checked. Direct writes stay.

## One WAL per group against one per node (101cf6b)

`scripts/compare many-groups:20000`, which puts 20 replicas on each node. The experiment does not recover its logs.

| | p50, ms | p99, ms | Server CPU per append, µs | Disk bytes per append |
| --- | --- | --- | --- | --- |
| Per node | 1.30, 1.31, 1.35 | 7.6, 11.5, 6.5 | 345, 337, 346 | 8,800 |
| Per group | 4.42, 5.38, 4.93 | 8.9, 9.7, 9.5 | 466, 446, 452 | 18,000 |

With 120 writers the disk's queue is never empty: the median is almost four times as long, and the padding doubles the
bytes. The p99 is about the same, because rare stalls of the disk set it. With one replica per node the two designs are
the same. One WAL per node stays.

## Writing once against writing twice (12922df)

In the experiment a batch stays in the WAL, which is never released, and a segment is a list of references in memory. It
cannot restart, so its figures are an upper bound for a complete design. That would need a durable index, compaction of
WAL files for retention per partition, and a gathering read for every move and every history reader.

One record per request, `scripts/compare reference:200000 --groups 2 --warmup 22` (unverified, two runs):

| | p50, ms | p99, ms | Server CPU per append, µs | Disk bytes per append |
| --- | --- | --- | --- | --- |
| Twice | 4.7, 4.4 | 21, 16 | 54, 52 | 3,820 |
| Once | 4.0, 4.4 | 26, 31 | 50, 49 | 1,850 |

The guess was that the disk's bandwidth sets the p99 at this rate. It does not: half the bytes leave it where it was.

Large batches, `scripts/compare batched:RATE --groups 2 --warmup 4 --duration 5` (1 KB records, stock producers):

| | p99 at 250,000/s, ms | Appends/s of 500,000 offered | p99 there, ms | Disk bytes per append |
| --- | --- | --- | --- | --- |
| Twice | 14, 60, 134 | 361,000, 303,000, 322,000 | Overloaded | 6,700 |
| Once | 10, 17, 10 | All | 75, 171, 194 | 3,200 |
| Kafka without fsync (two valid runs) | | 491,000, 494,000 | 1,081, 651 | 3,100 |

Here the disk is the limit, at about 2.1 GB/s, and writing once would pass Kafka. Writing twice stays, because the product's
traffic is one record per request, where writing once gains nothing, and because moves and retention work on whole segment
files. A user with large batches on one shared disk gets two thirds of Kafka's rate.
