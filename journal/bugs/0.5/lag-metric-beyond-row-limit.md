# The lag metric was too low or absent with many groups or topics

**Found by** a model, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of four groups that were 4,000 records behind in 4,000 topics, one had the lag 2,000 and one no series | The metric summed the 10,000 largest pairs of group and topic, which is the limit of `consumer lag` | The measurement for the metric sums each group, and drops no row |
| Behind 20,000 abandoned groups, a lagging one had no series in any scrape | Each group waited for its own confirmation of the coordinator, and each scrape timed out at the same point | 64 groups share a confirmation, and each scrape begins at another partition of the offsets topic |

Keeping the lags of earlier scrapes would fill the remaining holes, but with old values.

**Cost.** A measurement holds the offsets of up to 64 groups instead of one, which [needed a limit](concurrent-lag-measurements.md), and a scrape holds one row for each group.

**Tests.** `LagMeasurementTest`, and the cases of `many_group_lags`.
