# Recreating a topic stopped its producers

**Found by** a model-made test of the Kafka protocol. librdkafka raised a fatal error for all its topics, and `flotilla append` failed.

**Cause.** The new partition takes the producer's next sequence for a gap, which after 5 s got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Fix.** Our client starts a new epoch on that error, if all its batches were definitely refused. librdkafka does so on `UNKNOWN_PRODUCER_ID`, but
stops if the batch has failed before (`rd_kafka_handle_idempotent_Produce_error`). So `LibrdkafkaGapErrors` sends that code only if the connection's
previous response for the partition was an acknowledgment. Any other lasting gap gets `UNKNOWN_SERVER_ERROR`, which fails the batch and not the producer.
Accepting any first sequence was not built, because it can acknowledge a batch whose predecessor was refused.

**Cost.** Our client's first append takes 5 s. Both clients now also continue after a recovery that has lost their latest batches, as Java does.

**Tests.** `ProduceTest.sequenceGapIsNotFatalForLibrdkafka`, `ProducerTest.continuesInRecreatedTopicThatLacksItsSequence`;
the cases `stock_clients.producers_after_recreation` and `producer_during_recreation`.
