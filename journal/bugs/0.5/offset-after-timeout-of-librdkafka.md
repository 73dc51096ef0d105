# librdkafka reported no offset after a timeout (partly open)

**Found by** [a model-made audit](../0.2/delivery-without-offset.md) of release 0.2.

**Symptom.** A stored record is reported with offset -1001.

**Cause.** If a batch fails retriably and the next one succeeds, librdkafka infers the first one's delivery. A node therefore withholds the acknowledgments behind an error. Two errors escaped that rule.

**The request's `timeout_ms`: fixed.** That response was written without `ProduceErrors`. It now takes the same path as every other. It costs up to four more retries after such a timeout.

**The client's `socket.timeout.ms`: no server can prevent it.** At the default `socket.max.fails=1`, librdkafka closes the connection at that timeout (`rd_kafka_broker_timeout_scan`), repeats all batches and gets each offset.
Its manual warns against other values, with which it discards the late response and takes the next one. No request has that timeout, which can be as low as 10 ms, and the delay can be in the network behind the server.
So the server sees the same bytes at the same times as without a timeout. Only withholding every pipelined acknowledgment would cover that, and allow one batch in flight.
Apache Kafka 4.4 gives the same offsets, none and 2 (`producer_faults_on_kafka.librdkafka_omits_offset`).

**Option.** Withholding behind a response that took over 1 s guesses the timeout, and adds retries when a group is overloaded.

**A cut-off leader: open.** In a model-made test, 12 producers at their defaults got 8 to 14 of 58,000 acknowledgments without an offset, when their leader was cut off from peers and clients for 5 s.
The cause is a guess: the successor of a failed batch is retransmitted by TCP, and arrives after `ProduceErrors.MAX_TRANSIT_NANOS`. Left to try: remove that limit, which would cost one needless retry after a redirect.
`isolated_acknowledgments.offsets_after_isolation` is expected to fail.

**Tests.** `ProducerTraitsTest.librdkafkaGetsNoAcknowledgmentBehindTheTimeoutOfARequest`. `duplicates.offset_after_request_timeout` is expected to fail.
