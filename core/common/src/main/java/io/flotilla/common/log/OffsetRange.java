package io.flotilla.common.log;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The offsets of a partition from {@code startOffset} up to, but excluding, {@code endOffset}. */
public record OffsetRange(long startOffset, long endOffset) {
  private static final OffsetRange ALL = new OffsetRange(0, Long.MAX_VALUE);

  /** Returns the union of {@code ranges} as the fewest ranges, in order. */
  public static List<OffsetRange> mergeRanges(Collection<OffsetRange> ranges) {
    return ALL.subtractRanges(ALL.subtractRanges(ranges));
  }

  public boolean overlapsRange(OffsetRange other) {
    return startOffset < other.endOffset && other.startOffset < endOffset;
  }

  /** Returns the maximal parts of this range that none of {@code ranges} covers, in order. */
  public List<OffsetRange> subtractRanges(Collection<OffsetRange> ranges) {
    List<OffsetRange> gaps = new ArrayList<>();
    long offset = startOffset;
    for (OffsetRange range :
        ranges.stream()
            .filter(range -> range.startOffset < range.endOffset && overlapsRange(range))
            .sorted(Comparator.comparingLong(OffsetRange::startOffset))
            .toList()) {
      if (range.startOffset > offset) {
        gaps.add(new OffsetRange(offset, range.startOffset));
      }
      offset = Math.max(offset, range.endOffset);
    }
    if (offset < endOffset) {
      gaps.add(new OffsetRange(offset, endOffset));
    }
    return gaps;
  }
}
