# Write-ahead log

## Problem

Every acknowledgment waits for one fsync of the log, so its latency is the floor of the product. The
log must also tell a torn tail, which every power loss produces, from damage to acknowledged
records, after which the node must not vote. And up to 180 nodes share one disk in tests, so an idle
node cannot hold large preallocated files.

## Choices

**Each fsync writes a batch that starts on a new block.** Refilling the last partial block would
save space, but a torn rewrite could destroy acknowledged records. The cost is 2 KB of padding per
fsync on average, and 4 KB per record at low rates.

**One batch is in flight.** A valid header therefore proves that everything before it was synced,
and recovery reports damage if it finds one after a bad batch. Damage to the very last batch is
detected by the marker. It goes unnoticed locally only if a power loss also cost the marker its last
second.

**Each process writes under new file numbers.** Continuing in the old file would let the sectors of
a discarded torn batch combine with later writes. The cost is one partly used file per restart.

**A `head` file names the first unreleased record,** so that deleting the oldest file is detected.
The first plan kept that number in the marker. That is wrong: an outdated marker must be harmless,
and this one would have made a healthy node discard its state.

**The marker is two files with two slots each.** One mapped file with two slots is not enough,
because both slots are dirty between syncs. A marker that is rebuilt from the log after the state
directory was lost stays unconfirmed until the node confirms it. Otherwise a second restart would
make a log of unknown age look current.

**Files grow with the load,** from 1 MiB to 32 MiB, at a quarter of the retained bytes. If no spare
file is ready, the current file is extended, so a commit never waits for an allocation. The zeros of a
new file are written in steps of 128 KiB, over half the time in which the previous file filled
(replacement-under-load.md).

**The WAL thread takes its batch when it starts to write,** from a lock-free list, so the next fsync
starts without a round trip through the node thread.

## Measurements

`WalBenchmark DIRECTORY RATE 4` (in the tests of `server`): open loop, records of 570 bytes, latency
from the scheduled time to the durable notification on the node thread, first quarter of the run
excluded, retained records verified by a recovery. A 32-core virtual machine with ext4, shared with
other builds. Each cell lists three runs.

| Records/s | fsyncs/s | p50, µs | p99, µs | Maximum, ms |
| --- | --- | --- | --- | --- |
| 1,000 | 992, 995, 995 | 529, 611, 568 | 1213, 1184, 1177 | 3.7, 2.6, 3.4 |
| 20,000 | 4988, 4750, 4651 | 403, 405, 410 | 1324, 1269, 1639 | 4.9, 2.7, 6.9 |
| 400,000 | 3439, 3558, 3149 | 499, 469, 529 | 1491, 2390, 3137 | 21, 24, 25 |

- The maximum at 400,000/s looked like a stall from recycling files. In a further run with a maximum
  of 22 ms, the GC log showed one G1 pause of 17 ms.
- The log saturates at 907,000 to 934,000 records/s (520 MB/s) on a new directory, where it also
  allocates its files. Encoding, writing and syncing are serial on one thread; overlapping them is
  untried.
- A busy log takes about 200 µs per fsync. Why p50 at 1,000/s is above 500 µs is not explained; the
  figure includes a timer and two wake-ups of idle threads.
- Opening takes 47 to 83 ms for an empty log in a cold JVM, and 220 to 303 ms with about 80 MB.

Two variants were temporary patches of a few lines, run alternately with the design at 20,000/s. The
machine was busier by then (load average 9), and the ranges overlap, so this is only an indication.

| Variant | fsyncs/s | p50, µs | p99, µs |
| --- | --- | --- | --- |
| As designed | 4014, 2267, 4014 | 425, 890, 452 | 3595, 4715, 2905 |
| Appending to empty files | 2292, 2318, 2037 | 738, 716, 835 | 2997, 2176, 3843 |
| Next batch submitted by the node thread | 1608, 2725, 1485 | 1208, 631, 1393 | 5315, 3062, 4991 |

Appending had the better p99 in two of three rounds. A run of 4 s at this rate ends before any file
is recycled, so the design pays for allocation throughout. A longer run on a quiet machine is needed
to compare the steady states.
