package io.flotilla.kafka.produce;

import io.flotilla.common.log.RecordBatches;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Defers the permanent refusal of an idempotent batch to its second attempt on a connection.
 *
 * <p>After a permanent error, the Java producer raises its epoch and renumbers the partition's
 * unacknowledged batches, which can be stored already. It repeats a batch only when all earlier
 * ones are acknowledged, so the error is safe then.
 */
final class RefusalTracker {
  /** Further refusals are permanent at once. */
  private static final int MAX_PARTITION_COUNT = 1024;

  /** Names a batch of one partition. */
  record BatchId(long producerId, short producerEpoch, int baseSequence) {
    /** Returns null unless the possibly malformed {@code batch} follows others of its producer. */
    static @Nullable BatchId findSuccessorId(byte[] batch) {
      return batch.length >= RecordBatches.HEADER_BYTES
              && RecordBatches.getProducerId(batch, 0) > RecordBatches.NO_PRODUCER_ID
              && RecordBatches.getBaseSequence(batch, 0) > 0
          ? new BatchId(
              RecordBatches.getProducerId(batch, 0),
              RecordBatches.getProducerEpoch(batch, 0),
              RecordBatches.getBaseSequence(batch, 0))
          : null;
    }
  }

  /** The latest deferred batch of each partition, by partition ID. */
  private final Map<Integer, BatchId> deferredBatches = new HashMap<>();

  /** Records the refusal of a batch, and returns whether this attempt gets a retriable error. */
  boolean tryDeferRefusal(int partitionId, BatchId batchId) {
    if (batchId.equals(deferredBatches.remove(partitionId))
        || deferredBatches.size() == MAX_PARTITION_COUNT) {
      return false;
    }
    deferredBatches.put(partitionId, batchId);
    return true;
  }
}
