# An idle kafkajs consumer fetched in a busy loop at a final gap

**Found by** a model-made test of release 0.4, from the scenario of a public report on kafkajs.

**How it showed.** 580 to 1,391 requests per second instead of 3, on a restored or mirrored partition that ended with a gap.

**Cause.** kafkajs never advances past the empty batch that stands for such a gap. The leader counted that batch as no data, but a forwarding node counted its 61 bytes and answered at once.

**Fix.** Both use `PartitionData.getRecordBytes`, so the batch neither ends a wait nor displaces an oversized one.

**Cost.** A forwarded consumer learns of a final gap after its maximum wait, as one at the leader does.

**Test.** `idle_consumer_at_final_gap` of `cases/imported_partitions.py`.
