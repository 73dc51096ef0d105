package io.flotilla.node.append;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.ReadResult;
import java.util.function.Consumer;

/** Reads a partition for a search, for as long as the leadership and the ownership last. */
final class LogScanner {
  private static final int READ_BYTES = 256 * 1024;

  private final Scheduler scheduler;
  private final SegmentReads segmentReads;
  private final ServingGroup group;
  private final OwnedPartition partition;
  private final long term;

  LogScanner(
      Scheduler scheduler,
      SegmentReads segmentReads,
      ServingGroup group,
      OwnedPartition partition) {
    this.scheduler = scheduler;
    this.segmentReads = segmentReads;
    this.group = group;
    this.partition = partition;
    term = group.getReplica().getTerm();
  }

  long getStartOffset() {
    return partition.getOriginalStartOffset();
  }

  /** Returns whether the replica has led and owned the partition without an interruption. */
  boolean isCurrent() {
    return group.getReplica().isLeading()
        && group.getReplica().getTerm() == term
        && group.getState().findPartition(partition.getOwnership()) != null;
  }

  /** See {@link SequenceSearch.BatchSource}. */
  void readBatches(long offset, Consumer<ReadResult> callback) {
    if (!isCurrent() || offset < getStartOffset()) {
      callback.accept(ReadResult.createFailure(ReadResult.Status.MISSING));
      return;
    }
    segmentReads.readBatches(
        group.getReplica(),
        partition,
        offset,
        READ_BYTES,
        // A read from memory completes at once, so the search would recurse and not yield.
        result -> scheduler.schedule(0, () -> callback.accept(result)));
  }
}
