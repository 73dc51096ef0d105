package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import java.util.HashMap;
import java.util.Map;

/**
 * All acknowledgments and reads of a run agree on the record at each offset. That includes those
 * from before a recovery, and those of lost members that still run.
 */
final class OffsetsAreNotReused implements Checker {
  private record Location(int partitionId, long offset) {}

  private record RecordId(BatchId batchId, long recordIndex) {}

  private final Map<Location, RecordId> recordsByLocation = new HashMap<>();

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (error == LogError.NONE) {
      recordOffsets(
          attempt.batch().getId(), baseOffset, baseOffset + attempt.batch().recordCount());
    }
  }

  @Override
  public void handleRead(ReadResult read) {
    for (StoredBatch batch : read.batches()) {
      if (!batch.isGap()) {
        recordOffsets(batch.getId(), batch.getBaseOffset(), batch.getEndOffset());
      }
    }
  }

  private void recordOffsets(BatchId batchId, long baseOffset, long endOffset) {
    for (long offset = baseOffset; offset < endOffset; offset++) {
      var id = new RecordId(batchId, offset - baseOffset);
      RecordId earlierId = recordsByLocation.put(new Location(batchId.partitionId(), offset), id);
      if (earlierId != null && !earlierId.equals(id)) {
        throw new PromiseViolation(
            "Offset is reused", "offset=%d first=%s second=%s".formatted(offset, earlierId, id));
      }
    }
  }
}
