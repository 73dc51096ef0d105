# What limits a copy on one shared disk

**Result.** At default settings a member is copied at 556 to 610 MB/s, which is 51 to 56% of what the disk can copy, with an append p99 of 5.8 to 6.8 ms.
The goal was 800 MB/s or 70%, at 6 ms. The design is in [copy-pipeline.md](../decisions/copy-pipeline.md).

## Method

An otherwise idle machine with 32 cores (AMD EPYC) and one virtual disk for all nodes. With direct I/O of 1 MiB at queue depth 4, it wrote 2,019 MB/s, and copied 1,097 MB/s.
One group of three with TLS and heaps of 2 GB held 2.5 GB, and took 10,000 appends/s of 100 bytes with tail readers, at a p50 of 1.8 ms and a p99 of 2.9 ms.
Followers were replaced one after another, each by a new process with other parameters. The history of the load was verified. **Each row is one run.**
The rate is that of the first round. The whole operation takes 1.5 to 2 s longer, for the further rounds and the promotion.

| Variant | MB/s | p99 of the operation, ms | p99 just before, ms |
| --- | --- | --- | --- |
| Default: chunks of 512 KiB, a window of 4 MiB | 610, 556 | 5.8, 6.8 | 3.4, 3.5 |
| The former cap, as `max_transfer_rate 200M` | 193 | 5.1 | 3.6 |
| Delay target 2 ms instead of 1 ms | 579 | 5.4 | 3.9 |
| Sources read through the page cache | 500 | 6.0 | 3.8 |
| No delay feedback | 585 | 5.9 | 4.1 |
| The same, chunks of 256 KiB | 523 | 4.7 | 3.0 |
| The same, a window of 2 MiB | 533 | 5.9 | 4.6 |
| The same, an eighth of the fsyncs | 589 | 5.5 | 3.5 |
| The same, chunks of 1 MiB and a window of 8 MiB | 687 | 6.2 | 4.6 |

Two runs of `scripts/replacement-speed` on that machine, with 4 GB on the disk and 10 GB in memory, exceeded the two minutes that I had allowed each.
Release 0.3 was not run beside it. [A later run](#a-member-of-10-gb) had 10 GB.

## The cause

Neither the pacer nor a thread is the limit. In the first row the pacer reported `throughput` for 4.0 of 4.2 s. In the 5.6 s of the operation, the receiver's bulk thread took 2.2 s of CPU,
its write thread 1.2 s, and its node thread 1.5 s, which includes its first, interpreted appends.

The device appears to serve one request at a time. A C program on a busy machine of the same kind ran three threads that write and fsync 8 KiB, beside direct I/O:

| Beside the fsyncs | MB/s | Their p50, ms | p99, ms |
| --- | --- | --- | --- |
| Nothing | | 0.4 | 3.4 |
| One writer of 512 KiB | 1,054 | 0.6 | 3.0 |
| Four writers of 1 MiB | 1,428 | 4.5 | 10.7 |
| One writer and two readers of 256 KiB | 404 | 1.3 | 4.3 |
| Two writers and two readers of 1 MiB | 1,032 | 3.9 | 9.4 |

So the limit of the disk needs a queue that a WAL fsync then waits behind. The single write thread waits behind the reads and fsyncs of the other nodes, and only larger requests
raise its share. Chunks of 1 MiB gained 17% in one run, and double the memory budget; they were not adopted on that evidence. Nodes with a disk each have no reads beside their writes, and were not measured.

## A capped link

Four nodes in network namespaces with links of 100 Mbit/s, 600 appends/s of 2 KB, and about 420 MB to copy. Both releases ran at once, at a load average of 250, one run each.

| Release | MB/s | p99 before, ms | p99 during the copy, ms |
| --- | --- | --- | --- |
| 0.3 | 5.2 | 51 | 92 |
| 0.4 | 5.3 | 35 | 120 |

With 55 MB the p99 was 100 ms on 0.3 and 61 ms on 0.4, so the noise hides any difference. A capped disk was tried only in `PacingTest`.

## Wrong guess

A simulation with paused processes did not reproduce the slow copies of a busy machine: it kept 46 to 78% of the cap before the growth was changed. Only a trace on that machine showed the causes.

## A member of 10 GB

The same kind of machine and load, with a disk that wrote 2,245 MB/s and copied 1,105 MB/s. Six followers were replaced in this order, one run each, and the rate is that of the whole operation.
The machine's CPUs waited 208 s in all for the host's. The load's history was verified, but **my timeout ended the verification of the 10 GB,** so these are no accepted figures.

| Chunk, MiB | Window, MiB | Writeback, MiB | Sync interval, MiB | GB | MB/s | p99 before; during, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5 (default) | 4 | 8 | 64 | 10.2 | 564 | 7.6; 12.8 |
| 1 | 8 | 8 | 64 | 10.4 | 403 | 7.3; 16.3 |
| 2 | 16 | 16 | 128 | 10.6 | 285 | 9.0; 20.9 |
| 1 | 8 | 32 | 256 | 10.9 | 334 | 4.5; 17.5 |
| 4 | 32 | 64 | 256 | 11.2 | 337 | 8.1; 23.4 |
| 2 | 16 | 64 | 256 | 11.4 | 284 | 7.3; 28.4 |

The default is 51% of the disk's limit. Larger requests were slower and delayed appends more, so the defaults stay. The 687 MB/s above was measured without delay feedback, and the likely reason for the
difference is that the pacer backs off from the queues of larger requests. That was not isolated, and the order is a confounder, because the default ran only once and first.

Each receiver had a heap of 2 GB and a peak resident size of 2.6 GiB, and `fincore` found less than 1 MiB of its segments in the page cache afterwards. So a copy needs no memory in proportion to the member.
No memory limit was enforced on the process.
