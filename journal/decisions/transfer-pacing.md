# Transfer pacing and repair

History must copy at 100 MB/s or more, or at 70% of a slower link, without delaying heartbeats or
WAL fsyncs.

## Rate, not only a window

A window cannot go below one chunk, and one chunk of 256 KiB per 0.5 ms round trip is already
500 MB/s. So the pacer controls a rate, and chunk size and window follow from it.

The signals are the control round trip and the WAL latency of both ends, at first each as the median of
five samples 10 ms apart (now their minimum, see below). The baseline is a median: on the test machine the WAL's p50 was 0.7 ms and its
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

## Separate machines

Method: `system-tests/fault-tests/parallel_rebuild.py --rate 1000 --preload-mb 2400 --link-mbit 100`. Seven virtual
machines of two cores, each link capped at 12.5 MB/s each way. Three receivers copy from four sources
that all lead groups, so 37.5 MB/s are spare, and 30.1 MB/s during the surge. The network is a tunnel that
uses the machines' cores: without any copy, round trips were 2 to 18 ms and p99 differed by a factor of
1.7 between clusters. Rows with one run show large effects only.

| Version, each on top of the previous one | Runs | MB/s | p99 steady | p99 while copying |
| --- | --- | --- | --- | --- |
| One rate per node, median against the lower of two medians | 2 | about 8, near the floor | not kept | not kept |
| A rate per source; baseline is the upper quartile; chunks from 16 KiB; an outgoing leader keeps leading; lower floor | 2 | 14, 15 | 35, 28 ms | 50, 60 ms |
| Both followers share the work | 1 | 13 | noisy | noisy |
| Minimum of five against the median; additive recovery; chunks from 8 KiB (chosen) | 3 | 26, 23, 27 | 35, 27, 21 ms | 75, 54, 45 ms |

**Jitter, not congestion, set the rate.** A trace of the rates showed a source at 0.1 MB/s, 1% of its
link, that was still being reduced. A multiplicative rate with false alarms is a random walk with a drift to
the floor. The upper quartile as baseline was my first guess and did not cure it, because the jitter changes
between two pauses. A standing queue raises every sample and jitter only some, so the signal is now the
minimum of five. A source below the receiver's mean rate grows by 2% of that mean, which also lets it recover.

Four variants in parallel, 12 s each, with p99 as the typical value of one second:

| Recent samples | Baseline | Growth | Smallest chunk | MB/s | p99 |
| --- | --- | --- | --- | --- | --- |
| Minimum | Upper quartile | 2% | 16 KiB | 23 | 50 ms |
| Minimum | Median | 1% | 16 KiB | 19 | 38 ms |
| Second lowest | Upper quartile | 1% | 8 KiB | 22 | 45 ms |
| Minimum (chosen) | Median | 2% | 8 KiB | 26 | 31 ms |

**A block is too large for a slow link.** It is verified as a whole and has 64 KiB or more, which is 5 ms of
this link, and an append passes such a queue three times. So a block is now read in parts. Splitting every
attempt never finished in a test with 5% loss, because one lost part fails the block; a repetition is not split.

**A queue that outlasts the pause became the baseline.** When the foreground alone filled two links, the copies
still took 18 MB/s. The baseline of a round trip now stays within 10 ms of its minimum, and the floor fell from
2 MiB/s to 512 KiB/s. I did not measure these two alone.

### Against a static rate

The surge adds 800 appends/s of 4 KB, a third of each source's link. p99 is in ms.

| Copies | MB/s | p99 | MB/s in the surge | p99 in the surge | Term changes before any promotion |
| --- | --- | --- | --- | --- | --- |
| None | | 21 to 35 | | 36 to 62 | 0 |
| Paced, worst of three runs | 23 (61%) | 75 | 12 (40%) | 141 | 0, but for the planned transfer of the first one |
| Static 7 MB/s per receiver, one run | 21 (56%) | 43 | 17 (57%) | 2,040 | 3 groups |
| Static 10 MB/s, first source only, one run | 30 | 477 | 22 | appends timed out | 11 groups or more |
| No limit, first source only, one run | 26 | 729 | 17 | 22,675 | 9 groups |

A static rate that suits the low load is as good as pacing there, and causes elections once the load rises.
Pacing prevents them, but **misses both goals on this link**: p99 doubles to triples, and the share is 61 to 71%,
and 40 to 43% in the surge. The capacity is computed as if the load were even over the sources, which it
is not. The minimum cannot see the short queues that make the tail, and a signal that sees them also sees the
jitter. Priority for foreground packets in the network would remove the conflict; faster links shrink it.

### Without a cap

`system-tests/fault-tests/slow_newcomer.py --rate 1000 --preload-mb 2000`, with nothing capped: 61, 82 and 68 MB/s over the whole
replacement, from two sources on machines of two cores. That misses 100 MB/s. An earlier probe gave one TCP stream
46 MB/s on such machines; I did not measure it again. The median signal reached 52 MB/s in one run.

## Small segments

Each moved partition is one download, and each download paid for its own fsync, pause and inventory commit: 40
segments per second on separate machines. Now the syncs that arrive during a sync share the next one, and a
segment's write starts when its last chunk arrives. One node then received 2,000 segments (232 MB) in 14 s, about
140 per second, in a `resize --groups 2` of 17 s. That was with the median signal, and the pacer, not the
disk, was the limit for 94% of the time. Requests are not merged across downloads, since they were never the limit.

A download now waits when 4 MiB of segment writes are queued. Before, it waited only when the store was
overloaded, which also makes the node drop the entries of all its groups.

## Repair in place

Deleting a corrupt segment and fetching it again would discard its intact blocks, and cannot be done
to an open segment. A repair instead overwrites the file with verified bytes, and takes each block
from any copy, the local one last. The first version forgot a verified footer when it changed source.
A test with one copy damaged in the footer and the other in the first block never finished.

## A late starter's first baseline

After the signal became the minimum of five samples, a test with four receivers on one link saw a heartbeat take 53 ms,
against its limit of 50. The first guess was that five samples react too slowly; a rule for two steep samples gave 51 ms.
A trace showed the cause. The last receiver had taken the others' queue for its baseline (10.9 ms against 3.0), so it
ignored the congestion that made them back off, and held the whole link until the first pause. The baseline now follows
the median downward until a pause has measured it. The longest heartbeat over ten seeds is 22 ms. The runs on separate
machines were made before this change.
