package io.flotilla.transfer;

/** A running download. Used on the node thread. */
public interface Download {
  /** Stops the download; its callback does not run. Segment bytes that were stored remain. */
  void cancel();

  /**
   * Returns the bytes that are not received yet. They reach 0 when all are stored, which is before
   * they are durable.
   */
  long getRemainingBytes();

  /** Like {@link #getRemainingBytes}, but also counts the received parts of incomplete blocks. */
  default long getUnstoredBytes() {
    return getRemainingBytes();
  }

  /**
   * Returns whether each incomplete segment is absent from a source, and no other source has
   * delivered it. The download continues to retry.
   */
  default boolean hasOnlyUnavailableSegments() {
    return false;
  }
}
