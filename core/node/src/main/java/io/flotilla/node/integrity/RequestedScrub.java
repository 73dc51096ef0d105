package io.flotilla.node.integrity;

import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The scrub passes that an operator requests. A pass keeps the disk busy for half of the time. */
final class RequestedScrub {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestedScrub.class);

  private final Scheduler scheduler;
  private final SegmentStore store;
  private final Supplier<List<SegmentExtent>> segments;

  /** The segment that is being read is first. */
  private final ArrayDeque<SegmentExtent> remainingSegments = new ArrayDeque<>();

  /** The requests that have started or joined the latest pass. */
  private final Set<String> requestIds = new HashSet<>();

  private long bytesTotal;
  private long bytesChecked;
  private int damagedCount;

  private RequestedScrub(
      Scheduler scheduler, SegmentStore store, Supplier<List<SegmentExtent>> segments) {
    this.scheduler = scheduler;
    this.store = store;
    this.segments = segments;
  }

  static void serveRequests(
      Scheduler scheduler,
      Messenger messenger,
      SegmentStore store,
      Supplier<List<SegmentExtent>> segments) {
    RequestedScrub scrub = new RequestedScrub(scheduler, store, segments);
    messenger.serve(
        ControlEndpoints.SCRUB,
        (_, request, responder) -> responder.accept(scrub.handleRequest(request.requestId())));
  }

  private ControlEndpoints.ScrubProgress handleRequest(String requestId) {
    if (remainingSegments.isEmpty() && !requestIds.contains(requestId)) {
      requestIds.clear();
      remainingSegments.addAll(segments.get());
      bytesTotal = remainingSegments.stream().mapToLong(SegmentExtent::sizeBytes).sum();
      bytesChecked = 0;
      damagedCount = 0;
      scanNextSegment();
    }
    requestIds.add(requestId);
    return new ControlEndpoints.ScrubProgress(
        remainingSegments.isEmpty(), bytesTotal, bytesChecked, damagedCount);
  }

  private void scanNextSegment() {
    SegmentExtent segment = remainingSegments.peek();
    if (segment == null) {
      LOGGER.info(
          "Scrub finished: bytesChecked={} damagedSegmentCount={}", bytesChecked, damagedCount);
      return;
    }
    SegmentScan.scanSegment(
        scheduler,
        store,
        segment,
        SegmentScan.HALF_DUTY_CYCLE,
        intact -> {
          // A shorter segment was deleted during the pass, or is still being copied.
          if (!intact && store.getLength(segment.id()) >= segment.sizeBytes()) {
            damagedCount++;
          }
          bytesChecked += remainingSegments.remove().sizeBytes();
          scanNextSegment();
        });
  }
}
