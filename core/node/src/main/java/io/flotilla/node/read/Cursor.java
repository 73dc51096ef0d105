package io.flotilla.node.read;

/** A reader's position in one partition. */
final class Cursor {
  final PollingReader reader;
  final int partitionId;
  long offset;
  int maxBytes;
  int expectedLeaderEpoch;

  /** See {@link PollingReader#rejectPredecessorPositions}. */
  boolean rejectsPredecessorPositions;

  /** Whether a poll has reported the partition. */
  boolean reported;

  /** Whether the cursor is in its reader's queue of cursors that may have something to report. */
  boolean queued;

  boolean removed;

  /** Whether the partition has had no usable route since {@code holdStartNanos}. */
  boolean held;

  long holdStartNanos;

  Cursor(PollingReader reader, int partitionId) {
    this.reader = reader;
    this.partitionId = partitionId;
  }
}
