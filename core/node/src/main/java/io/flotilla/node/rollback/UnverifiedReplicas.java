package io.flotilla.node.rollback;

import java.util.Map;
import java.util.TreeMap;

/**
 * The replicas that can have lost writes in one event and have not caught up since. It is defined
 * by exclusion, because a restored directory does not list the replicas that were created after the
 * backup, and the controller creates those again under the same IDs.
 *
 * @param groupIdLimit groups with at least this ID were created after the event
 * @param verifiedReplicaIds by group ID, the latest replica that has caught up
 */
record UnverifiedReplicas(int groupIdLimit, Map<Integer, Long> verifiedReplicaIds) {
  static final UnverifiedReplicas NONE = new UnverifiedReplicas(0, Map.of());
  static final UnverifiedReplicas ALL = new UnverifiedReplicas(Integer.MAX_VALUE, Map.of());

  boolean containsReplica(int groupId, long replicaId) {
    return groupId < groupIdLimit && verifiedReplicaIds.getOrDefault(groupId, 0L) != replicaId;
  }

  boolean hasGroupIdLimit() {
    return groupIdLimit != ALL.groupIdLimit;
  }

  UnverifiedReplicas removeReplica(int groupId, long replicaId) {
    if (!containsReplica(groupId, replicaId)) {
      return this;
    }
    Map<Integer, Long> replicaIds = new TreeMap<>(verifiedReplicaIds);
    replicaIds.put(groupId, replicaId);
    return new UnverifiedReplicas(groupIdLimit, replicaIds);
  }

  UnverifiedReplicas limitGroupIds(int nextGroupId) {
    return new UnverifiedReplicas(Math.min(groupIdLimit, nextGroupId), verifiedReplicaIds);
  }
}
