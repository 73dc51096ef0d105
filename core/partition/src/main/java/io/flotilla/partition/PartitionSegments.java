package io.flotilla.partition;

import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments that a partition refers to at one time. Immutable. */
public record PartitionSegments(
    List<HistoryRange> remoteHistory,
    List<SegmentInfo> closedSegments,
    ActiveSegment.@Nullable State activeSegment,
    ActiveSegment.@Nullable State cleanerOutput) {

  /** Adds the segments that every voter must have to {@code target}. */
  public void addStoredSegments(List<SegmentExtent> target) {
    target.addAll(closedSegments);
    if (activeSegment != null) {
      target.add(activeSegment);
    }
    if (cleanerOutput != null) {
      target.add(cleanerOutput);
    }
  }

  /** Adds the segments of the remote history to {@code target}. */
  public void addIncomingSegments(List<SegmentExtent> target) {
    remoteHistory.forEach(range -> target.addAll(range.segments()));
  }
}
