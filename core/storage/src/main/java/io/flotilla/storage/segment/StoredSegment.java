package io.flotilla.storage.segment;

/**
 * The local copy of a segment. The mutable fields belong to the node thread, and {@code
 * durableLength <= syncedLength <= writtenLength <= submittedLength <= getLength()}.
 */
final class StoredSegment {
  static final int NOT_DIRTY = -1;

  final SegmentId id;

  /** Differs between a deleted copy and its successor, so that their file operations commute. */
  final long fileId;

  /** Holds at least the bytes from {@link #writtenLength}. */
  final TailBuffer tail;

  final PositionHints hints = new PositionHints();

  /** Handed to the write thread. */
  long submittedLength;

  /** Readable from the file. */
  long writtenLength;

  /** Covered by an fsync of the file. */
  long syncedLength;

  /** Recorded in the inventory. */
  long durableLength;

  /** The index in the list of segments with unsubmitted bytes. */
  int dirtyIndex = NOT_DIRTY;

  /** When the unsubmitted bytes are written at the latest. */
  long writeDeadlineNanos;

  /** The store's verification sequence at the creation of this copy, or its last verification. */
  long verifiedSequence;

  /** The bytes that were written or verified at or after {@link #verifiedSequence}. */
  long verifiedLength = Long.MAX_VALUE;

  boolean deleted;

  StoredSegment(SegmentId id, long fileId, long durableLength, int pageBytes) {
    this.id = id;
    this.fileId = fileId;
    this.tail = new TailBuffer(durableLength, pageBytes);
    this.submittedLength = durableLength;
    this.writtenLength = durableLength;
    this.syncedLength = durableLength;
    this.durableLength = durableLength;
  }

  long getLength() {
    return tail.getEndPosition();
  }

  long getUnsubmittedBytes() {
    return getLength() - submittedLength;
  }
}
