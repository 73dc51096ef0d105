package io.flotilla.node.replica;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Removes stored bytes of appends that a recovery has given up. Their offsets are assigned again,
 * and the store would take them for the new bytes. A segment that another local replica names
 * stays.
 */
final class OrphanSegmentCleaner {
  private final SegmentStore store;
  private final ReplicaHost host;
  private final Replica replica;
  private final ReuseVerifier verifier;
  private final Set<SegmentId> sharedIds;

  OrphanSegmentCleaner(SegmentStore store, ReplicaHost host, Replica replica) {
    this.store = store;
    this.host = host;
    this.replica = replica;
    verifier = host.getVerifier();
    sharedIds =
        SegmentReferences.collectNamedIds(
            host.listReplicas().stream()
                .filter(other -> other.getGroupId() != replica.getGroupId()));
  }

  /**
   * On a new member: deletes the copies of a discarded replica that are longer than the group's, or
   * that the group does not have and could create with other bytes. They are set aside if that
   * replica was ahead of the survivor.
   */
  void deleteExcessCopies(List<SegmentExtent> groupSegments, TermHistory history) {
    Map<Integer, List<SegmentId>> retainedIdsByGroup =
        new HashMap<>(host.getCheckpointer().getRegistry().retainedSegments());
    Set<SegmentId> excessIds =
        new LinkedHashSet<>(
            requireNonNullElse(retainedIdsByGroup.remove(replica.getGroupId()), List.of()));
    retainedIdsByGroup.values().forEach(ids -> ids.forEach(excessIds::remove));
    for (Replica other : host.listReplicas()) {
      excessIds.removeAll(host.getCheckpointer().getReferences(other).collectReferencedIds());
    }
    for (SegmentExtent segment : groupSegments) {
      if (hasExcessBytes(segment) && replica.getUnverifiedBytes(segment) > 0) {
        excessIds.add(segment.id());
      } else {
        excessIds.remove(segment.id());
      }
    }
    if (host.getRemovalCheck().hasGivenUpDiscardedEntries(replica.getGroupId(), history)) {
      store.setAside(List.copyOf(excessIds));
    } else {
      store.delete(List.copyOf(excessIds));
    }
    excessIds.forEach(verifier::forgetSegment);
  }

  private boolean hasExcessBytes(SegmentExtent segment) {
    return store.getLength(segment.id()) > segment.sizeBytes() && !sharedIds.contains(segment.id());
  }
}
