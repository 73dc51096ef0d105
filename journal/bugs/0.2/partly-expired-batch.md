# librdkafka stored the rest of a partly expired batch twice

**Found by** a model-made test of [the fix for renumbered batches](renumbered-batch-behind-its-original.md), on real processes.

**Symptom.** A batch was stored, and its response was lost until its first record had reached `message.timeout.ms`. Its second record was then stored
again, and acknowledged within its own timeout.

**Cause.** After a timeout, librdkafka raises its epoch and puts the unexpired records into a new batch. `DuplicateFilter` recognized only equal batches.

**Fix.** It also refuses the first batch of a new epoch if one of the producer's five latest has its first record, and ends with a record of it. Timestamps must be equal too.
Comparing the records in between would need a digest of each in memory.

**First version.** It compared only the first record. In a model-made test, each batch began with an equal record and timestamp, and 32 batches failed after one timeout.

**Cost.** The whole batch fails with `UNKNOWN_SERVER_ERROR`, including its records that are not stored. So does a new batch that really repeats those two records, up to 32 times in a row.
A new epoch reads all five batches, and parses those whose timestamps overlap. It waits while one is unreadable.
`renumbered_batches` has the failed batch and that wait as expected failures.

**Tests.** The case `duplicates.partly_expired_batch` failed before the fix. `BatchValidatorTest.overlapNeedsEqualValuesAndTimestamps` checks the comparison,
and the cases of `producer_epochs` check that producers recover from timeouts.

**Later.** Release 0.4 [replaces this rule](../../decisions/identity-of-a-batch.md).
