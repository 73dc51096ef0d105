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
}
