package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.catalog.state.OpenMove;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Progress;
import io.flotilla.cluster.protocol.GroupResponse;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Watches running operations, deletes their drained groups and records their success. It cancels
 * those whose plan can no longer be completed.
 *
 * <p>Success lets the operator destroy the retired nodes. So the evidence comes from descriptions
 * that were requested after the last handoff was recorded; an earlier one can predate a move.
 */
final class OperationFinisher {
  private final ControllerContext context;

  OperationFinisher(ControllerContext context) {
    this.context = context;
  }

  void reconcile() {
    context.getOperations().listRunning().forEach(this::advanceOperation);
  }

  private void advanceOperation(CatalogOperation operation) {
    Plan plan = operation.getPlanOrEmpty();
    long operationId = operation.operationId();
    long nowMillis = context.scheduler().getWallClockMillis();
    String conflict = findConflict(operation);
    if (conflict != null) {
      cancelOperation(operation, conflict);
      return;
    }
    if (operation.handoff() == null) {
      if (plan.partitionMoves().stream().allMatch(context.getPartitions()::hasArrived)) {
        context
            .steps()
            .propose(
                List.of("handoff", operationId),
                new CatalogCommand.RecordHandoff(operationId, nowMillis));
      }
      return;
    }
    long handoffIndex = operation.handoff().logIndex();
    if (pollUntilSettled(plan, handoffIndex)
        && deleteDrainedGroups(plan, handoffIndex)
        && hasFinalMembers(plan)
        && plan.retiredNodeIds().stream().noneMatch(context.nodes()::mayHaveMigratingClients)) {
      int moveCount = plan.partitionMoves().size();
      Progress progress =
          new Progress(moveCount, moveCount, plan.getBytesTotal(), plan.getBytesTotal());
      finishOperation(operation, OperationState.SUCCEEDED, progress, /* reason= */ null);
    }
  }

  /** Release 0.4 has started a shrink beside a move to one of its dropped groups. */
  private @Nullable String findConflict(CatalogOperation operation) {
    PartitionTable partitions = context.getPartitions();
    Plan plan = operation.getPlanOrEmpty();
    if (operation.handoff() == null) {
      return plan.partitionMoves().stream()
          .filter(move -> !partitions.hasArrived(move))
          .map(Plan.PartitionMove::destinationGroupId)
          .distinct()
          .filter(
              groupId ->
                  context.getNodeGroupTable().findGroup(groupId) == null
                      || context.getOperations().isDraining(groupId))
          .findFirst()
          .map("A resize has dropped group %d, which is a destination of this operation"::formatted)
          .orElse(null);
    }
    return plan.droppedGroupIds().stream()
        .filter(
            groupId ->
                partitions.countOwnedBy(groupId) > 0
                    && partitions
                        .streamPartitionIds()
                        .anyMatch(id -> partitions.getOwner(id) == groupId))
        .findFirst()
        .map("Group %d has gained partitions since the plan; submit the resize again"::formatted)
        .orElse(null);
  }

  /**
   * Cancels each operation whose finished handoff the recovery is about to reverse, and returns
   * whether there is one. Its plan cannot be repeated, because later plans presume that handoff.
   */
  boolean cancelReversedOperations(Map<Integer, Integer> recoveredOwnersById) {
    List<CatalogOperation> reversed =
        context.getOperations().listUnfinished().stream()
            .filter(
                operation ->
                    operation.handoff() != null
                        && operation.getPlanOrEmpty().partitionMoves().stream()
                            .anyMatch(move -> isReversed(move.partitionId(), recoveredOwnersById)))
            .toList();
    reversed.forEach(
        operation ->
            cancelOperation(
                operation,
                "A recovery has returned partitions to their former groups; submit the operation again"));
    return !reversed.isEmpty();
  }

  private boolean isReversed(int partitionId, Map<Integer, Integer> recoveredOwnersById) {
    PartitionTable partitions = context.getPartitions();
    Integer ownerId = recoveredOwnersById.get(partitionId);
    OpenMove laterMove = partitions.findOpenMove(partitionId);
    return ownerId != null
        && !partitions.isDeleted(partitionId)
        && ownerId != partitions.getOwner(partitionId)
        && (laterMove == null || ownerId != laterMove.destinationGroupId());
  }

  private void cancelOperation(CatalogOperation operation, String reason) {
    Plan plan = operation.getPlanOrEmpty();
    long movedCount =
        plan.partitionMoves().stream().filter(context.getPartitions()::hasArrived).count();
    var progress =
        new Progress(plan.partitionMoves().size(), (int) movedCount, plan.getBytesTotal(), 0);
    finishOperation(operation, OperationState.CANCELLED, progress, reason);
  }

  private void finishOperation(
      CatalogOperation operation,
      OperationState state,
      Progress progress,
      @Nullable String reason) {
    long nowMillis = context.scheduler().getWallClockMillis();
    context
        .steps()
        .propose(
            List.of("finish", operation.operationId()),
            new CatalogCommand.FinishOperation(
                operation.operationId(),
                new CatalogOperation.Outcome(state, nowMillis, progress, reason)));
  }

  /** Returns whether all moved history is adopted and released. */
  private boolean pollUntilSettled(Plan plan, long handoffIndex) {
    SortedSet<Integer> unsettledGroupIds = new TreeSet<>();
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      GroupResponse.PartitionStatus status =
          context.descriptions().findStatus(move.partitionId(), handoffIndex);
      if ((status == null || !status.settled())
          && !context.getPartitions().isDeleted(move.partitionId())) {
        unsettledGroupIds.add(context.getPartitions().getOwner(move.partitionId()));
      }
    }
    unsettledGroupIds.forEach(groupId -> context.descriptions().pollGroup(groupId, handoffIndex));
    return unsettledGroupIds.isEmpty();
  }

  /** Returns whether all dropped groups are deleted. */
  private boolean deleteDrainedGroups(Plan plan, long handoffIndex) {
    List<CatalogGroup> remaining =
        context.getNodeGroupTable().listDataGroups().stream()
            .filter(group -> plan.droppedGroupIds().contains(group.groupId()))
            .toList();
    for (CatalogGroup group : remaining) {
      PartitionMonitor.Description description =
          context.descriptions().findDescription(group.groupId(), handoffIndex);
      if (!group.isCreated() || (description != null && description.response().drained())) {
        context.steps().propose(new CatalogCommand.DeleteGroup(group.groupId()));
      } else {
        context.descriptions().pollGroup(group.groupId(), handoffIndex);
      }
    }
    return remaining.isEmpty();
  }

  private boolean hasFinalMembers(Plan plan) {
    NodeGroupTable nodeGroupTable = context.getNodeGroupTable();
    return !nodeGroupTable.hasMemberOn(plan.retiredNodeIds())
        && plan.voterChanges().stream().allMatch(this::isComplete)
        && plan.replicaMoves().stream()
            .allMatch(move -> nodeGroupTable.isRemoved(move.groupId(), move.outgoing().replicaId()))
        && plan.newGroups().stream()
            .allMatch(group -> hasAllVoters(nodeGroupTable.getGroup(group.groupId())));
  }

  private boolean isComplete(Plan.VoterChange change) {
    CatalogGroup group = context.getNodeGroupTable().findGroup(change.groupId());
    return group == null
        || (group.configuration().voters().size() == group.getTargetVoterCount()
            && group.findSurplusLearner() == null);
  }

  private boolean hasAllVoters(CatalogGroup group) {
    NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
    return leader != null
        && group.isCreated()
        && group.configuration().voters().stream().allMatch(leader::isResponsive);
  }
}
