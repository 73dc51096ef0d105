package io.flotilla.catalog.planner;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/** The disk space that each node has for further copies, after those that are under way. */
final class DiskBudget {
  /** The part of a node's usable space that copies may take. The rest is left for new appends. */
  private static final double COPY_FRACTION = 0.9;

  private final CatalogState state;
  private final Measurements measurements;

  /** The history of moved partitions that each member of a group has yet to copy. */
  private final Int2LongOpenHashMap historyBytesByGroup = new Int2LongOpenHashMap();

  private final Int2LongOpenHashMap pendingBytesByNode = new Int2LongOpenHashMap();

  DiskBudget(CatalogState state, Measurements measurements) {
    this.state = state;
    this.measurements = measurements;
    for (CatalogOperation operation : state.getOperations().listUnfinished()) {
      for (Plan.PartitionMove move : operation.getPlanOrEmpty().partitionMoves()) {
        historyBytesByGroup.addTo(move.destinationGroupId(), getUncopiedBytes(operation, move));
      }
    }
    for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
      int groupId = group.groupId();
      // Only the group knows the history of a cancelled move, and only a plan that of a future one.
      long historyBytes =
          historyBytesByGroup.mergeLong(groupId, measurements.getUncopiedBytes(groupId), Math::max);
      for (Member member : group.listMembers()) {
        reserveBytes(member.nodeId(), historyBytes + measurements.getMissingBytes(group, member));
      }
    }
  }

  /** Also counts the replica moves that unfinished operations have planned and not begun. */
  static DiskBudget createForPlan(CatalogState state, Measurements measurements) {
    var budget = new DiskBudget(state, measurements);
    for (CatalogOperation operation : state.getOperations().listUnfinished()) {
      for (Plan.ReplicaMove move : operation.getPlanOrEmpty().replicaMoves()) {
        CatalogGroup group = state.getNodeGroupTable().findGroup(move.groupId());
        if (group != null && group.listFutureVoters().contains(move.outgoing())) {
          budget.reserveBytes(move.targetNodeId(), budget.getReplicaBytes(move.groupId()));
        }
      }
    }
    return budget;
  }

  private long getUncopiedBytes(CatalogOperation operation, Plan.PartitionMove move) {
    if (state.getPartitions().isDeleted(move.partitionId())) {
      return 0;
    }
    if (!state.getPartitions().hasArrived(move)) {
      // After the handoff, a later move has taken the partition elsewhere.
      return operation.handoff() == null ? move.sizeBytes() : 0;
    }
    GroupResponse.PartitionStatus status = measurements.findPartition(move.partitionId());
    return status == null ? move.sizeBytes() : status.uncopiedBytes();
  }

  /** Returns the space that a new replica of the group needs. */
  long getReplicaBytes(int groupId) {
    return measurements.getStoredBytes(groupId)
        + Math.max(measurements.getRemoteBytes(groupId), historyBytesByGroup.get(groupId));
  }

  /** Returns what {@code move} adds to the pending bytes of its target. */
  long getAddedBytes(Plan.ReplicaMove move) {
    Replacement running =
        state
            .getNodeGroupTable()
            .getGroup(move.groupId())
            .findReplacement(move.outgoing().replicaId());
    return running != null && running.incoming().nodeId() == move.targetNodeId()
        ? 0
        : getReplicaBytes(move.groupId());
  }

  boolean hasRoom(int nodeId, long addedBytes) {
    return addedBytes == 0
        || pendingBytesByNode.get(nodeId) + addedBytes
            <= COPY_FRACTION * measurements.getUsableDiskBytes(nodeId);
  }

  String describeShortage(int nodeId, long addedBytes) {
    return "incoming_bytes=%d pending_copy_bytes=%d free_bytes_above_reserve=%d"
        .formatted(
            addedBytes,
            pendingBytesByNode.get(nodeId),
            Math.max(0, measurements.getUsableDiskBytes(nodeId)));
  }

  void reserveBytes(int nodeId, long bytes) {
    pendingBytesByNode.addTo(nodeId, bytes);
  }

  /** Ends the reservations of {@code group}, which stores nothing, and returns the size of one. */
  long releaseGroup(CatalogGroup group) {
    long historyBytes = historyBytesByGroup.remove(group.groupId());
    group.listMembers().forEach(member -> reserveBytes(member.nodeId(), -historyBytes));
    return historyBytes;
  }

  /** The nodes of a new group are charged when that group is placed. */
  void reserveHistory(List<Plan.PartitionMove> moves) {
    PlanChecks.computeIncomingBytes(
            state, Plan.EMPTY.withPartitionMoves(listHandoffs(moves)), _ -> 0)
        .forEach(this::reserveBytes);
    listHandoffs(moves)
        .forEach(move -> historyBytesByGroup.addTo(move.destinationGroupId(), move.sizeBytes()));
  }

  /** Omits the moves to the present owner, whose history is pending already. */
  List<Plan.PartitionMove> listHandoffs(List<Plan.PartitionMove> moves) {
    return moves.stream().filter(move -> !state.getPartitions().hasArrived(move)).toList();
  }
}
