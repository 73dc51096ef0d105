package io.flotilla.partition;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.SegmentExtent;
import java.util.List;

/**
 * The state of a group at one entry, which is read from the live state over several tasks. Once it
 * is complete, its contents are available on any thread. The defaults are those of the catalog.
 */
public interface StateCapture {
  /** Completes the capture in short tasks, and then runs {@code callback}, possibly at once. */
  default void completeInSlices(Scheduler scheduler, Runnable callback) {
    callback.run();
  }

  /** Completes the capture at once. */
  default void completeCapture() {}

  /** Requires a capture that was begun with a snapshot. */
  byte[] encodeSnapshot();

  /** Returns the segments that every voter must have. */
  default List<SegmentExtent> listStoredSegments() {
    return List.of();
  }

  /** Returns the segments of remote history. */
  default List<SegmentExtent> listIncomingSegments() {
    return List.of();
  }
}
