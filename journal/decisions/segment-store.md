# Segment store

A node applies up to 200,000 batches of 570 bytes per second to thousands of partitions. Each needs
its own files, so that history reads are sequential and a move copies whole files.

All figures are single runs of throwaway programs on the 32-core machine (ext4), while other builds
and tests used it (load average 3 to 40). Differences below a factor of two are within that noise.

## Verification without a second CRC pass

A batch's CRC omits its base offset, length and leader epoch. A CRC per block would read every
appended byte again. Instead a block's checksum folds those three fields and the batch's CRC, and a
read checks both. A test flips a bit at every position of a segment; each one is reported.

The first plan described a transfer by segment ID and length. A receiver then cannot verify the
epochs of an open segment, which has no footer yet. So an extent carries its checksums: the footer's
CRC if closed, the block index if open. That costs 32 bytes per 64 KiB of open segment in a manifest.

## Buffers

One pool of 4 KiB pages is both write buffer and tail cache. A segment is written at 256 KiB. Under
memory pressure the segments of at least average size are written. No timer flushes.

At 200,000 batches/s over 4,000 partitions (Zipf 0.9), with 128 MiB of buffers:

| | Node thread per batch | Allocation per batch | Batches per write call |
| --- | --- | --- | --- |
| Append, heap pages | 1.3 µs | 6.5 bytes | 26 |
| Append, direct pages | 1.3 to 1.4 µs | 6.5 bytes | 22 to 28 |
| Append and three tail reads, direct pages | 2.6 µs | 1,986 bytes (the results) | 33 |

- Pages began as heap arrays, on the guess that a pool is free for the collector. While the pool
  fills, 281 bytes per batch are allocated and survive. The longest burst of appends then took 66 ms.
  With direct slabs it is 16 bytes, and 10, 13 and 44 ms in three runs.
- 1.3 µs is far above a copy of 570 bytes. Cache misses are the likely cause; it was not profiled.
- A new reader at the end of a partition first read its whole block from disk. 12,000 of them
  starting together overflowed the read queue. The position of the last batch now serves them.
- In the first seconds, while 4,000 files are created, the write thread sometimes fell behind and
  the store reported overload. Each such run followed the deletion of the previous run's files.

## Syncing thousands of files

Direct writes later replaced the choice in this section ([background-writes.md](background-writes.md)).

Twelve processes each synced 1,000 files with 6 KB of new data, while twelve others wrote 16 KiB
with O_DIRECT and fdatasync, as a WAL does:

| Checkpoint | Duration | WAL p50 | WAL p99 |
| --- | --- | --- | --- |
| None | | 0.69 ms | 2.5 ms |
| fdatasync per file, no pause | 2.0 s | 1.56 ms | 3.8 ms |
| Pause of 1 times the fsync | 4.3 s | 1.25 ms | 4.4 ms |
| Pause of 3 times the fsync | 7.1 s | 0.98 ms | 3.8 ms |
| One syncfs | 0.95 s | 1.36 ms | 8.0 ms |
| The same bytes in one file, 1 MB per fsync | 0.11 s | 1.05 ms | 12.3 ms |

The guess was that the number of fsyncs hurts the tail. It raises the median; the tail follows the
bytes per burst. So the pause is only 1 times the step, syncfs was not used, and a file is synced
unasked at 1 MiB of dirty pages (the first value was 4 MiB).

In the store, a paced sync of 4,000 files took 9.3 s when appends ran at full rate for its first
2.5 s, and an urgent one took 3.1 s. Not built: logging small tails in one shared file instead of
syncing each segment. It is the next step if checkpoints are too slow on disks with 2 ms fsyncs.

## Inventory

After a crash the size of a file says nothing about its contents, and scanning tails would make
restart time grow with the partition count. So an inventory lists synced lengths and recovery opens
no segment. It is rewritten whole (28 bytes per segment) and kept twice, because one flipped bit
would otherwise invalidate all data of the node. File names carry a file ID, so that a deletion and
a new copy of the same segment need no ordering.
