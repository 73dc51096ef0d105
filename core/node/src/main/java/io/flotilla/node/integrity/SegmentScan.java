package io.flotilla.node.integrity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.List;
import java.util.function.Consumer;

/** Reads a stored segment from start to end. The store verifies each read and reports damage. */
final class SegmentScan {
  private static final int READ_BYTES = 256 << 10;

  /** A longer read was a stall of the disk or the process, which a pause must not repeat. */
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  /** Pauses for as long as each read took. */
  static final Pacing HALF_DUTY_CYCLE = (_, readNanos) -> Math.min(readNanos, MAX_PAUSE_NANOS);

  /** Sets the rate of a scan. */
  interface Pacing {
    long getPauseNanos(int readBytes, long readNanos);
  }

  private final Scheduler scheduler;
  private final SegmentStore store;
  private final SegmentExtent segment;
  private final Pacing pacing;
  private final Consumer<Boolean> callback;

  private SegmentScan(
      Scheduler scheduler,
      SegmentStore store,
      SegmentExtent segment,
      Pacing pacing,
      Consumer<Boolean> callback) {
    this.scheduler = scheduler;
    this.store = store;
    this.segment = segment;
    this.pacing = pacing;
    this.callback = callback;
  }

  /**
   * {@code callback} gets, after this method has returned, whether all of the segment is intact.
   */
  static void scanSegment(
      Scheduler scheduler,
      SegmentStore store,
      SegmentExtent segment,
      Pacing pacing,
      Consumer<Boolean> callback) {
    var scan = new SegmentScan(scheduler, store, segment, pacing, callback);
    // Buffered bytes would hide the damage to their file, on an idle node permanently.
    store.evictFromMemory(List.of(segment.id()), scan::readFromStart);
  }

  private void readFromStart() {
    if (segment instanceof SegmentInfo closed) {
      store.evictIndex(closed);
    }
    readFrom(segment.id().baseOffset());
  }

  private void readFrom(long offset) {
    long startNanos = scheduler.getNanoTime();
    store.readBatches(
        segment,
        offset,
        READ_BYTES,
        result -> {
          if (result.status() == ReadResult.Status.OVERLOADED) {
            scheduler.schedule(MAX_PAUSE_NANOS, () -> readFrom(offset));
            return;
          }
          boolean intact = result.status() == ReadResult.Status.DATA;
          scheduler.schedule(
              pacing.getPauseNanos(result.batches().length, scheduler.getNanoTime() - startNanos),
              intact && result.nextOffset() < segment.endOffset()
                  ? () -> readFrom(result.nextOffset())
                  : () -> callback.accept(intact));
        });
  }
}
