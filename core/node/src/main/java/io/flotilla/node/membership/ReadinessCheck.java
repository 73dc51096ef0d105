package io.flotilla.node.membership;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.StateCapture;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/** Determines, in short tasks, what a replica lacks of the segments of its applied state. */
final class ReadinessCheck {
  private final Scheduler scheduler;
  private final SegmentStore store;
  private final Replica replica;
  private final ToLongFunction<SegmentExtent> verifier;
  private final List<SegmentId> unsyncedIds = new ArrayList<>();
  private long missingBytes;

  /**
   * @param copyBytes what a running catch-up has yet to copy
   * @param verifier starts the scan that a segment needs, and returns its missing bytes
   */
  ReadinessCheck(
      Scheduler scheduler,
      SegmentStore store,
      Replica replica,
      long copyBytes,
      ToLongFunction<SegmentExtent> verifier) {
    this.verifier = verifier;
    this.scheduler = scheduler;
    this.store = store;
    this.replica = replica;
    missingBytes = copyBytes;
  }

  /** Passes the missing bytes to {@code callback}: 0 only when the state is also durable. */
  void start(LongConsumer callback) {
    StateCapture state = replica.getGroup().beginCapture(/* withSnapshot= */ false);
    state.completeInSlices(
        scheduler,
        () -> {
          var work = new SlicedWork(scheduler);
          work.addLoop(state.listStoredSegments(), this::checkSegment);
          work.addStep(() -> finishCheck(callback));
          work.runInSlices();
        });
  }

  private void checkSegment(SegmentExtent segment) {
    missingBytes += verifier.applyAsLong(segment);
    // The bytes of an open segment are synced or can be replayed from the WAL.
    if (segment instanceof SegmentInfo
        && store.getDurableLength(segment.id()) < segment.sizeBytes()) {
      unsyncedIds.add(segment.id());
    }
  }

  private void finishCheck(LongConsumer callback) {
    if (missingBytes > 0 || replica.getAppliedIndex() == 0) {
      callback.accept(missingBytes);
    } else {
      store.syncUrgently(unsyncedIds, () -> replica.awaitDurableLog(() -> callback.accept(0)));
    }
  }
}
