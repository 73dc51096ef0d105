# Reading history beside appends

## Problem
A scan of old records should reach 1 GB/s per node from the page cache, and 70% of the disk's 1.4 GB/s when cold, while
raising the append p99 by at most 25%. The disk has one queue, so a WAL write waits for every read that is ahead of it.
The kernel's readahead on this machine is 8 MiB, which takes the disk 6 ms.

## Options
The workloads `cold-scan`, `no-scan` and `history` of `scripts/compare` on three nodes: six readers on one leader, 1.4 GB
of 1 KiB records, 10,000 appends/s. Four measured seconds each, not verified, on 16 of 32 virtual CPUs while builds shared
the disk.

| Readahead | Read threads | Fetch limit | Cold: MB/s, append p99 | No scan: append p99 | Cached: MB/s, append p99 |
| --- | --- | --- | --- | --- | --- |
| On | 2 | 4 MiB | 1,552, 180 ms | not run | 2,560, 16 ms |
| Off | 2 | 896 KiB | 553, 11 ms | 6.5 ms | 1,781, 9 ms |
| Off | 4 | 896 KiB | 970, 24 ms; 1,140, 8 ms | 4.9 ms | 2,075, 60 ms |

Part of a "cold" pass comes from the cache, because pages are dropped only four times per second.

## Choice
The last row. It meets both rates and misses the p99 goal: the better run is 67% above the run without a scan, and the
runs differ more than the settings do.

- The JDK has no `posix_fadvise` and hides its file descriptors, so `ExactReader` calls `open`, `posix_fadvise`, `pread`
  and `close` itself. It reads 256 KiB at a time, so at most 1 MiB per node is ahead of a WAL write. That still takes the
  disk 0.7 ms, so a scan at this rate and an unchanged p99 exclude each other on a disk with one queue.
- O_DIRECT would also avoid readahead, but would put every repeated read on the disk. It was not tried.
- Wrong guess: that smaller Fetch responses would be faster, because Netty pools buffers only up to 1 MiB. The cached
  rate was higher in the first row, where a response holds four concurrent reads. The smaller limit stays because it
  shortens the time for which a response occupies an event loop. It was not timed apart from readahead.
- A read thread verifies blocks in an array that it reuses, and allocates only the result. Not timed by itself.

## Tail readers
Three readers of all partitions at 50,000 appends/s took 12% of the node threads' time in polls. Each poll also starts a
ReadIndex round. A poll that has records could skip that round, since committed records are never wrong, but its end
offsets would no longer cover every acknowledged append. That promise was kept.
