package io.flotilla.node.cleaner;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.CleaningProgress;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one pass of the cleaner does.
 *
 * @param inputs the closed segments that begin below the end of {@code dirtyOffsets}
 * @param dirtyOffsets the records that supersede earlier ones. The range can be empty
 * @param expiredTombstoneOffset the tombstones below it are removed
 * @param lowSpace the pass replaces only a {@link LowSpaceSelection} of the inputs, and does not
 *     finish
 */
record CleaningPlan(
    List<SegmentInfo> inputs,
    OffsetRange dirtyOffsets,
    long expiredTombstoneOffset,
    boolean lowSpace) {
  /** Returns whether a pass that has left {@code cleanEndOffset} has ended at a full key map. */
  boolean isPartlyCleaned(long cleanEndOffset) {
    return dirtyOffsets.startOffset() < cleanEndOffset && cleanEndOffset < dirtyOffsets.endOffset();
  }

  /** Returns null unless a pass is due. */
  static @Nullable CleaningPlan findPlan(
      Topic topic, ServingGroup group, OwnedPartition partition, boolean lowSpace) {
    CleaningProgress progress = partition.getCleaningProgress();
    long cleanEndOffset = Math.max(partition.getStartOffset(), progress.cleanEndOffset());
    long minLagMillis = topic.getMinCompactionLagMillis();
    long maxEndOffset =
        minLagMillis == 0 ? Long.MAX_VALUE : group.getExpiredEndOffset(partition, minLagMillis);
    long dirtyEndOffset = cleanEndOffset;
    long dirtyBytes = 0;
    long totalBytes = 0;
    for (SegmentInfo segment : partition.getClosedSegments()) {
      if (segment.endOffset() <= Math.max(cleanEndOffset, maxEndOffset)) {
        totalBytes += segment.sizeBytes();
        dirtyBytes += segment.endOffset() > cleanEndOffset ? segment.sizeBytes() : 0;
        dirtyEndOffset = Math.max(dirtyEndOffset, segment.endOffset());
      }
    }
    boolean dirty =
        dirtyBytes > 0
            && (lowSpace
                || dirtyBytes
                    >= Double.parseDouble(topic.getSetting(TopicSetting.MIN_CLEANABLE_DIRTY_RATIO))
                        * totalBytes
                || group.getExpiredEndOffset(
                        partition, topic.getLongSetting(TopicSetting.MAX_COMPACTION_LAG_MS))
                    > cleanEndOffset);
    long expiredTombstoneOffset =
        progress.getExpiredTombstoneOffset(topic.getLongSetting(TopicSetting.DELETE_RETENTION_MS));
    if (!dirty && expiredTombstoneOffset <= partition.getStartOffset()) {
      return null;
    }
    var dirtyOffsets = new OffsetRange(cleanEndOffset, dirtyEndOffset);
    List<SegmentInfo> inputs =
        partition.getClosedSegments().stream()
            .filter(segment -> segment.id().baseOffset() < dirtyOffsets.endOffset())
            .toList();
    return inputs.isEmpty()
        ? null
        : new CleaningPlan(inputs, dirtyOffsets, expiredTombstoneOffset, lowSpace);
  }
}
