package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.OperationState;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Validates and applies the commands that advance an operation. */
final class OperationCommands {
  private final NodeGroupTable nodeGroupTable;
  private final PartitionTable partitions;
  private final OperationTable operations;
  private final NodeGroupCommands nodeGroupCommands;

  OperationCommands(
      NodeGroupTable nodeGroupTable,
      PartitionTable partitions,
      OperationTable operations,
      NodeGroupCommands nodeGroupCommands) {
    this.nodeGroupTable = nodeGroupTable;
    this.partitions = partitions;
    this.operations = operations;
    this.nodeGroupCommands = nodeGroupCommands;
  }

  void startOperation(CatalogCommand.StartOperation command) {
    CatalogOperation operation = operations.findUnfinished(command.operationId());
    Plan plan = command.plan();
    if (operation == null || operation.state() != OperationState.PENDING || !isApplicable(plan)) {
      return;
    }
    plan.newGroups().forEach(group -> nodeGroupTable.addGroup(group.nodeIds()));
    plan.voterChanges()
        .forEach(
            change -> nodeGroupTable.setTargetVoterCount(change.groupId(), change.voterCount()));
    operations.listUnfinished().forEach(earlier -> supersedeMoves(earlier, plan));
    operations.putOperation(operation.withPlan(addMissingMoves(plan)));
  }

  /**
   * An operation that was overtaken before its handoff must not move partitions of {@code
   * laterPlan} back. It still empties its dropped groups, also if the later one is cancelled.
   */
  private void supersedeMoves(CatalogOperation earlier, Plan laterPlan) {
    Plan plan = earlier.plan();
    if (plan == null || earlier.handoff() != null || laterPlan.partitionMoves().isEmpty()) {
      return;
    }
    Map<Integer, Plan.PartitionMove> laterMoves = new HashMap<>();
    laterPlan.partitionMoves().forEach(move -> laterMoves.put(move.partitionId(), move));
    List<Plan.PartitionMove> moves = new ArrayList<>();
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      Plan.PartitionMove laterMove = laterMoves.get(move.partitionId());
      if (laterMove == null) {
        moves.add(move);
      } else if (plan.droppedGroupIds().contains(partitions.getOwner(move.partitionId()))) {
        moves.add(laterMove);
      }
    }
    operations.putOperation(earlier.withPlan(plan.withPartitionMoves(List.copyOf(moves))));
  }

  private boolean isApplicable(Plan plan) {
    int nextGroupId = nodeGroupTable.getNextGroupId();
    for (Plan.NewGroup group : plan.newGroups()) {
      if (group.groupId() != nextGroupId++
          || !group.nodeIds().stream().allMatch(nodeGroupCommands::acceptsReplicas)) {
        return false;
      }
    }
    return plan.droppedGroupIds().stream().allMatch(this::isKept)
        && plan.partitionMoves().stream()
            .map(Plan.PartitionMove::destinationGroupId)
            .distinct()
            .allMatch(groupId -> isKept(groupId) || plan.createsGroup(groupId));
  }

  private boolean isKept(int groupId) {
    return nodeGroupTable.findGroup(groupId) != null && !operations.isDraining(groupId);
  }

  /** Adds moves for the partitions that were created in a dropped group after planning. */
  private Plan addMissingMoves(Plan plan) {
    if (plan.droppedGroupIds().isEmpty()) {
      return plan;
    }
    IntSet droppedIds = new IntOpenHashSet(plan.droppedGroupIds());
    IntSet plannedIds = new IntOpenHashSet();
    plan.partitionMoves().forEach(move -> plannedIds.add(move.partitionId()));
    List<CatalogGroup> keptGroups =
        nodeGroupTable.listDataGroups().stream()
            .filter(group -> !droppedIds.contains(group.groupId()))
            .toList();
    List<Plan.PartitionMove> moves = new ArrayList<>(plan.partitionMoves());
    for (int id : partitions.streamPartitionIds().toArray()) {
      if (droppedIds.contains(partitions.getOwner(id)) && !plannedIds.contains(id)) {
        moves.add(
            new Plan.PartitionMove(
                id, keptGroups.get(moves.size() % keptGroups.size()).groupId(), 0));
      }
    }
    return plan.withPartitionMoves(List.copyOf(moves));
  }

  void beginMoves(CatalogCommand.BeginMoves command) {
    CatalogOperation operation = operations.findUnfinished(command.operationId());
    if (operation == null
        || operation.state() != OperationState.RUNNING
        || operation.handoff() != null) {
      return;
    }
    IntSet requestedIds = new IntOpenHashSet(command.partitionIds());
    for (Plan.PartitionMove move : operation.getPlanOrEmpty().partitionMoves()) {
      if (requestedIds.contains(move.partitionId())
          && nodeGroupTable.isCreated(move.destinationGroupId())) {
        partitions.beginMove(
            move.partitionId(), move.destinationGroupId(), operation.operationId());
      }
    }
  }

  void setPaused(CatalogCommand.SetPaused command) {
    CatalogOperation operation = operations.findUnfinished(command.operationId());
    if (operation != null) {
      operations.putOperation(operation.withPaused(command.paused()));
    }
  }

  void recordHandoff(long index, CatalogCommand.RecordHandoff command) {
    CatalogOperation operation = operations.findUnfinished(command.operationId());
    if (operation != null
        && operation.plan() != null
        && operation.handoff() == null
        && operation.plan().partitionMoves().stream().allMatch(partitions::hasArrived)) {
      operations.putOperation(
          operation.withHandoff(new CatalogOperation.Handoff(index, command.atMillis())));
    }
  }

  void finishOperation(CatalogCommand.FinishOperation command) {
    CatalogOperation operation = operations.findUnfinished(command.operationId());
    OperationState state = command.outcome().state();
    if (operation == null || !canFinish(operation, state)) {
      return;
    }
    if (state == OperationState.SUCCEEDED) {
      for (int nodeId : operation.getPlanOrEmpty().retiredNodeIds()) {
        nodeGroupTable.putNode(new CatalogNode(nodeGroupTable.getNode(nodeId).info(), true));
      }
    } else {
      operation
          .getPlanOrEmpty()
          .voterChanges()
          .forEach(
              change ->
                  nodeGroupTable.setTargetVoterCount(change.groupId(), change.previousCount()));
    }
    for (CatalogGroup group : nodeGroupTable.listGroups()) {
      nodeGroupTable.putGroup(
          group.withoutReplacements(r -> r.operationId() == operation.operationId()));
    }
    operations.putOperation(operation.withOutcome(command.outcome()));
  }

  private boolean canFinish(CatalogOperation operation, OperationState state) {
    Plan plan = operation.getPlanOrEmpty();
    return switch (state) {
      case SUCCEEDED ->
          operation.handoff() != null
              && plan.droppedGroupIds().stream()
                  .allMatch(groupId -> nodeGroupTable.findGroup(groupId) == null)
              && !nodeGroupTable.hasMemberOn(plan.retiredNodeIds());
      case FAILED -> operation.plan() == null;
      case CANCELLED -> true;
      case PENDING, RUNNING, PAUSED -> false;
    };
  }
}
