# A commit at the memory limit did not advance its existing offsets

**Found by** a model-made test of release 0.4, on real processes.

**Symptom.** At its coordinator's memory limit, a consumer that had gained a partition committed nothing any more.

**Cause.** `OffsetRequests.storeOffsets` checks the growth of the whole request.

**Fix.** After that refusal, a commit stores the offsets that need no room. Imports and mirrors stay atomic, because a mirror compares the stored offsets with its last confirmed ones.

**Cost.** Every partition of the request gets the error, including the stored ones. With errors for the new partitions alone, librdkafka would report a success.

**Tests.** `CommittedOffsetsTest.fullPartitionRefusesNewOffsetsAndAcceptsUpdates` and `group_limits.commit_with_new_partitions`.
