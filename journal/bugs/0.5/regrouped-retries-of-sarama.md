# Sarama got a permanent error for stored records (partly open)

**Found by** the model-made compatibility tests of [release 0.2](../0.2/permanent-errors-of-idempotent-producers.md).

**Symptom.** After a leader was killed, an idempotent producer got `OUT_OF_ORDER_SEQUENCE_NUMBER` for stored records, and for all later ones.

**Cause.** After a disconnection, Sarama returns its messages to a queue and forms new batches (`brokerProducer.handleError`). A retry was acknowledged only with the bounds of its original.

**Fix.** `OverlapResolver` cuts the retry at the end of the stored batch that has its first sequence, and compares the common records. The remainder is appended as a batch of its own, so the usual check of
sequences stores it or finds it stored. The retry is acknowledged if the offsets are consecutive. No format changes.

**Wrong guess.** I expected to need an append with a condition on the end offset. Storing the remainder anyway is better: the producer's next batch then follows without a gap.

**First version.** It also searched for an overlapped batch that a recovery had given up, so the retry timed out forever instead of failing. Seed 7004279 of the simulator showed that.

**What remains.** If another producer has appended in between, the retry gets `UNKNOWN_SERVER_ERROR`, with all its records stored once, and the producer continues. No answer is right there (`brokerProducer.handleSuccess`):

| Answer | Sarama |
| --- | --- |
| Success | Adds each record's index to the one base offset, so some offsets are wrong |
| `DUPLICATE_SEQUENCE_NUMBER` | Reports success with offset 0 |
| A retriable error | Repeats the same batch until its retries end |

Apache Kafka 4.4 answers `OUT_OF_ORDER_SEQUENCE_NUMBER` with and without the other producer (`producer_faults_on_kafka.retry_with_further_records`).

**Cost.** Such a retry is parsed and compressed again on a thread of its own, which starts at the first one. It can span at most five stored batches.

**Tests.** `OverlappingRetryTest`, `duplicates.retry_with_further_records`, and the compatibility test of Sarama. `duplicates.retry_around_other_producer` is expected to fail.
