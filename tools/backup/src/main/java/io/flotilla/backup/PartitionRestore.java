package io.flotilla.backup;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.Chunk;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Topic;
import java.util.Arrays;

/** The progress of one partition in a restore. One worker changes it. */
final class PartitionRestore {
  private final String name;
  private final int partitionId;
  private final PartitionKey savedKey;
  private final BackupManifest.SavedPartition saved;
  private final long resumeOffset;

  /** The end offset once the imports that were created so far are committed. */
  private volatile long endOffset;

  /** {@code latestEndOffset} is that of a later backup, or 0. */
  PartitionRestore(
      BackupManifest.SavedTopic savedTopic,
      Topic topic,
      int index,
      long latestEndOffset,
      long backupAgeMillis) {
    name = topic.name() + ":" + index;
    partitionId = topic.partitionIds()[index];
    savedKey = new PartitionKey(savedTopic.topicId(), index);
    saved = savedTopic.partitions().get(index);
    resumeOffset =
        ResumeOffsets.getRestoreOffset(
            Math.max(saved.endOffset(), latestEndOffset), backupAgeMillis);
  }

  long getEndOffset() {
    return endOffset;
  }

  String getName() {
    return name;
  }

  int getPartitionId() {
    return partitionId;
  }

  PartitionKey getSavedKey() {
    return savedKey;
  }

  /** Takes the end offset that the leader has reported after {@code batchImport}. */
  void confirmImport(BatchImport batchImport, long committedEndOffset) throws BackupException {
    if (committedEndOffset < batchImport.endOffset()
        || (committedEndOffset > saved.endOffset() && !isResumeOffset(committedEndOffset))) {
      throw new BackupException(
          "partition %s ends at offset %d, but the restore expects %d to %d; delete the topic, and restore it again"
              .formatted(name, committedEndOffset, batchImport.endOffset(), saved.endOffset()));
    }
    endOffset = Math.max(endOffset, committedEndOffset);
  }

  boolean isExpired(Chunk chunk) {
    return !saved.tail().includesChunk(chunk);
  }

  boolean hasImported(Chunk chunk) {
    return chunk.tail().endOffset() <= endOffset;
  }

  /** Omits the batches of {@code chunk} that retention had deleted at the time of the backup. */
  BatchImport createImport(Chunk chunk, byte[] batches) {
    int position = 0;
    while (RecordBatches.getEndOffset(batches, position) <= saved.tail().startOffset()) {
      position += RecordBatches.getSizeBytes(batches, position);
    }
    return advanceEndOffset(
        chunk.tail().endOffset(),
        position == 0 ? batches : Arrays.copyOfRange(batches, position, batches.length));
  }

  /**
   * Skips the offsets that the source can have assigned after the backup, unless an interrupted run
   * has done so. It also sets the start offset of an empty log.
   */
  BatchImport createLastImport() {
    return advanceEndOffset(isResumeOffset(endOffset) ? endOffset : resumeOffset, new byte[0]);
  }

  private boolean isResumeOffset(long offset) {
    return ResumeOffsets.endsAtResumeOffset(new OffsetRange(saved.endOffset(), offset));
  }

  private BatchImport advanceEndOffset(long newEndOffset, byte[] batches) {
    var batchImport =
        new BatchImport(partitionId, endOffset, saved.tail().startOffset(), newEndOffset, batches);
    endOffset = newEndOffset;
    return batchImport;
  }
}
