package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.context.NodeContext;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.SegmentExtent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Reads all stored segments at a low rate. The store verifies every read and reports damage, which
 * is then repaired from a peer before a client or a new replica needs those bytes.
 */
final class Scrubber {
  private static final int READ_BYTES = 256 << 10;

  private final NodeContext context;
  private final ReplicaHost host;
  private final ArrayDeque<SegmentExtent> remainingSegments = new ArrayDeque<>();

  Scrubber(NodeContext context, ReplicaHost host) {
    this.context = context;
    this.host = host;
  }

  /**
   * The first pass starts at a random time, so that restarts neither align nor starve the passes.
   */
  void start() {
    long intervalNanos = context.getTuning().scrubIntervalNanos();
    context
        .getScheduler()
        .schedule(context.getRuntime().getRandom().nextLong(intervalNanos), this::startPass);
  }

  private void startPass() {
    List<SegmentExtent> shuffled = new ArrayList<>();
    host.listReplicas()
        .forEach(replica -> shuffled.addAll(replica.getGroup().listStoredSegments()));
    // A pass over a large disk can outlast the process, so its order differs each time.

    Collections.shuffle(shuffled, context.getRuntime().getRandom());

    remainingSegments.addAll(shuffled);
    scrubNextSegment();
  }

  private void scrubNextSegment() {
    SegmentExtent segment = remainingSegments.poll();
    if (segment == null) {
      context.getScheduler().schedule(context.getTuning().scrubIntervalNanos(), this::startPass);
    } else {
      scrubSegment(segment, segment.id().baseOffset());
    }
  }

  private void scrubSegment(SegmentExtent segment, long offset) {
    context
        .getStore()
        .readBatches(
            segment,
            offset,
            READ_BYTES,
            result -> {
              boolean hasMore =
                  result.status() == ReadResult.Status.DATA
                      && result.nextOffset() < segment.endOffset();
              long pauseNanos =
                  SECONDS.toNanos(result.batches().length)
                      / context.getTuning().scrubBytesPerSecond();
              context
                  .getScheduler()
                  .schedule(
                      pauseNanos,
                      hasMore
                          ? () -> scrubSegment(segment, result.nextOffset())
                          : this::scrubNextSegment);
            });
  }
}
