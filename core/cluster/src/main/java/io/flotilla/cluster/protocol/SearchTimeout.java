package io.flotilla.cluster.protocol;

/**
 * The timeout of {@link Recovery#FIND_SEGMENTS}. A search keeps no progress, so the timeout doubles
 * until a slow disk can finish one.
 */
public final class SearchTimeout {
  private static final int MAX_DOUBLING_COUNT = 8;

  private int doublingCount;

  public long getTimeoutNanos(long callTimeoutNanos, Recovery.SegmentQueries request) {
    return (callTimeoutNanos + request.getScanTimeoutNanos()) << doublingCount;
  }

  /** Records that a running node has not answered in time. */
  public void recordTimeout() {
    doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
  }

  public void resetTimeout() {
    doublingCount = 0;
  }
}
