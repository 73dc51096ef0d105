package io.flotilla.backup;

import static java.util.Objects.requireNonNullElseGet;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupWriter;
import io.flotilla.backup.store.LogTail;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.CleanedOffsets;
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

  /** Each further generation of one run has outlasted another {@code delete.retention.ms}. */
  private static final int MAX_RESTART_COUNT = 4;

  private final String name;
  private final int partitionId;
  private final PartitionKey key;
  private final boolean compacted;

  /** Whether {@link #tail} has records that an earlier run has saved. */
  private boolean continuing;

  /** Whether the next read begins with the last batch that an earlier run has saved. */
  private boolean comparisonPending;

  /** The state from before the first read of this generation, if that was in this run. */
  private CleanedOffsets initialOffsets = CleanedOffsets.NONE;

  private int restartCount;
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
    comparisonPending = continuing;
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
    if (tail.endOffset() <= tail.startOffset() && bounds.cleanedOffsets() != null) {
      initialOffsets = bounds.cleanedOffsets();
    }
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
    tail = tail.raiseStartOffset(data.startOffset());
    CleanedOffsets cleaned = requireNonNullElseGet(data.cleanedOffsets(), () -> inferOffsets(data));
    long examinedEndOffset = cleaned.examinedEndOffset();
    long savedEndOffset = Math.max(tail.startOffset(), tail.endOffset());
    if (cleaned.mayHaveRemovedUnreadTombstone(initialOffsets, Math.max(readOffset, savedEndOffset))
        || (tail.endOffset() <= examinedEndOffset && lacksComparedBatch(data.batches()))) {
      restartCopy(cleaned, data.startOffset());
      return true;
    }
    // The records that supersede the removed ones can be above the former end.
    endOffset = Math.max(endOffset, examinedEndOffset);
    long previousRemainder = endOffset - readOffset;
    long previousEndOffset = tail.endOffset();
    // Retention can have raised the start, and a recovery can have lowered the end.
    long nextOffset = Math.max(readOffset, data.startOffset());
    long limitOffset = Math.max(Math.min(endOffset, data.endOffset()), examinedEndOffset);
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
    comparisonPending &= batches.length == 0;
    readOffset = nextOffset;
    endOffset = limitOffset;
    return limitOffset - nextOffset < previousRemainder;
  }

  private void restartCopy(CleanedOffsets cleaned, long startOffset) throws BackupException {
    if (++restartCount > MAX_RESTART_COUNT) {
      throw new BackupException(
          "the cleaner has removed tombstones of partition %s during each of %d attempts to copy it; raise the topic's delete.retention.ms above the duration of one copy"
              .formatted(name, restartCount));
    }
    initialOffsets = cleaned;
    continuing = false;
    comparisonPending = false;
    tail = tail.endOffset() == 0 ? tail : tail.beginGeneration();
    readOffset = startOffset;
    endOffset = Math.max(endOffset, cleaned.examinedEndOffset());
  }

  /** Without that batch, nothing shows that the cluster has not assigned its offsets again. */
  private boolean lacksComparedBatch(byte[] batches) {
    return comparisonPending
        && tail.endOffset() > tail.startOffset()
        && batches.length > 0
        && !isLastSavedBatch(batches, 0);
  }

  private boolean isLastSavedBatch(byte[] batches, int position) {
    return RecordBatches.getEndOffset(batches, position) == tail.endOffset()
        && RecordBatches.getCrc(batches, position) == tail.lastBatchCrc();
  }

  /**
   * Below format version 5 the cluster does not report its cleaner's work, so a gap in a compacted
   * topic counts as a removed tombstone.
   */
  private CleanedOffsets inferOffsets(BackupResponse.PartitionData data) {
    return compacted && hasGapOrChange(data.batches())
        ? new CleanedOffsets(0, data.endOffset(), continuing ? Long.MAX_VALUE : 0)
        : CleanedOffsets.NONE;
  }

  /**
   * Returns whether {@code batches} lack an offset after the tail, or differ from its last batch.
   */
  private boolean hasGapOrChange(byte[] batches) {
    long expectedOffset = Math.max(tail.startOffset(), tail.endOffset());
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      long baseOffset = RecordBatches.getBaseOffset(batches, position);
      long batchEndOffset = RecordBatches.getEndOffset(batches, position);
      int recordCount = RecordBatches.getRecordCount(batches, position);
      if (recordCount == 0 || isLastSavedBatch(batches, position)) {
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
