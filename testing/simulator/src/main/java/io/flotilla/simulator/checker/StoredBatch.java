package io.flotilla.simulator.checker;

import io.flotilla.common.log.RecordBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A record batch as a reader received it. */
public record StoredBatch(int partitionId, byte[] bytes) {
  /** Splits a fetch response into batches, all of which must be intact. */
  public static List<StoredBatch> parseBatches(int partitionId, byte[] bytes) {
    List<StoredBatch> batches = new ArrayList<>();
    for (int position = 0; position < bytes.length; ) {
      if (!RecordBatches.isIntact(bytes, position, bytes.length)) {
        throw new PromiseViolation(
            "Corrupt batch", "partitionId=%d position=%d".formatted(partitionId, position));
      }
      int endPosition = position + RecordBatches.getSizeBytes(bytes, position);
      batches.add(new StoredBatch(partitionId, Arrays.copyOfRange(bytes, position, endPosition)));
      position = endPosition;
    }
    return batches;
  }

  public long getBaseOffset() {
    return RecordBatches.getBaseOffset(bytes, 0);
  }

  public long getEndOffset() {
    return RecordBatches.getEndOffset(bytes, 0);
  }

  /** Returns whether the batch has no records, because a recovery has left a gap at its offsets. */
  public boolean isGap() {
    return RecordBatches.getRecordCount(bytes, 0) == 0;
  }

  int getLeaderEpoch() {
    return RecordBatches.getLeaderEpoch(bytes, 0);
  }

  BatchId getId() {
    return BatchId.parseBatch(partitionId, bytes);
  }
}
