# A Java producer that split its batches timed out

**Found by** a model-made test, after a public report on Kafka (apache/kafka, pull request 20358).

**Symptom.** With `max.message.bytes=10000`, about 2,000 of 6,000 records of 1 kB failed at the delivery timeout. Kafka stores all in 4 to 12 s.

**Cause.** `ProduceErrors.deferRefusal` answered each oversized batch retriably first, which costs the producer's backoff.

**Fix.** A Java client's batch of several records gets `MESSAGE_TOO_LARGE` at once. The client splits it and keeps its epoch, so the reason for the deferral does not apply. No cost is known.

**Test.** `split_batches.default_batches_above_topic_limit`.
