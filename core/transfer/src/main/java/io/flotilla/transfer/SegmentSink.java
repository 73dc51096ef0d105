package io.flotilla.transfer;

import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import java.nio.ByteBuffer;
import java.util.List;

/** The destination of the verified bytes of a download. */
interface SegmentSink {
  /** Returns the length of the prefix that the download need not pull. It can drop to 0. */
  long getLength(SegmentId id);

  /**
   * {@code position} is at most the length. The sink can keep {@code bytes}, and does not consume
   * it.
   */
  void write(SegmentId id, long position, ByteBuffer bytes);

  /** Called when a download has written its last chunk of a segment. */
  default void finishWrites(SegmentId id) {}

  boolean isOverloaded();

  /** Runs {@code callback}, never before the call returns, when the written bytes are durable. */
  void sync(List<SegmentId> ids, Runnable callback);

  /** Returns whether {@code extent} is complete after a sync. A deletion can have intervened. */
  boolean isDurable(SegmentExtent extent);
}
