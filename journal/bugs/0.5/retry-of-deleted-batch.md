# The retry of a deleted batch timed out, so Kafka Streams counted twice (partly open)

**Found by** model-made tests of releases 0.2 and 0.4, on real processes.

**Symptom.** A batch was stored, its response was lost, and retention or Streams' purge deleted it. Its retries got `REQUEST_TIMED_OUT` until the delivery timeout. Streams then repeated its input, and counted 425 of 400 records.

**Cause.** A retry was acknowledged only after a comparison with its original, because [kafkajs reuses sequences](../../decisions/retried-batches.md), and a recovery could issue a producer ID again. The second reason no longer holds.

**Fix.** Java, librdkafka and the client library give a sequence to one record per epoch. If the original is gone, their retry gets its offset when its epoch, first sequence and record count are those of one of the five latest batches, as on Kafka.
An original that still exists is compared as before.

**Option.** Keeping deleted segments for longer than a delivery timeout guesses that timeout, and lets a partition exceed its size limit.

**Cost.** None on the append path.

**What remains.** Sarama 1.22 and kafkajs send no software name, so their retry still times out. So does one that precedes the five latest batches, whose offset nothing records.
A batch that librdkafka has renumbered is [stored again](../../decisions/identity-of-a-batch.md#what-remains) once its original is deleted. Left to try for both: keep the CRC of the five latest batches in a producer's row, which adds 20 bytes to its 64.

**Tests.** `ProducerTraitsTest.retryOfDeletedBatchGetsItsOffsetIfSequencesAreUnique`, `streams_purge.lost_responses` and `duplicates.retry_of_batch_that_retention_deleted`.
