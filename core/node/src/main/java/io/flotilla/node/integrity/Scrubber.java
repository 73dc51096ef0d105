package io.flotilla.node.integrity;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.context.NodeContext;
import io.flotilla.storage.segment.SegmentExtent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads all stored segments at a low rate. The store verifies every read and reports damage, which
 * is then repaired from a peer before a client or a new replica needs those bytes.
 */
public final class Scrubber {

  private final NodeContext context;

  /** The segments that the local replicas refer to. */
  private final Supplier<Stream<SegmentExtent>> referencedSegments;

  private final ArrayDeque<SegmentExtent> remainingSegments = new ArrayDeque<>();

  public Scrubber(NodeContext context, Supplier<Stream<SegmentExtent>> referencedSegments) {
    this.context = context;
    this.referencedSegments = referencedSegments;
  }

  /**
   * The first pass starts at a random time, so that restarts neither align nor starve the passes.
   */
  public void start() {
    RequestedScrub.serveRequests(context, this::listSegments);
    long intervalNanos = context.getTuning().scrubIntervalNanos();
    context
        .getScheduler()
        .schedule(context.getRuntime().getRandom().nextLong(intervalNanos), this::startPass);
  }

  private List<SegmentExtent> listSegments() {
    return referencedSegments.get().distinct().toList();
  }

  private void startPass() {
    List<SegmentExtent> shuffled = new ArrayList<>(listSegments());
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
      SegmentScan.scanSegment(
          context,
          segment,
          (readBytes, _) -> SECONDS.toNanos(readBytes) / context.getTuning().scrubBytesPerSecond(),
          _ -> scrubNextSegment());
    }
  }
}
