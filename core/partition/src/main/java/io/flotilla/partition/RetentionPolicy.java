package io.flotilla.partition;

import io.flotilla.common.log.Retention;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides, on the leader, what a partition's retention limits let it delete. */
public final class RetentionPolicy {
  private RetentionPolicy() {}

  /**
   * Returns the limits for a compacted {@code partition}. A restore or a recovery can bring back
   * superseded records and tombstones, so the segments before its gap count against no size limit
   * until the cleaner has removed those again.
   */
  public static Retention exemptUncleanedHistory(OwnedPartition partition, Retention retention) {
    List<Long> gapOffsets =
        retention.maxBytes() == Retention.UNLIMITED ? List.of() : partition.listResumeGapOffsets();
    if (gapOffsets.isEmpty() || partition.isCleanedBelow(gapOffsets.getLast())) {
      return retention;
    }
    long exemptBytes =
        listClosedSegments(partition).stream()
            .filter(segment -> segment.id().baseOffset() < gapOffsets.getLast())
            .mapToLong(SegmentInfo::sizeBytes)
            .sum();
    return new Retention(
        retention.maxAgeMillis(),
        Math.min(retention.maxBytes(), Long.MAX_VALUE - exemptBytes) + exemptBytes);
  }

  /** Returns null if nothing has expired. */
  public static GroupCommand.@Nullable Expiry findExpiry(
      OwnedPartition partition, Retention retention, AppendAges ages) {
    long expiredEndOffset =
        retention.maxAgeMillis() == Retention.UNLIMITED
            ? 0
            : ages.getExpiredEndOffset(retention.maxAgeMillis());
    long remainingBytes = partition.getLocalBytes() + partition.getRemoteBytes();
    long startOffset = partition.getStartOffset();
    boolean droppingSegment = false;
    for (SegmentInfo segment : listClosedSegments(partition)) {
      remainingBytes -= segment.sizeBytes();
      boolean overSize =
          retention.maxBytes() != Retention.UNLIMITED && remainingBytes >= retention.maxBytes();
      if (!overSize && segment.endOffset() > Math.max(expiredEndOffset, startOffset)) {
        break;
      }
      startOffset = Math.max(startOffset, segment.getOffsetRange().endOffset());
      droppingSegment = true;
    }
    // An open segment is closed once it holds expired records, so that a slow partition expires
    // too.
    ActiveSegment active = partition.getActiveSegment();
    boolean closeSegment =
        active != null
            && (partition.hasActiveRecordsBelow(expiredEndOffset)
                || (retention.maxBytes() != Retention.UNLIMITED
                    && active.getSizeBytes() >= retention.maxBytes()));
    return closeSegment || droppingSegment
        ? new GroupCommand.Expiry(partition.getOwnership(), startOffset, closeSegment)
        : null;
  }

  private static List<SegmentInfo> listClosedSegments(OwnedPartition partition) {
    List<SegmentInfo> segments = new ArrayList<>();
    partition.getRemoteHistory().forEach(range -> segments.addAll(range.segments()));
    segments.addAll(partition.getClosedSegments());
    return segments;
  }
}
