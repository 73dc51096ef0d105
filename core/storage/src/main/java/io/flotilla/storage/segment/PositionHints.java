package io.flotilla.storage.segment;

/**
 * The batch boundaries at which the latest reads of a segment ended. A tail reader continues at one
 * of them, so it needs neither the index nor the start of the block.
 */
final class PositionHints {
  static final long UNKNOWN = -1;

  private static final int CAPACITY = 8;
  private static final long[] EMPTY = {};

  /** Pairs of offset and position, allocated by the first read. */
  private long[] pairs = EMPTY;

  private int nextIndex;

  /**
   * Returns the position of the first batch that ends above {@code offset}, or {@link #UNKNOWN}.
   */
  long findPosition(long offset) {
    for (int i = 0; i < pairs.length; i += 2) {
      // No read ends at position 0, so 0 marks an unused pair.
      if (pairs[i] == offset && pairs[i + 1] != 0) {
        return pairs[i + 1];
      }
    }
    return UNKNOWN;
  }

  void clear() {
    pairs = EMPTY;
    nextIndex = 0;
  }

  void addBoundary(long offset, long position) {
    if (findPosition(offset) != UNKNOWN) {
      return;
    }
    if (pairs.length == 0) {
      pairs = new long[2 * CAPACITY];
    }
    pairs[nextIndex] = offset;
    pairs[nextIndex + 1] = position;
    nextIndex = (nextIndex + 2) % pairs.length;
  }
}
