package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.catalog.state.Plan;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which operations may overlap. The retirement of nodes that are down waits for nothing, and a node
 * replacement overtakes unrelated work. A move overlaps with the copying of history. Only a resize
 * waits for an operation that needs a stopped group. Everything else runs in submission order. An
 * operation that has started precedes those that it has overtaken, so no plan begins beside one
 * that it could contradict.
 */
final class OperationOrder {
  private OperationOrder() {}

  /**
   * Returns the first operation that {@code spec} must wait for, or null.
   *
   * @param operationId of {@code spec}, or {@link Long#MAX_VALUE} before its submission
   * @param refusedIds the operations that cannot be planned at present
   */
  static @Nullable CatalogOperation findPredecessor(
      long operationId, OperationSpec spec, Set<Long> refusedIds, ControllerContext context) {
    List<CatalogOperation> earlier =
        context.getOperations().listUnfinished().stream()
            .filter(other -> other.plan() != null || other.operationId() < operationId)
            .sorted(Comparator.comparing(other -> other.plan() == null))
            .toList();
    Set<Long> blockedIds = new HashSet<>();
    if (!context.listStoppedGroupIds().isEmpty()) {
      blockedIds.addAll(refusedIds);
      for (int index = 0; index < earlier.size(); index++) {
        CatalogOperation operation = earlier.get(index);
        if (operation.plan() != null
            ? needsStoppedGroup(operation.plan(), context)
            : earlier.subList(0, index).stream()
                .anyMatch(
                    other ->
                        blockedIds.contains(other.operationId())
                            && mustWaitFor(other, operation.spec(), blockedIds, context))) {
          blockedIds.add(operation.operationId());
        }
      }
    }
    return earlier.stream()
        .filter(operation -> mustWaitFor(operation, spec, blockedIds, context))
        .findFirst()
        .orElse(null);
  }

  /** The catalog does not know which group holds unadopted history, so any stopped one can. */
  private static boolean needsStoppedGroup(Plan plan, ControllerContext context) {
    StoppedGroups stopped = context.stoppedGroups();
    PartitionTable partitions = context.getPartitions();
    return plan.droppedGroupIds().stream().anyMatch(stopped::isStopped)
        || plan.voterChanges().stream().anyMatch(change -> stopped.isStopped(change.groupId()))
        || plan.newGroups().stream().anyMatch(group -> stopped.isStopped(group.groupId()))
        || plan.replicaMoves().stream().anyMatch(move -> stopped.isStopped(move.groupId()))
        || plan.partitionMoves().stream()
            .filter(move -> !partitions.isDeleted(move.partitionId()))
            .anyMatch(
                move ->
                    stopped.isStopped(move.destinationGroupId())
                        || stopped.isStopped(partitions.getOwner(move.partitionId()))
                        || context.hasUnsettledHistory(move.partitionId()));
  }

  /** A move to a stopped group keeps its turn, because an earlier resize can create it anew. */
  private static boolean canOvertake(OperationSpec spec, ControllerContext context) {
    return spec instanceof OperationSpec.Move move
        ? !context
            .stoppedGroups()
            .isStopped(context.getNodeGroupTable().resolveSubstitute(move.toGroup()))
        : !(spec instanceof OperationSpec.Resize
            || spec instanceof OperationSpec.SetReplicationFactor);
  }

  static boolean movesPartitions(OperationSpec spec) {
    return !(spec instanceof OperationSpec.ReplaceNode
        || spec instanceof OperationSpec.SetReplicationFactor
        || spec instanceof OperationSpec.RetireNodes);
  }

  private static boolean namesSameNode(CatalogOperation earlier, OperationSpec spec) {
    return !Collections.disjoint(
        SpecChecks.listNamedNodes(earlier.spec()), SpecChecks.listNamedNodes(spec));
  }

  /** A move that has no plan yet would later undo a move of its partitions that overtook it. */
  private static boolean namesSamePendingPartition(
      CatalogOperation earlier, OperationSpec spec, ControllerContext context) {
    return earlier.plan() == null
        && earlier.spec() instanceof OperationSpec.Move earlierMove
        && spec instanceof OperationSpec.Move move
        && !Collections.disjoint(
            SpecChecks.resolveExistingPartitions(context.state(), earlierMove),
            SpecChecks.resolveExistingPartitions(context.state(), move));
  }

  private static boolean mustWaitFor(
      CatalogOperation earlier,
      OperationSpec spec,
      Set<Long> blockedIds,
      ControllerContext context) {
    if (spec instanceof OperationSpec.RetireNodes retire
        && retire.nodes().stream().allMatch(context.nodes()::isDown)) {
      return false;
    }
    if (spec instanceof OperationSpec.ReplaceNode
        || (blockedIds.contains(earlier.operationId()) && canOvertake(spec, context))) {
      return namesSameNode(earlier, spec) || namesSamePendingPartition(earlier, spec, context);
    }
    if (spec instanceof OperationSpec.Move || earlier.spec() instanceof OperationSpec.Move) {
      return earlier.handoff() == null || earlier.state() == OperationState.PAUSED;
    }
    return true;
  }
}
