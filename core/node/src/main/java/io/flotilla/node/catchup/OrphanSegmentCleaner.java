package io.flotilla.node.catchup;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.node.checkpoint.Checkpointer;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.divergence.RemovalCheck;
import io.flotilla.node.integrity.ReuseVerifier;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.replica.ReplicaTable;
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
public final class OrphanSegmentCleaner {
  private final SegmentStore store;
  private final ReplicaTable replicas;
  private final Checkpointer checkpointer;
  private final ReuseVerifier verifier;
  private final RemovalCheck removalCheck;

  public OrphanSegmentCleaner(
      SegmentStore store,
      ReplicaTable replicas,
      Checkpointer checkpointer,
      ReuseVerifier verifier,
      RemovalCheck removalCheck) {
    this.store = store;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
    this.verifier = verifier;
    this.removalCheck = removalCheck;
  }

  /**
   * On a new member: deletes the copies of a discarded replica that are longer than the group's, or
   * that the group does not have and could create with other bytes. They are set aside if that
   * replica was ahead of the survivor.
   */
  void deleteExcessCopies(Replica replica, List<SegmentExtent> groupSegments, TermHistory history) {
    Set<SegmentId> sharedIds =
        SegmentReferences.collectNamedIds(
            replicas.listReplicas().stream()
                .filter(other -> other.getGroupId() != replica.getGroupId()));
    Map<Integer, List<SegmentId>> retainedIdsByGroup =
        new HashMap<>(checkpointer.getRegistry().retainedSegments());
    Set<SegmentId> excessIds =
        new LinkedHashSet<>(
            requireNonNullElse(retainedIdsByGroup.remove(replica.getGroupId()), List.of()));
    retainedIdsByGroup.values().forEach(ids -> ids.forEach(excessIds::remove));
    for (Replica other : replicas.listReplicas()) {
      excessIds.removeAll(checkpointer.getReferences(other).collectReferencedIds());
    }
    for (SegmentExtent segment : groupSegments) {
      if (hasExcessBytes(segment, sharedIds) && replica.getUnverifiedBytes(segment) > 0) {
        excessIds.add(segment.id());
      } else {
        excessIds.remove(segment.id());
      }
    }
    if (removalCheck.hasGivenUpDiscardedEntries(replica.getGroupId(), history)) {
      store.setAside(List.copyOf(excessIds));
    } else {
      store.delete(List.copyOf(excessIds));
    }
    excessIds.forEach(verifier::forgetSegment);
  }

  private boolean hasExcessBytes(SegmentExtent segment, Set<SegmentId> sharedIds) {
    return store.getLength(segment.id()) > segment.sizeBytes() && !sharedIds.contains(segment.id());
  }
}
