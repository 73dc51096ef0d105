package io.flotilla.storage.segment;

import java.util.ArrayList;
import java.util.List;

/** The segments that one caller waits for, each with its length at the time of the request. */
final class SyncRequest {
  private static final int MAX_FILES_PER_STEP = 8;

  private record Target(StoredSegment segment, long length) {}

  private final List<Target> targets = new ArrayList<>();
  private final Runnable callback;
  private final long durationNanos;
  private int nextIndex;

  SyncRequest(long durationNanos, Runnable callback) {
    this.durationNanos = durationNanos;
    this.callback = callback;
  }

  /** Must precede the submission. */
  void addSegment(StoredSegment segment) {
    if (segment.durableLength < segment.getLength()) {
      targets.add(new Target(segment, segment.getLength()));
    }
  }

  /** Returns the part of the request's duration that {@code fileCount} files take. */
  long getDurationNanos(int fileCount) {
    return durationNanos / Math.max(MAX_FILES_PER_STEP, targets.size()) * fileCount;
  }

  boolean hasTargets() {
    return nextIndex < targets.size();
  }

  /** Removes and returns the next few files that need a write, up to about {@code maxBytes}. */
  List<StoredSegment> pollSegments(long maxBytes) {
    List<StoredSegment> segments = new ArrayList<>();
    long stepBytes = 0;
    while (hasTargets() && segments.size() < MAX_FILES_PER_STEP && stepBytes < maxBytes) {
      Target target = targets.get(nextIndex++);
      if (!target.segment.deleted && target.segment.submittedLength < target.length) {
        segments.add(target.segment);
        stepBytes += target.segment.getUnsubmittedBytes();
      }
    }
    return segments;
  }

  List<StoredSegment> listUnsyncedSegments() {
    return targets.stream()
        .filter(target -> target.segment.syncedLength < target.length)
        .map(Target::segment)
        .toList();
  }

  void complete() {
    callback.run();
  }
}
