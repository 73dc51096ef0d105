package io.flotilla.node.integrity;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Reads all stored segments at a low rate. The store verifies every read and reports damage, which
 * is then repaired from a peer before a client or a new replica needs those bytes.
 */
public final class Scrubber {

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final NodeTuning tuning;
  private final Messenger messenger;
  private final SegmentStore store;

  /** The segments that the local replicas refer to. */
  private final Supplier<Stream<SegmentExtent>> referencedSegments;

  private final ArrayDeque<SegmentExtent> remainingSegments = new ArrayDeque<>();

  public Scrubber(
      Scheduler scheduler,
      RandomGenerator random,
      NodeTuning tuning,
      Messenger messenger,
      SegmentStore store,
      Supplier<Stream<SegmentExtent>> referencedSegments) {
    this.scheduler = scheduler;
    this.random = random;
    this.tuning = tuning;
    this.messenger = messenger;
    this.store = store;
    this.referencedSegments = referencedSegments;
  }

  /**
   * The first pass starts at a random time, so that restarts neither align nor starve the passes.
   */
  public void start() {
    RequestedScrub.serveRequests(scheduler, messenger, store, this::listSegments);
    long intervalNanos = tuning.scrubIntervalNanos();
    scheduler.schedule(random.nextLong(intervalNanos), this::startPass);
  }

  private List<SegmentExtent> listSegments() {
    return referencedSegments.get().distinct().toList();
  }

  private void startPass() {
    List<SegmentExtent> shuffled = new ArrayList<>(listSegments());
    // A pass over a large disk can outlast the process, so its order differs each time.

    Collections.shuffle(shuffled, random);

    remainingSegments.addAll(shuffled);
    scrubNextSegment();
  }

  private void scrubNextSegment() {
    SegmentExtent segment = remainingSegments.poll();
    if (segment == null) {
      scheduler.schedule(tuning.scrubIntervalNanos(), this::startPass);
    } else {
      SegmentScan.scanSegment(
          scheduler,
          store,
          segment,
          (readBytes, _) -> SECONDS.toNanos(readBytes) / tuning.scrubBytesPerSecond(),
          _ -> scrubNextSegment());
    }
  }
}
