# A permanent error made producers store another batch twice

**Found by** a model-made test of the Kafka protocol, on real processes.

**Symptom.** An oversized record failed while another batch of the idempotent producer had an unknown outcome. That batch was then
stored twice, with the Java client and with librdkafka.

**Cause.** After a permanent error both clients raise their epoch and renumber the unacknowledged batches: Java those of that partition
(`TransactionManager.handleFailedBatch`), librdkafka those of all (`rd_kafka_handle_Produce_error`). The server took sequence 0 of
a new epoch for a new batch.

**Fix, for Java.** The first attempt of an invalid batch that follows others gets `NOT_ENOUGH_REPLICAS`, and only its retry the permanent
error (`RefusalTracker`). The client repeats a batch only when it is the partition's oldest unacknowledged one
(`RecordAccumulator.shouldStopDrainBatchesForPartition`), so nothing that is stored gets renumbered.

**Fix, for every client.** librdkafka raises its epoch after every permanent error and every message timeout, and a node cannot know what is
open on its other connections. But it keeps a batch's records and timestamps. So `DuplicateFilter` compares the first batch of a new
epoch with the producer's five latest, and refuses an equal one with `UNKNOWN_SERVER_ERROR`, which fails that batch alone.

| Option for an equal batch | Outcome |
| --- | --- |
| Acknowledge it with the stored offset | Not built. An application can send equal records within one millisecond, and the second would be lost |
| `REQUEST_TIMED_OUT` | Not built. It blocks the partition for the delivery timeout, 300 s in librdkafka |
| Delay the first error until no group has an election | Not built. A failure can begin right after the answer |
| **Refuse it** | Chosen. The application gets a failure for records that are stored, as after a timeout |

**Cost.** An invalid batch fails one retry backoff later. The first batch of a new epoch reads up to five batches. A new batch that really
equals one of them fails. Since that raises the epoch again, the comparison ends 32 epochs after the stored one. No format changes.

**First version.** It [missed an original that was still uncommitted](renumbered-batch-behind-its-original.md).

**Tests.** `ProduceTest.idempotentBatchBehindOthersIsRefusedPermanentlyOnlyAtItsRetry`, and in `ProducerScenarioTest`
`storedBatchesThatAreRenumberedForNewEpochAreRefused` (stored again before the fix) and `newEpochTakesOtherRecordsAtOnceAndEqualOnesEventually`.

**Case on real processes:** `duplicates.oversized_record_in_java` and `duplicates.oversized_record_in_librdkafka`.
