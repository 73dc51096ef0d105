# Two permanent errors of idempotent producers that remain

**Found by** the compatibility tests and by reading librdkafka; see [retried batches](../../decisions/retried-batches.md). Neither acknowledges a record
that is not stored, nor stores one twice. The options below come from the clients' sources, and none was built.

**Sarama with `Producer.Idempotent`** gets `OUT_OF_ORDER_SEQUENCE_NUMBER` for some stored records. After a disconnection, version 1.22.1 returns
the messages one by one to its queue (`brokerProducer.handleError`) and forms new batches, which mix stored and new sequences.

| Answer to such a batch | Result |
| --- | --- |
| Store the new part and acknowledge | The client adds each record's index to one base offset, which is wrong if another producer appended in between |
| `DUPLICATE_SEQUENCE_NUMBER` | The client reports success for the new records too, which lost 9,812 records when it was the behavior |
| A retriable error | The client repeats the same batch (`retryBatch`) until its retries end |

**librdkafka stops with a fatal error** if its state has expired and the batch that learns so has failed before, for example at a former leader
(`rd_kafka_handle_idempotent_Produce_error`). On a first attempt, `UNKNOWN_PRODUCER_ID` makes it recover without any failure.

| Answer | Result |
| --- | --- |
| Accept any sequence | A loss: the client infers the delivery of an earlier, refused batch |
| Another permanent error | It is not fatal, but fails a record on every first attempt too, and a request does not show which attempt it is |

If that batch is itself stored, it now [gets its offset](retry-of-expired-producer.md).

A second reading, of librdkafka 2.13, confirms this. An error of any kind advances `next_err_seq`, so even a redirect, which does not count as a retry, makes
the next `UNKNOWN_PRODUCER_ID` fatal. The [rule for recreated topics](producers-of-recreated-topic.md) would avoid that, but would fail a record of every producer
that has reconnected while it was idle, which today recovers without a failure.
