package io.flotilla.common.log;

/**
 * How much of each partition of a topic is kept. Whole segments are deleted, oldest first.
 *
 * @param maxAgeMillis segments whose records were all appended longer ago are deleted, or UNLIMITED
 * @param maxBytes a segment is deleted if at least this many bytes follow it, or UNLIMITED
 */
public record Retention(long maxAgeMillis, long maxBytes) {
  public static final long UNLIMITED = -1;
  public static final Retention FOREVER = new Retention(UNLIMITED, UNLIMITED);

  /** Returns, for both the age and the size, the limit that deletes less. */
  public Retention selectLongerLimits(Retention other) {
    return new Retention(
        selectHigherLimit(maxAgeMillis, other.maxAgeMillis),
        selectHigherLimit(maxBytes, other.maxBytes));
  }

  private static long selectHigherLimit(long first, long second) {
    return first == UNLIMITED || second == UNLIMITED ? UNLIMITED : Math.max(first, second);
  }
}
