# Sarama ran without a producer ID

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** An idempotent producer that had started at a cut-off node stored a record twice at a later lost response.

**Cause.** Sarama 1.22 ignores the error code of InitProducerId, and keeps the ID -1, whose batches count as not idempotent.

**Fix.** For version 0 from a client without a name, a failed allocation closes the connection. Sarama then asks another node, or fails its start.

**Cost.** Such a start can fail while one group has no quorum, because the allocator asks one random group. It succeeded without idempotence before.

**Test.** `sarama_producers.producer_started_at_cut_off_node`.
