package io.flotilla.raft;

/**
 * One replica of a group. Two members of a configuration can share a {@code nodeId}.
 *
 * @param replicaId positive, unique in the group and never reused
 * @param directoryId the data directory that holds the replica
 */
public record Member(long replicaId, int nodeId, long directoryId) {
  public Member {
    if (replicaId <= 0) {
      throw new IllegalArgumentException("replicaId must be positive: replicaId=" + replicaId);
    }
  }
}
