package io.flotilla.kafka.api;

import io.flotilla.common.log.Route;
import java.util.List;

/**
 * The offsets in the latest Fetch responses of one connection. librdkafka can send a Fetch with a
 * new leader epoch just before it validates its position, and compares the end of the former epoch
 * with the position after that Fetch. Confined to the event loop.
 */
public final class FetchedRanges {
  /** A read from {@code fetchOffset}, whose last batch has {@code leaderEpoch}. */
  public record Range(int partitionId, long fetchOffset, long endOffset, int leaderEpoch) {}

  /** A longer range crosses the gap of a recovery, whose offsets were truncated. */
  private static final long MAX_RANGE_LENGTH = Integer.MAX_VALUE;

  private List<Range> latestRanges = List.of();

  /** librdkafka can send one more Fetch, of other partitions, before the validation. */
  private List<Range> previousRanges = List.of();

  public void recordResponse(List<Range> ranges) {
    previousRanges = latestRanges;
    latestRanges = ranges;
  }

  /**
   * Returns the highest position that follows from one at or before {@code epochEndOffset}. A read
   * from a truncated position, or one that a later leader can have truncated, extends nothing.
   */
  public long extendEpochEnd(Route route, long epochEndOffset) {
    long endOffset = epochEndOffset;
    for (List<Range> ranges : List.of(previousRanges, latestRanges)) {
      for (Range range : ranges) {
        if (range.partitionId == route.partitionId()
            && range.leaderEpoch == route.leaderEpoch()
            && range.fetchOffset <= endOffset
            && range.endOffset - range.fetchOffset <= MAX_RANGE_LENGTH) {
          endOffset = Math.max(endOffset, range.endOffset);
        }
      }
    }
    return endOffset;
  }
}
