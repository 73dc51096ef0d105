# Transfer pacing and repair

History must copy at 100 MB/s or more, or at 70% of a slower link, without delaying heartbeats or
WAL fsyncs.

## Rate, not only a window

A window cannot go below one chunk, and one chunk of 256 KiB per 0.5 ms round trip is already
500 MB/s. So the pacer controls a rate, and chunk size and window follow from it.

The signals are the control round trip and the WAL latency of both ends, each as the median of five
samples 10 ms apart. The baseline is a median too: on the test machine the WAL's p50 was 0.7 ms and its
p99 2.5 ms without any transfer, so a minimum would report congestion most of the time. It is
measured in a pause of 200 ms every 5 s. Pauses are aligned to the wall clock, because one node's
pause does not drain a queue that other nodes fill. Clock skew costs only accuracy.

Simulated, with a 50 MB/s link and a round trip of 2 to 4 ms (`PacingTest`, one seed):

| Growth, reduction per 10 ms | 1 receiver | Heartbeat p99 | 4 receivers | Heartbeat p99 |
| --- | --- | --- | --- | --- |
| 1.03, 0.92 (first guess) | 34.6 MB/s | 6.5 ms | 40.2 MB/s | 7.8 ms |
| 1.02, 0.92 | 33.1 MB/s | 5.7 ms | 39.0 MB/s | 6.4 ms |
| 1.03, 0.95 | 39.0 MB/s | 8.8 ms | 42.7 MB/s | 18.1 ms |
| 1.02, 0.96 (chosen) | 37.1 MB/s | 6.3 ms | 42.8 MB/s | 9.1 ms |

The first guess missed the 70%. The median lags, so each reduction is applied several times.

## Real disk

Two nodes in one JVM on the 32-core machine, over loopback, each with a WAL write every
millisecond. Other builds and tests used the machine (load average 30 to 40), so these are rough.
Each row is three consecutive downloads, and the first includes the ramp from 2 MB/s.

| Version | MB/s | Receiver's WAL p99 before | During |
| --- | --- | --- | --- |
| No cap | 321, 606, 717 | 1.0, 0.7, 0.7 ms | 3.5, 8.3, 5.6 ms |
| No cap, waits for writeback | 68, 201, 270 | 3.0, 5.3, 2.0 ms | 9.1, 7.2, 12.0 ms |
| Cap 150 MB/s, waits for writeback | 84, 98, 103 | 1.2, 1.6, 3.3 ms | 3.7, 3.2, 5.3 ms |

The guess that delay feedback alone protects a fast disk was wrong. In the first row the median rose
by at most 0.4 ms, which is below the target of 1 ms, while the p99 rose by up to 7.6 ms. Two
changes followed. A download waits while the file that it writes has 1 MiB of dirty pages, which
bounds the size of an fsync; the noise hides what that gains by itself. And the default cap is
200 MB/s. A signal for the tail of WAL latency would be the better fix. Both need a quiet machine.

1,000 segments of 55 KB took 1.65 s, about the time of their paced fsyncs.

## Repair in place

Deleting a corrupt segment and fetching it again would discard its intact blocks, and cannot be done
to an open segment. A repair instead overwrites the file with verified bytes, and takes each block
from any copy, the local one last. The first version forgot a verified footer when it changed source.
A test with one copy damaged in the footer and the other in the first block never finished.
