package io.flotilla.catalog.state;

import io.flotilla.raft.Member;
import io.flotilla.schema.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operation does, fixed when it starts. Progress is derived by comparing it with the state.
 *
 * @param newGroups their IDs are consecutive and start at the catalog's next group ID
 * @param droppedGroupIds they get no new partitions, and are deleted when drained
 * @param retiredNodeIds they get no new replicas, and lose theirs even without a replica move
 * @param voterChanges at most one for each group
 */
public record Plan(
    List<NewGroup> newGroups,
    List<Integer> droppedGroupIds,
    List<Integer> retiredNodeIds,
    List<PartitionMove> partitionMoves,
    List<ReplicaMove> replicaMoves,
    @Since(4) List<VoterChange> voterChanges) {
  public static final Plan EMPTY = new Plan(List.of(), List.of(), List.of(), List.of(), List.of());

  public Plan(
      List<NewGroup> newGroups,
      List<Integer> droppedGroupIds,
      List<Integer> retiredNodeIds,
      List<PartitionMove> partitionMoves,
      List<ReplicaMove> replicaMoves) {
    this(newGroups, droppedGroupIds, retiredNodeIds, partitionMoves, replicaMoves, List.of());
  }

  /** A group to create. */
  public record NewGroup(int groupId, List<Integer> nodeIds) {}

  /** {@code sizeBytes} is the partition's size at planning time. */
  public record PartitionMove(int partitionId, int destinationGroupId, long sizeBytes) {}

  /** Another node takes the place of {@code targetNodeId} if that node becomes ineligible. */
  public record ReplicaMove(int groupId, Member outgoing, int targetNodeId, long sizeBytes) {}

  /**
   * A new target voter count. The start of the operation sets it, and a cancellation restores
   * {@code previousCount}. Other nodes stand in for the listed ones if those become unsuitable.
   *
   * @param replicaBytes the size of one replica at planning time
   */
  public record VoterChange(
      int groupId,
      int previousCount,
      int voterCount,
      List<Integer> addedNodeIds,
      List<Integer> removedNodeIds,
      long replicaBytes) {}

  public @Nullable VoterChange findVoterChange(int groupId) {
    return voterChanges.stream()
        .filter(change -> change.groupId() == groupId)
        .findFirst()
        .orElse(null);
  }

  public long getBytesTotal() {
    return partitionMoves.stream().mapToLong(PartitionMove::sizeBytes).sum()
        + replicaMoves.stream().mapToLong(ReplicaMove::sizeBytes).sum()
        + voterChanges.stream().mapToLong(c -> c.addedNodeIds().size() * c.replicaBytes()).sum();
  }

  public boolean createsGroup(int groupId) {
    return newGroups.stream().anyMatch(group -> group.groupId() == groupId);
  }

  public @Nullable ReplicaMove findReplicaMove(Member outgoing) {
    return replicaMoves.stream()
        .filter(move -> move.outgoing().equals(outgoing))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the plan needs a successor for {@code voter} of {@code groupId}. */
  public boolean replacesVoter(int groupId, Member voter) {
    return (retiredNodeIds.contains(voter.nodeId()) && !droppedGroupIds.contains(groupId))
        || findReplicaMove(voter) != null;
  }

  public Plan withPartitionMoves(List<PartitionMove> moves) {
    return new Plan(newGroups, droppedGroupIds, retiredNodeIds, moves, replicaMoves, voterChanges);
  }

  /** Returns the plan with {@code substitute} in the role of the new group {@code groupId}. */
  Plan withSubstitute(int groupId, NewGroup substitute) {
    return new Plan(
        newGroups.stream().map(group -> group.groupId() == groupId ? substitute : group).toList(),
        droppedGroupIds,
        retiredNodeIds,
        partitionMoves.stream()
            .map(
                m ->
                    m.destinationGroupId() == groupId
                        ? new PartitionMove(m.partitionId(), substitute.groupId(), m.sizeBytes())
                        : m)
            .toList(),
        replicaMoves,
        voterChanges);
  }
}
