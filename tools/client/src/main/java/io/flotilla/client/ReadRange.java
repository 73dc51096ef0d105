package io.flotilla.client;

/** The offsets from {@code startOffset} up to, but not including, {@code endOffset}. */
public record ReadRange(Partition partition, long startOffset, long endOffset) {
  /** The {@code endOffset} of a range that follows the partition indefinitely. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public ReadRange {
    if (startOffset < 0 || endOffset < startOffset) {
      throw new IllegalArgumentException(
          "Invalid range: partition=%s startOffset=%d endOffset=%d"
              .formatted(partition, startOffset, endOffset));
    }
  }
}
