package io.flotilla.catalog.planner;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Describes a plan for a dry run. */
public final class PlanSummary {
  private PlanSummary() {}

  public static AdminResponse.Plan summarizePlan(
      CatalogState state, Plan plan, long estimatedMillis) {
    List<String> steps = new ArrayList<>();
    for (Plan.NewGroup group : plan.newGroups()) {
      steps.add(
          "Create group %d on nodes %s"
              .formatted(group.groupId(), NameFormatter.formatList(group.nodeIds())));
    }
    SortedMap<Integer, Integer> counts = new TreeMap<>();
    plan.partitionMoves().forEach(move -> counts.merge(move.destinationGroupId(), 1, Integer::sum));
    counts.forEach(
        (groupId, count) -> steps.add("Move %d partitions to group %d".formatted(count, groupId)));
    for (Plan.ReplicaMove move : plan.replicaMoves()) {
      steps.add(
          "Move the replica of %s from node %d to node %d"
              .formatted(
                  NameFormatter.formatGroup(move.groupId()),
                  move.outgoing().nodeId(),
                  move.targetNodeId()));
    }
    int replicaCount = plan.replicaMoves().size();
    for (Plan.VoterChange change : plan.voterChanges()) {
      String name = NameFormatter.formatGroup(change.groupId());
      change
          .addedNodeIds()
          .forEach(nodeId -> steps.add("Add a voter of %s on node %d".formatted(name, nodeId)));
      change
          .removedNodeIds()
          .forEach(
              nodeId -> steps.add("Remove the voter of %s on node %d".formatted(name, nodeId)));
      replicaCount += change.addedNodeIds().size();
    }
    plan.droppedGroupIds().forEach(groupId -> steps.add("Delete group " + groupId));
    plan.retiredNodeIds().forEach(nodeId -> steps.add("Retire node " + nodeId));
    return new AdminResponse.Plan(
        plan.partitionMoves().size(),
        replicaCount,
        plan.getBytesTotal(),
        steps.isEmpty() ? 0 : estimatedMillis,
        steps);
  }

  /** Returns the most bytes that {@code plan} copies to one node. */
  public static long computeMaxIncomingBytes(CatalogState state, Plan plan) {
    return PlanChecks.computeIncomingBytes(state, plan, Plan.ReplicaMove::sizeBytes)
        .values()
        .stream()
        .reduce(0L, Math::max);
  }
}
