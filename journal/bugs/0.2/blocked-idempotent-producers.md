# A retry that cannot be verified stops its producer (open)

**Found by** model-made reviews of [retried batches](../../decisions/retried-batches.md). Neither case loses or repeats a record. The options were read in the
clients' sources, and not built.

**The producer's state has expired.** librdkafka continues in a new epoch if `UNKNOWN_PRODUCER_ID` answers a first attempt, and otherwise stops
(`rd_kafka_handle_idempotent_Produce_error`). A request does not show which attempt it is.

| Option | Why not |
| --- | --- |
| Store the batch, whatever its sequence | An earlier attempt can be stored, or an earlier batch missing |
| `UNKNOWN_SERVER_ERROR` unless the connection shows a first attempt, as [for a recreated topic](recreation-at-former-leader.md) | The producer would continue, but fail a batch whenever its partition has had a new leader in the idle time. That is far more common |

**Retention has deleted the original.** The records cannot be compared, so the retry gets `REQUEST_TIMED_OUT` until the client gives up.

| Option | Why not |
| --- | --- |
| Acknowledge equal sequences | kafkajs reuses sequences for other records, and a recovery can issue a producer ID again |
| A permanent error | The client would [renumber its later batches](renumbered-batches.md), which can be stored already |

**Tests.** `duplicates.librdkafka_continues_after_eviction` and `retry_of_batch_that_retention_deleted` are expected to fail.

**Later.** Release 0.4 [fixes the first case](../../decisions/identity-of-a-batch.md).
