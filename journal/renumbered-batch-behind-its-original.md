# A renumbered batch was stored behind its uncommitted original

**Found by** a model-made case on real processes, for a limit of [the fix for renumbered batches](renumbered-batches.md).

**Symptom.** Both followers needed 2 s per fsync. An idempotent librdkafka producer with the recommended settings timed out a request, and got a permanent
error for another partition. It sent the batch again under a new epoch, and the partition stored it twice.

**Cause.** `DuplicateFilter` compared the first batch of a new epoch with the applied batches only.

**Fix.** The comparison waits until the appends that were enqueued before it are applied. If their outcome stays unknown, the batch gets a retriable error.

**Not built.** Searching the queue for the original. That takes linear time per batch, just when an overload has made the queue long and many producers raise their epochs.

**Cost.** On a busy group, the first batch of a new epoch takes two commits, and the producer's later batches of that partition get a retriable error during the first.
The wait can add a log entry without batches, which every release reads.

**Not traced.** One run of 0.2 [under a surge](recovery-after-surge.md) stored an append twice that it had acknowledged in time. That history was not kept. A renumbered batch is the likely cause.

**Tests.** `ProducerScenarioTest.renumberedBatchIsRefusedIfItsOriginalIsUncommitted` and the case `duplicates.oversized_record_during_slow_commit` failed before the fix.
`newEpochCanBeRetriedIfLeaderIsDeposedDuringItsCheck` checks that a failed wait does not block the producer.
