package io.flotilla.node.checkpoint;

import static java.util.Objects.requireNonNull;

import io.flotilla.partition.StateCapture;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A manifest that is durable or on its way, and what it keeps alive. */
final class ManifestCapture {
  record Segments(Set<SegmentId> ids, Map<SegmentId, Long> openSegmentBytes) {
    /** Runs on any thread. {@code state} is complete. */
    static Segments collectSegments(StateCapture state) {
      List<SegmentExtent> storedSegments = state.listStoredSegments();
      var segments =
          new Segments(
              LinkedHashSet.newLinkedHashSet(storedSegments.size()), new LinkedHashMap<>());
      for (SegmentExtent segment : storedSegments) {
        segments.ids.add(segment.id());
        if (segment instanceof ActiveSegment.State) {
          segments.openSegmentBytes.put(segment.id(), segment.sizeBytes());
        }
      }
      state.listIncomingSegments().forEach(segment -> segments.ids.add(segment.id()));
      return segments;
    }
  }

  final long number;
  final long walSequence;

  // Exactly one of these is set.
  private @Nullable StateCapture state;
  private @Nullable Segments segments;

  ManifestCapture(long number, long walSequence, StateCapture state) {
    this.number = number;
    this.walSequence = walSequence;
    this.state = state;
  }

  /** For the manifest from which a replica starts. */
  ManifestCapture(long walSequence, Segments segments) {
    this.number = 0;
    this.walSequence = walSequence;
    this.segments = segments;
  }

  /** Collects the segments at once, unless another thread has supplied them. */
  Segments getSegments() {
    if (state != null) {
      state.completeCapture();
      supplySegments(Segments.collectSegments(state));
    }
    return requireNonNull(segments);
  }

  void supplySegments(Segments collected) {
    if (state != null) {
      segments = collected;
      state = null;
    }
  }

  /** Returns whether any segment was removed. */
  boolean retainSegments(Set<SegmentId> keptIds) {
    return getSegments().ids.retainAll(keptIds);
  }
}
