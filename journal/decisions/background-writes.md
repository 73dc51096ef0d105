# Background writes and checkpoints

## Problem

The baseline had stalls of 100 to 450 ms in steady state ([baseline.md](../experiments/baseline.md)). Every byte is written twice, and
the second write, to a segment, shared the disk with the WAL in bursts. The causes below were isolated in a prototype that
was not kept, so the first five changes landed together (a33ac0d) and have no figure of their own here.

| Cause | Change |
| --- | --- |
| Writeback of dirty segment pages, and page faults of a growing page cache | Segments are written with `O_DIRECT`. Each write repeats the last partial block and pads the next |
| Deleting a large file discards its blocks in one request | Files are truncated in steps of 2 MiB first |
| A checkpoint per 256 MiB synced 2,000 files within two seconds | The interval grows with the changed segments, and the writes are spread over 40% of it |
| Manifests held 64 bytes per producer and partition | Rows are packed as varints, and the file is synced per MiB |
| Applying entries delayed the next WAL write and the frames to followers | A burst's output leaves first, and entries are applied in a later task |
| An fsync per segment writes an inode and flushes the device's cache | One `syncfs` per checkpoint (965b101) |
| The buffer pool grew under load: 2 to 11% of the node thread in page faults | It is allocated at start-up (965b101) |

The price of the longer interval is a longer replay after a restart, up to half the heap.

## Measurements

All on an idle 32-core virtual machine with six nodes on one disk, two groups, alternating runs.

**The last two changes,** at 200,000 appends/s (`--warmup 22`, unverified; the host throttled a third round, which is
left out):

| | p50, ms | p99, ms | Disk bytes per append |
| --- | --- | --- | --- |
| Before | 4.8, 9.7 | 23.7, 799 | 4,269, 4,167 |
| After | 4.7, 4.4 | 20.6, 16.2 | 3,831, 3,807 |

**Sparse WAL files instead of zeros.** Until the first files are recycled, filling them with zeros adds a third write of
every byte. Writing only a file's last block avoids that, but then each fsync has to allocate blocks:

| | p50 at 20,000/s, ms | Disk bytes at 20,000/s | p50 at 200,000/s, ms | p99 at 200,000/s, ms |
| --- | --- | --- | --- | --- |
| Zeros | 1.28, 1.19, 1.28 | 8,900 | 3.4, 6.6, 5.4 | 30, 23, 25 |
| Sparse | 1.85, 1.66, 1.73 | 3,800 | 5.8, 6.5, 7.3 | 20, 19, 26 |

The zeros stay: they save half a millisecond at ordinary rates, and cost something only in a node's first gigabyte. The
runs at 200,000/s were unverified, and had the pipeline limit of 2 from [append-path.md](../experiments/append-path.md).
