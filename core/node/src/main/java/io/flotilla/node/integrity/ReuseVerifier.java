package io.flotilla.node.integrity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.SegmentTransfer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Verifies the segments of discarded replicas, and those with known damage, before a replica
 * verifies them. They come from a disk that has failed once, and a download checks only the bytes
 * that it adds. A damaged one is repaired from a peer like any other, and passes in a later round.
 */
public final class ReuseVerifier {
  private static final long ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final SegmentStore store;
  private final SegmentTransfer transfer;

  /** The segments that the local replicas refer to. */
  private final Supplier<Stream<SegmentExtent>> referencedSegments;

  /** The length that each unverified segment had when its replica was discarded. */
  private final Map<SegmentId, Long> unverifiedLengths = new HashMap<>();

  /** Intact closed segments whose stored copy continues with appends that a recovery has lost. */
  private final Set<SegmentExtent> verifiedPrefixes = new HashSet<>();

  private boolean running;
  private int pendingEvictionCount;

  public ReuseVerifier(
      Scheduler scheduler,
      SegmentStore store,
      SegmentTransfer transfer,
      Supplier<Stream<SegmentExtent>> referencedSegments) {
    this.scheduler = scheduler;
    this.store = store;
    this.transfer = transfer;
    this.referencedSegments = referencedSegments;
  }

  public void addSegments(Collection<SegmentId> segmentIds) {
    verifiedPrefixes.clear();
    segmentIds.forEach(id -> unverifiedLengths.put(id, store.getLength(id)));
    // After a recovery, buffers can hold lost appends at offsets that are assigned again.
    pendingEvictionCount++;
    store.evictFromMemory(segmentIds, () -> pendingEvictionCount--);
    if (!running) {
      scheduleRound();
    }
  }

  /** Keeps {@code id} unverified, also across restarts, until it has passed a scan. */
  public void addDamagedSegment(SegmentId id) {
    store.addPendingRepair(id);
    unverifiedLengths.put(id, store.getLength(id));
    verifiedPrefixes.removeIf(prefix -> prefix.id().equals(id));
    if (!running) {
      scheduleRound();
    }
  }

  public boolean hasUnverifiedSegments() {
    return !unverifiedLengths.isEmpty();
  }

  public long getUnverifiedBytes(SegmentExtent segment) {
    return verifiedPrefixes.contains(segment)
        ? 0
        : Math.min(segment.sizeBytes(), unverifiedLengths.getOrDefault(segment.id(), 0L));
  }

  public void forgetSegment(SegmentId id) {
    unverifiedLengths.remove(id);
    verifiedPrefixes.removeIf(prefix -> prefix.id().equals(id));
    store.removePendingRepair(id);
  }

  private void scheduleRound() {
    unverifiedLengths.keySet().stream()
        .filter(id -> store.getLength(id) == 0)
        .toList()
        .forEach(this::forgetSegment);
    running = !unverifiedLengths.isEmpty();
    if (running) {
      scheduler.schedule(ROUND_INTERVAL_NANOS, this::startRound);
    }
  }

  private void startRound() {
    List<SegmentExtent> segments =
        referencedSegments
            .get()
            .filter(segment -> unverifiedLengths.containsKey(segment.id()))
            .toList();
    // A recovery shortens a segment to its intact prefix, and no source has the remaining bytes.
    segments.stream()
        .collect(
            Collectors.toMap(
                SegmentExtent::id, SegmentExtent::sizeBytes, Math::max, LinkedHashMap::new))
        .forEach(transfer::cancelLongerRepair);
    verifyNextSegment(
        segments.stream()
            .filter(
                segment ->
                    getUnverifiedBytes(segment) > 0
                        && (segment instanceof SegmentInfo || coversUnverifiedBytes(segment)))
            .filter(segment -> !transfer.isRepairing(segment.id()))
            .collect(Collectors.toCollection(ArrayDeque::new)));
  }

  /** An open segment can be shorter than its stored copy until its replica has caught up. */
  private boolean coversUnverifiedBytes(SegmentExtent segment) {
    return segment.sizeBytes() >= unverifiedLengths.getOrDefault(segment.id(), Long.MAX_VALUE);
  }

  private void verifyNextSegment(ArrayDeque<SegmentExtent> segments) {
    SegmentExtent segment = segments.poll();
    if (segment == null || pendingEvictionCount > 0) {
      scheduleRound();
      return;
    }
    long sequence = store.advanceVerificationSequence();
    SegmentScan.scanSegment(
        scheduler,
        store,
        segment,
        SegmentScan.HALF_DUTY_CYCLE,
        passed -> {
          // Another read can have found damage behind the scan.
          boolean intact = passed && !transfer.isRepairing(segment.id());
          if (intact) {
            store.recordVerification(segment.id(), sequence, segment.sizeBytes());
          }
          if (intact && coversUnverifiedBytes(segment)) {
            forgetSegment(segment.id());
          } else if (intact && unverifiedLengths.containsKey(segment.id())) {
            verifiedPrefixes.add(segment);
          }
          verifyNextSegment(segments);
        });
  }
}
