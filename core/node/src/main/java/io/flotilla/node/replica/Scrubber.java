package io.flotilla.node.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.context.NodeContext;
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
    RequestedScrub.serveRequests(context, this::listSegments);
    long intervalNanos = context.getTuning().scrubIntervalNanos();
    context
        .getScheduler()
        .schedule(context.getRuntime().getRandom().nextLong(intervalNanos), this::startPass);
  }

  private List<SegmentExtent> listSegments() {
    return host.listReplicas().stream()
        .flatMap(SegmentReferences::streamSegments)
        .distinct()
        .toList();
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
