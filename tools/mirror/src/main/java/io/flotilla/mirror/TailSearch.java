package io.flotilla.mirror;

import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.log.RecordBatches;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the last record of a partition of the target, which can end in a gap. */
final class TailSearch {
  private static final int READ_BYTES = 64 << 10;
  private static final int WINDOW_GROWTH_FACTOR = 16;

  private final int partitionId;
  private final long endOffset;
  private long startOffset;
  private long windowStartOffset;
  private long nextOffset;
  private RecordStream.@Nullable Summary tail;
  private boolean complete;

  TailSearch(int partitionId, long endOffset) {
    this.partitionId = partitionId;
    this.endOffset = endOffset;
    windowStartOffset = endOffset - 1;
    nextOffset = windowStartOffset;
    complete = endOffset == 0;
  }

  boolean isComplete() {
    return complete;
  }

  /** Needs the completion. */
  TargetLogs.LogEnd getLogEnd() {
    return new TargetLogs.LogEnd(startOffset, endOffset, tail);
  }

  BackupRequest.Position getPosition() {
    return new BackupRequest.Position(partitionId, nextOffset, READ_BYTES);
  }

  /** Takes the result of a read at {@link #getPosition}, and returns whether it was of use. */
  boolean handleData(BackupResponse.PartitionData data) {
    byte[] batches = data.batches();
    if (batches.length == 0 && nextOffset >= data.startOffset()) {
      return false;
    }
    startOffset = data.startOffset();
    nextOffset = Math.max(nextOffset, startOffset);
    byte[] lastBatch = null;
    for (int position = 0; position < batches.length; ) {
      int endPosition = position + RecordBatches.getSizeBytes(batches, position);
      // Another mirror can have added batches.
      if (RecordBatches.getRecordCount(batches, position) > 0
          && RecordBatches.getBaseOffset(batches, position) < endOffset) {
        lastBatch = Arrays.copyOfRange(batches, position, endPosition);
      }
      nextOffset = RecordBatches.getEndOffset(batches, position);
      position = endPosition;
    }
    if (lastBatch != null) {
      RecordStream.summarizeRecords(List.of(lastBatch), record -> tail = record);
    }
    if (nextOffset >= endOffset) {
      complete = tail != null || windowStartOffset <= data.startOffset();
      long distance =
          Math.min(endOffset - windowStartOffset, Long.MAX_VALUE / WINDOW_GROWTH_FACTOR);
      windowStartOffset = Math.max(data.startOffset(), endOffset - distance * WINDOW_GROWTH_FACTOR);
      nextOffset = windowStartOffset;
    }
    return true;
  }
}
