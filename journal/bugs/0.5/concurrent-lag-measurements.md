# Concurrent lag measurements exhausted a coordinator's heap

**Found by** a model, on real processes. It was a regression of [the batches of the lag measurement](lag-metric-beyond-row-limit.md), and in no release.

**How it showed.** A node with 256 MiB had 1,200 groups with 4,000 offsets each. Four concurrent scrapes stalled its appends for up to 3.5 s, and eight ended it with `OutOfMemoryError`.

**Cause.** A measurement copied the offsets of 64 groups at once, whatever their size. The number of measurements had no limit, and a finished one stayed reachable until its timeout.

**Fix.** A batch has one group, or at most 64 KiB of stored offsets. Four measurements of each kind (metric, list of all groups, one group) are active at once, and the others wait within their timeout.
A finished measurement cancels its timer and releases its state.

| Concurrent scrapes | Longest stall of appends, before (2 runs); after (1 run) | Series in a scrape, before; after |
| --- | --- | --- |
| 1 | 0.1 s; 0.1 s | 30 to 76; 99 to 140 |
| 4 | 3.5 s; 0.1 s | 1 to 4; 18 to 34 |
| 8 | exit; 0.1 s | none; 23 to 31 in four scrapes, and 1 in the others |
| 16 | not run; 0.1 s | not run; 17 to 31 in four scrapes, and 1 in the others |

The machine was loaded, so the figures are rough. Sharing an active measurement was not built, because a request could get a lag from before a commit that preceded it.

**Cost.** If measurements take their whole timeout, a fifth concurrent one can have no groups. Large groups need one confirmation each again.

**Tests.** `LagMeasurementTest` and `many_group_lags.concurrent_scrapes_with_large_groups`.
