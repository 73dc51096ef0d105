# Kafka Streams stayed blocked after a delivery timeout

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** After one output partition was unavailable for 132 s, a healthy one answered `REQUEST_TIMED_OUT` until Streams shut down. With one stored batch it shut down at once.

**Cause.** The producer raises its epoch, and Streams repeats its output with the input's timestamps. `DuplicateFilter` took that batch for one that the client had renumbered.

**Fix.** A connection derives `ProducerTraits` from its client, and they travel with a forwarded append.

- The Java producer renumbers only whole batches (`TransactionManager.bumpIdempotentProducerEpoch`). So one that merely overlaps a stored batch is new.
- The first batch of an epoch is not compared for Streams. Its producer's client ID always ends with `-StreamThread-N-producer` (`StreamsConfig.getProducerConfigs` overrides the user's).
  It begins an epoch only after a batch has failed or met a gap, and without transactions Streams promises at-least-once delivery.

| Option | Why not |
| --- | --- |
| Exempt every Java producer | My first plan. But Java does renumber stored batches: if the retry of a stored one is refused, as after a lowered limit, or if a retriable error arrives between a batch's delivery timeout and its expiry (`Sender.completeBatch`). The batches behind it would be stored twice |
| Exempt Java unless the connection has had a permanent error | It misses the second case, in which the error can be a disconnection |
| Exempt a batch whose original this connection has acknowledged | Exact, but after an outage all connections are new |

**Cost.** 5 bytes in a forwarded append. Another Java application that repeats a whole batch after a timeout, with equal explicit timestamps, is still refused.
Before `upgrade finish`, a forwarded append has no traits.

**Tests.** `ProducerTraitsTest` of the simulator and of the Kafka service, and the cases of `streams_replay`. [Streams' purge](retry-of-deleted-batch.md) was one way into this bug.
