# librdkafka reported no offset after a timeout (partly open)

**Found by** [a model-made audit](../0.2/delivery-without-offset.md) of release 0.2.

**Symptom.** A stored record is reported with offset -1001.

**Cause.** If a batch fails retriably and the next one succeeds, librdkafka infers the first one's delivery. A node therefore withholds the acknowledgments behind an error. Three cases escaped that rule.

**The request's `timeout_ms`: fixed.** That response was written without `ProduceErrors`. It now takes the same path as every other. It costs up to four more retries after such a timeout.

**The client's `socket.timeout.ms`: no server can prevent it.** At the default `socket.max.fails=1`, librdkafka closes the connection at that timeout (`rd_kafka_broker_timeout_scan`), repeats all batches and gets each offset.
Its manual warns against other values, with which it discards the late response and takes the next one. No request has that timeout, which can be as low as 10 ms, and the delay can be in the network behind the server.
So the server sees the same bytes at the same times as without a timeout. Only withholding every pipelined acknowledgment would cover that, and allow one batch in flight.
Apache Kafka 4.4 gives the same offsets, none and 2 (`producer_faults_on_kafka.librdkafka_omits_offset`).

**Option.** Withholding behind a response that took over 1 s guesses the timeout, and adds retries when a group is overloaded.

**A cut-off leader: fixed.** In a model-made test, 12 producers at their defaults got 8 to 14 of 58,000 acknowledgments without an offset, when their leader was cut off from peers and clients for 5 s.
A node withheld only the acknowledgments of requests that arrived within 1 s of the error, but TCP can retransmit a pipelined request much later. The rule now uses no clock: a batch is withheld if its first sequence
follows the last one of a failed or withheld batch on that connection. It also covers retriable refusals before the submission. The case then had 0 of 59,296, and 8 without the fix.
It costs one needless retry if a producer sends just the failed batch to another node, and the next one here again. Removing only the time limit would have cost that retry at every return to a former leader.

**Tests.** `ProduceErrorsTest.delayedSuccessorOfFailedBatchIsAcknowledgedOnlyAtItsRetry`, `isolated_acknowledgments.offsets_after_isolation` and
`ProducerTraitsTest.librdkafkaGetsNoAcknowledgmentBehindTheTimeoutOfARequest`. `duplicates.offset_after_request_timeout` is expected to fail.
