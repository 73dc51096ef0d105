package io.flotilla.node.persistence;

import io.flotilla.storage.segment.SegmentId;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a data directory records about its replicas apart from their manifests.
 *
 * @param createdReplicaIds of each group, the highest replica ID that has had a durable manifest
 * @param deletedReplicaIds of each group, the highest deleted replica ID
 * @param retainedSegments the segments of discarded replicas, by group ID or {@link #ANY_GROUP}.
 *     They can be the last copies, so they stay until their group is rebuilt.
 */
public record Registry(
    Map<Integer, Long> createdReplicaIds,
    Map<Integer, Long> deletedReplicaIds,
    Map<Integer, List<SegmentId>> retainedSegments) {
  /** After lost writes the node cannot tell which group a segment belongs to. */
  public static final int ANY_GROUP = -1;

  static final Registry EMPTY = new Registry(Map.of(), Map.of(), Map.of());

  public boolean isDeleted(int groupId, long replicaId) {
    return replicaId <= deletedReplicaIds.getOrDefault(groupId, 0L);
  }

  public Registry addCreation(int groupId, long replicaId) {
    return new Registry(
        raiseReplicaId(createdReplicaIds, groupId, replicaId), deletedReplicaIds, retainedSegments);
  }

  public Registry removeCreation(int groupId) {
    Map<Integer, Long> created = new TreeMap<>(createdReplicaIds);
    created.remove(groupId);
    return new Registry(created, deletedReplicaIds, retainedSegments);
  }

  public Registry addDeletion(int groupId, long replicaId) {
    return new Registry(
        createdReplicaIds, raiseReplicaId(deletedReplicaIds, groupId, replicaId), retainedSegments);
  }

  public Registry addRetainedSegments(int groupId, Collection<SegmentId> segmentIds) {
    if (segmentIds.isEmpty()) {
      return this;
    }
    Set<SegmentId> mergedIds =
        new LinkedHashSet<>(retainedSegments.getOrDefault(groupId, List.of()));
    mergedIds.addAll(segmentIds);
    Map<Integer, List<SegmentId>> retained = new TreeMap<>(retainedSegments);
    retained.put(groupId, List.copyOf(mergedIds));
    return new Registry(createdReplicaIds, deletedReplicaIds, retained);
  }

  public Registry removeRetainedSegments(Collection<Integer> groupIds) {
    Map<Integer, List<SegmentId>> retained = new TreeMap<>(retainedSegments);
    groupIds.forEach(retained::remove);
    return new Registry(createdReplicaIds, deletedReplicaIds, retained);
  }

  public Registry removeExpiredSegments(Set<SegmentId> expiredIds) {
    Map<Integer, List<SegmentId>> retained = new TreeMap<>(retainedSegments);
    retained.replaceAll((_, ids) -> ids.stream().filter(id -> !expiredIds.contains(id)).toList());
    return new Registry(createdReplicaIds, deletedReplicaIds, retained);
  }

  public List<SegmentId> listRetainedSegments() {
    return retainedSegments.values().stream().flatMap(List::stream).toList();
  }

  private static Map<Integer, Long> raiseReplicaId(
      Map<Integer, Long> replicaIds, int groupId, long replicaId) {
    Map<Integer, Long> raised = new TreeMap<>(replicaIds);
    raised.merge(groupId, replicaId, Math::max);
    return raised;
  }
}
