# A retry after more than 32 epochs is stored again

**Found by** a model-made test of [the fix for renumbered batches](renumbered-batches.md), on real processes.

**Symptom.** A leader stored a batch and died before its response. Within 3 s, 40 oversized records for another partition each raised librdkafka's epoch. The retry
was then stored again, and acknowledged.

**Cause.** The comparison with the producer's latest batches ends 32 epochs after theirs.

**Not tried.** Without that bound, a producer whose batches are all equal would be refused forever, because each refusal raises its epoch. Counting refusals instead of
epochs would end both faults, but needs state per producer that survives a change of leader.

**Test.** `renumbered_batches.retry_after_many_epochs`, an expected failure.

**Later.** Release 0.4 [replaces this rule](../../decisions/identity-of-a-batch.md).
