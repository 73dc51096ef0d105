# Small segments were not limited by the heap

**Found by** a model's reading of `HeapLimits`, which counts no segments. With a small `segment.bytes` or `segment.ms`, each busy partition gets a segment every 5 s: 17 million a day for 1,000 partitions. Each takes heap on every replica,
also after a restart, and the seal of a move lists all segments of its partition in one entry.

**Fix.** These two settings close no segment while the leader has heap / 4,096 of them, or the partition 100,000. At the default of 64 MiB, that is 4 TiB of records for a heap of 256 MiB.
Retention and `max.compaction.lag.ms` still close segments, because they then remove or merge them.

**Rejected.** Refusing appends at the limit: the settings are hints, and the records fit. A lower bound for the settings: Kafka's tools and tests use small ones.

**Cost.** At the limit, segments are larger than configured, so a size limit deletes in larger steps, and compaction can wait for its maximum lag. The leader uses its own heap and count, so a follower with a smaller heap is not protected.

**Test.** The case `many_segments.small_segments_beyond_heap_limit`.
