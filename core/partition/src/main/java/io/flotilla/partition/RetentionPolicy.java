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

  /** Returns null if nothing has expired. */
  public static GroupCommand.@Nullable Expiry findExpiry(
      OwnedPartition partition, Retention retention, AppendAges ages) {
    long expiredEndOffset =
        retention.maxAgeMillis() == Retention.UNLIMITED
            ? 0
            : ages.getExpiredEndOffset(retention.maxAgeMillis());
    List<SegmentInfo> segments = new ArrayList<>();
    partition.getRemoteHistory().forEach(range -> segments.addAll(range.segments()));
    segments.addAll(partition.getClosedSegments());
    long remainingBytes = partition.getLocalBytes() + partition.getRemoteBytes();
    long startOffset = partition.getStartOffset();
    boolean droppingSegment = false;
    for (SegmentInfo segment : segments) {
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
}
