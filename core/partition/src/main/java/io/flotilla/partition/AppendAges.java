package io.flotilla.partition;

import io.flotilla.storage.segment.SegmentInfo;
import java.util.ArrayList;
import java.util.List;

/**
 * Lower bounds of the time since a partition's records were appended. They advance in steps, which
 * are independent of the appends.
 *
 * @param marks in offset order, so in descending age
 * @param counting whether the interval of the next step begins after the marks' ages were valid
 */
public record AppendAges(List<Mark> marks, boolean counting) {
  public static final AppendAges EMPTY = new AppendAges(List.of(), false);

  /** Every record below {@code endOffset} is at least {@code ageMillis} old. */
  public record Mark(long endOffset, long ageMillis) {}

  /** Returns the offset below which all records are older than {@code maxAgeMillis}. */
  public long getExpiredEndOffset(long maxAgeMillis) {
    return marks.stream()
        .takeWhile(mark -> mark.ageMillis > maxAgeMillis)
        .mapToLong(Mark::endOffset)
        .reduce(0, Math::max);
  }

  /**
   * Adds {@code elapsedMillis}, the time since the previous step, to all ages, and starts the age
   * of the records that {@code partition} has received since.
   */
  public AppendAges advanceAges(long elapsedMillis, OwnedPartition partition) {
    return advanceAges(elapsedMillis, partition, /* overlapMillis= */ 0);
  }

  /** The interval of the next step has begun {@code overlapMillis} before this call. */
  public AppendAges advanceAges(long elapsedMillis, OwnedPartition partition, long overlapMillis) {
    List<Mark> advanced = new ArrayList<>();
    for (Mark mark : marks) {
      if (mark.endOffset > partition.getStartOffset()) {
        advanced.add(new Mark(mark.endOffset, mark.ageMillis + (counting ? elapsedMillis : 0)));
      }
    }
    long markedOffset =
        advanced.isEmpty() ? partition.getStartOffset() : advanced.getLast().endOffset;
    if (partition.getEndOffset() > markedOffset) {
      // The active segment needs only its first mark, for closing, and its last, for deletion.
      if (advanced.size() >= 2
          && partition.hasActiveRecordsBelow(advanced.get(advanced.size() - 2).endOffset)) {
        advanced.removeLast();
      }
      advanced.add(new Mark(partition.getEndOffset(), -overlapMillis));
    }
    return new AppendAges(List.copyOf(advanced), true);
  }

  /**
   * Keeps only the first and the last mark within each output of the cleaner among {@code
   * segments}. Compaction does not raise the start offset, so nothing else would drop a mark.
   */
  public AppendAges mergeMarks(List<SegmentInfo> segments) {
    List<Mark> merged = new ArrayList<>();
    int segmentIndex = 0;
    for (Mark mark : marks) {
      while (segmentIndex < segments.size()
          && segments.get(segmentIndex).replacedEndOffset() < mark.endOffset) {
        segmentIndex++;
      }
      if (segmentIndex < segments.size()
          && merged.size() >= 2
          && merged.get(merged.size() - 2).endOffset
              > segments.get(segmentIndex).id().baseOffset()) {
        merged.removeLast();
      }
      merged.add(mark);
    }
    return merged.size() == marks.size() ? this : new AppendAges(List.copyOf(merged), counting);
  }

  /** For a move: the destination's next step also covers time that the source has counted. */
  AppendAges skipNextStep() {
    return new AppendAges(marks, false);
  }
}
