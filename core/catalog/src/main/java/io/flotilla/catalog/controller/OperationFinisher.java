package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Progress;
import io.flotilla.cluster.protocol.GroupResponse;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Watches running operations, deletes their drained groups and records their success.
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
      context
          .steps()
          .propose(
              List.of("finish", operationId),
              new CatalogCommand.FinishOperation(
                  operationId,
                  new CatalogOperation.Outcome(
                      OperationState.SUCCEEDED, nowMillis, progress, null)));
    }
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
