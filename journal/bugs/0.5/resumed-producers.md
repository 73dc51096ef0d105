# A producer without batches in its partition failed

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** After its topic was created again, idempotent kafkajs failed every call with `OUT_OF_ORDER_SEQUENCE_NUMBER`. So did a producer whose state was dropped and whose batches were deleted. librdkafka failed one round of records.

**Cause.** A producer without state had to begin at sequence 0. kafkajs never begins a new epoch, and librdkafka does so without a failure only at a first attempt.

**Fix.** Each round of retries begins with the oldest unacknowledged batch. So when a connection has had only sequence gaps for a partition for 5 s, the lowest batch is that one.
Its next attempt is marked, no permanent error precedes it, and the leader commits `ResumeProducer` before it. That command has no effect if the partition knows a batch of the producer, or has the gap of a recovery
behind records. The attempt then fails as before.

| Option | Why not |
| --- | --- |
| Accept any first sequence, as Kafka does | A batch can overtake its refused predecessor, which librdkafka then reports as delivered |
| Accept a sequence if the producer ID is older than the topic | The same, and it misses dropped producers |

**First version.** It marked an attempt only after a response had passed the 5 s. That was the sixth and last attempt of kafkajs, so its first call still failed.

**Cost.** The first append waits for 5 s, and fails if its retries end earlier. A permanent gap can be reported one retry later. It needs format version 5. A retry of such a producer is now stored again at any sequence, and not only at 0,
if its state is dropped and its original deleted: it equals a new batch. That takes a delivery timeout above `producer_expiry`, and Java producers already did so.

**Tests.** `ProducerTraitsTest` of the simulator and of the Kafka service, `kafkajs_sequences.calls_after_recreation`, and the cases of `dropped_producers`.
