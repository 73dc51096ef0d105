# librdkafka reported deliveries without an offset

**Found by** [the audit](../../experiments/independent-check.md), which then accepted it.

**Cause.** If a batch gets a retriable error and the next one succeeds, librdkafka infers that the first is stored, and reports its records with
offset -1001 (`rd_kafka_handle_idempotent_Produce_success`, `rd_kafka_dr_implicit_ack`). A node answers so when the first batch timed out and
committed later, or was a refused retry of a stored batch.

**Fix.** `AcknowledgmentOrder` answers `REQUEST_TIMED_OUT` for the batches that were pipelined behind a failed one, so the client retries them
all and gets each offset. It applies to Produce up to version 10, librdkafka's highest, from clients that send ApiVersions 3.

**Cost.** Up to four more retried batches per partition after an error.

**Limit.** The client can still infer a delivery after its own timeout or the request's `timeout_ms`. The record is then stored once.

**Tests.** `ProduceTest.batchBehindFailedOneIsAcknowledgedOnlyAtItsRetry`. The audit accepts a missing offset only from producers with a short
`socket.timeout.ms`.
