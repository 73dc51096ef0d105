# A renumbered batch was stored behind its uncommitted original

**Found by** a model-made case on real processes, for a limit of [the fix for renumbered batches](renumbered-batches.md).

**Symptom.** Both followers needed 2 s per fsync. An idempotent librdkafka producer with the recommended settings timed out a request, and got a permanent
error for another partition. It sent the batch again under a new epoch, and the partition stored it twice.

**Cause.** `DuplicateFilter` compared the first batch of a new epoch with the applied batches only.

**Fix.** That batch gets a retriable error while its producer has an unapplied batch of an earlier epoch for the partition, or while an expired proposal can still commit.

**Failed attempt.** Waiting until all enqueued appends are applied, which needs no search. The first batch of each epoch then took two commits. In a model-made test
with fsyncs of 300 ms, producers with delivery timeouts of up to 3 s timed out again, raised their epochs again, and never recovered.

**Cost.** The first batch of a new epoch searches the group's queue, in linear time.

**Not traced.** One run of 0.2 [under a surge](recovery-after-surge.md) stored an append twice that it had acknowledged in time. That history was not kept. A renumbered batch is the likely cause.

**Tests.** `ProducerScenarioTest.renumberedBatchIsRefusedIfItsOriginalIsUncommitted` and the case `duplicates.oversized_record_during_slow_commit` failed before the fix.
