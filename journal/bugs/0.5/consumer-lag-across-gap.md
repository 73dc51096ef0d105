# `consumer lag` counted the gap of a restore or recovery

**Found by** a model-made review of release 0.4.

**How it showed.** A group that was 15 records behind had a lag of more than 5 * 10^11, also in the metric.

**Cause.** The lag was the end offset minus the commit.

**Fix.** The leader's answer to a lookup of the bounds lists the long gaps, from format version 5 on, and the lag leaves them out. A search by reads would need no format, but about 40 round trips per gap.
The short gaps of compaction still count, as in Kafka, and Kafka's own tools subtract two offsets, which no server can change.

**Cost.** A lookup in a partition that spans 5 * 10^11 offsets visits its segments once. Others do one comparison.

**Test.** `consumer_lag_across_gap` of `cases/imported_partitions.py`.
