package io.flotilla.common.log;

/**
 * What the cleaner has done to a partition, as a copy of the partition needs to know it.
 *
 * @param cleanEndOffset no record below it has an earlier one with the same key
 * @param examinedEndOffset the cleaner has changed no batch from this offset on, and the successor
 *     of every superseded record that it has removed is below it
 * @param removedTombstoneEndOffset every tombstone that it has removed without a successor is below
 *     this offset
 */
public record CleanedOffsets(
    long cleanEndOffset, long examinedEndOffset, long removedTombstoneEndOffset) {
  public static final int MIN_FORMAT_VERSION = 5;
  public static final CleanedOffsets NONE = new CleanedOffsets(0, 0, 0);

  /**
   * Returns whether a copy that has reached {@code offset} can have a value whose tombstone it will
   * never read. {@code initial} is the state from before its first read. A tombstone is removed
   * only below the clean end, so it is harmless while that has not moved.
   */
  public boolean mayHaveRemovedUnreadTombstone(CleanedOffsets initial, long offset) {
    return removedTombstoneEndOffset > Math.max(offset, initial.cleanEndOffset)
        && (removedTombstoneEndOffset != initial.removedTombstoneEndOffset
            || cleanEndOffset != initial.cleanEndOffset);
  }
}
