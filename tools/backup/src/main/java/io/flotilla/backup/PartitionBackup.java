package io.flotilla.backup;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupWriter;
import io.flotilla.backup.store.LogTail;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Topic;
import java.io.IOException;
import java.util.function.Function;

/**
 * The progress of one partition in a backup. One worker changes it, and any thread reads its
 * estimate.
 */
final class PartitionBackup {
  /** A longer range has the gap of a recovery, and says nothing about the remaining work. */
  private static final long MAX_ESTIMATED_RECORD_COUNT = 1L << 36;

  private final String name;
  private final int partitionId;
  private final PartitionKey key;
  private final boolean compacted;

  /** Whether {@link #tail} has records that an earlier run has saved. */
  private boolean continuing;

  private LogTail tail;
  private volatile long readOffset;
  private volatile long endOffset;

  PartitionBackup(Topic topic, int index, Function<PartitionKey, LogTail> tails) {
    name = topic.name() + ":" + index;
    partitionId = topic.partitionIds()[index];
    key = new PartitionKey(topic.topicId(), index);
    tail = tails.apply(key);
    compacted = topic.isCompacted();
    continuing = tail.endOffset() > 0;
  }

  String getName() {
    return name;
  }

  int getPartitionId() {
    return partitionId;
  }

  PartitionKey getKey() {
    return key;
  }

  boolean isComplete() {
    return readOffset >= endOffset;
  }

  long estimateRemainingRecords() {
    long offsetCount = Math.max(0, endOffset - readOffset);
    return offsetCount > MAX_ESTIMATED_RECORD_COUNT ? 0 : offsetCount;
  }

  /** Fixes the end of the copy. A {@code recovered} partition can have lost saved records. */
  void setBounds(BackupResponse.PartitionData bounds, boolean recovered) throws BackupException {
    if (bounds.endOffset() < Math.max(tail.startOffset(), tail.endOffset()) && !recovered) {
      throw createDivergenceError(bounds.endOffset());
    }
    tail = tail.raiseStartOffset(bounds.startOffset());
    // The first read repeats the last saved batch, for the comparison.
    readOffset = Math.max(bounds.startOffset(), tail.endOffset() - 1);
    endOffset = bounds.endOffset();
  }

  BackupRequest.Position getPosition() {
    return new BackupRequest.Position(
        partitionId,
        readOffset,
        endOffset == tail.endOffset() ? tail.lastBatchBytes() : BackupRequest.MAX_BATCH_BYTES);
  }

  /**
   * Saves the new batches of a read at {@link #getPosition}. Returns whether the copy has advanced.
   */
  boolean saveBatches(
      BackupResponse.PartitionData data, BackupWriter.PackWriter writer, CopyMeter meter)
      throws IOException {
    long previousRemainder = endOffset - readOffset;
    tail = tail.raiseStartOffset(data.startOffset());
    if (compacted && isCleaned(data.batches())) {
      if (continuing) {
        continuing = false;
        tail = tail.beginGeneration();
        readOffset = data.startOffset();
        return true;
      }
      // The records that supersede the removed ones can be above the former end.
      endOffset = Math.max(endOffset, data.endOffset());
      previousRemainder = endOffset - readOffset;
    }
    long previousEndOffset = tail.endOffset();
    // Retention can have raised the start, and a recovery can have lowered the end.
    long nextOffset = Math.max(readOffset, data.startOffset());
    long limitOffset = Math.min(endOffset, data.endOffset());
    byte[] batches = data.batches();
    int savedBytes = 0;
    long recordCount = 0;
    for (int position = 0; position < batches.length; ) {
      int sizeBytes = RecordBatches.getSizeBytes(batches, position);
      long baseOffset = RecordBatches.getBaseOffset(batches, position);
      nextOffset = RecordBatches.getEndOffset(batches, position);
      var batchTail =
          new LogTail(
              tail.startOffset(),
              nextOffset,
              RecordBatches.getCrc(batches, position),
              sizeBytes,
              tail.generation());
      // A batch without records stands for a gap.
      int batchRecordCount = RecordBatches.getRecordCount(batches, position);
      if (batchRecordCount > 0 && baseOffset < limitOffset && !batchTail.equals(tail)) {
        if (baseOffset < tail.endOffset()) {
          throw createDivergenceError(baseOffset);
        }
        System.arraycopy(batches, position, batches, savedBytes, sizeBytes);
        savedBytes += sizeBytes;
        recordCount += batchRecordCount;
        tail = batchTail;
      }
      position += sizeBytes;
    }
    if (savedBytes > 0) {
      writer.writeChunk(key, previousEndOffset, tail, batches, savedBytes);
      meter.addRecords(recordCount, savedBytes);
    }
    readOffset = nextOffset;
    endOffset = limitOffset;
    return limitOffset - nextOffset < previousRemainder;
  }

  /**
   * Returns whether {@code batches} lack an offset after the tail, or differ from its last batch.
   */
  private boolean isCleaned(byte[] batches) {
    long expectedOffset = Math.max(tail.startOffset(), tail.endOffset());
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      long baseOffset = RecordBatches.getBaseOffset(batches, position);
      long batchEndOffset = RecordBatches.getEndOffset(batches, position);
      int recordCount = RecordBatches.getRecordCount(batches, position);
      if (recordCount == 0
          || (batchEndOffset == tail.endOffset()
              && RecordBatches.getCrc(batches, position) == tail.lastBatchCrc())) {
        continue;
      }
      boolean gap =
          baseOffset > expectedOffset
              && !ResumeOffsets.endsAtResumeOffset(new OffsetRange(expectedOffset, baseOffset));
      if (gap || baseOffset < tail.endOffset() || recordCount < batchEndOffset - baseOffset) {
        return true;
      }
      expectedOffset = batchEndOffset;
    }
    return false;
  }

  BackupManifest.SavedPartition createManifestEntry() {
    return new BackupManifest.SavedPartition(
        tail, Math.max(endOffset, Math.max(tail.startOffset(), tail.endOffset())));
  }

  private BackupException createDivergenceError(long offset) {
    return new BackupException(
        "partition %s differs at offset %d from the target, which has its records up to offset %d. The cluster was probably rolled back; keep this target, and back up to a new one"
            .formatted(name, offset, tail.endOffset() - 1));
  }
}
