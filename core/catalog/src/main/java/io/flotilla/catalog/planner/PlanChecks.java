package io.flotilla.catalog.planner;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.OpenMove;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** Refuses a plan that needs a group without a quorum or that would overfill a disk or a heap. */
final class PlanChecks {
  private final CatalogState state;
  private final Measurements measurements;
  private final Plan plan;

  PlanChecks(CatalogState state, Measurements measurements, Plan plan) {
    this.state = state;
    this.measurements = measurements;
    this.plan = plan;
  }

  void checkPlan() throws RefusalException {
    checkQuorums();
    checkDiskSpace();
    HeapLimits.checkPlan(state, measurements, plan);
  }

  private void checkQuorums() throws RefusalException {
    NavigableSet<Integer> groupIds = new TreeSet<>();
    plan.replicaMoves().forEach(move -> groupIds.add(move.groupId()));
    plan.voterChanges().forEach(change -> groupIds.add(change.groupId()));
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      groupIds.add(state.getPartitions().getOwner(move.partitionId()));
      groupIds.add(move.destinationGroupId());
      OpenMove openMove = state.getPartitions().findOpenMove(move.partitionId());
      if (openMove != null) {
        groupIds.add(openMove.destinationGroupId());
      }
    }
    // A group is deleted when its leader confirms that it holds nothing, or if it never had one.
    plan.droppedGroupIds().stream()
        .filter(groupId -> state.getNodeGroupTable().getGroup(groupId).isCreated())
        .forEach(groupIds::add);
    for (int groupId : groupIds) {
      CatalogGroup group = state.getNodeGroupTable().findGroup(groupId);
      if (group != null && !group.configuration().hasQuorum(this::isAvailable)) {
        List<Member> missing =
            group.configuration().voters().stream().filter(v -> !isAvailable(v)).toList();
        throw new RefusalException(
            "The operation needs %s, which has no quorum: nodes %s are down or have lost their data; start them first, or if they are lost run '%s'"
                .formatted(
                    NameFormatter.formatGroup(groupId),
                    NameFormatter.formatList(CatalogState.listNodeIds(missing)),
                    NameFormatter.formatRecoveryCommand(groupId)));
      }
    }
  }

  private boolean isAvailable(Member member) {
    return measurements.isUp(member.nodeId())
        && !state.getNodeGroupTable().hasLostDirectory(member);
  }

  private void checkDiskSpace() throws RefusalException {
    DiskBudget budget = DiskBudget.createForPlan(state, measurements);
    Plan added = plan.withPartitionMoves(budget.listHandoffs(plan.partitionMoves()));
    for (Map.Entry<Integer, Long> entry :
        computeIncomingBytes(state, added, budget::getAddedBytes).entrySet()) {
      int nodeId = entry.getKey();
      if (measurements.isUp(nodeId)
          && !budget.hasRoom(nodeId, entry.getValue())
          && !canEvacuate(nodeId, added.partitionMoves())) {
        throw new RefusalException(
            "The operation would overfill the disk of node %d: %s; add nodes or disk space, keep more groups, or shorten the retention"
                .formatted(nodeId, budget.describeShortage(nodeId, entry.getValue())));
      }
    }
  }

  /** A full node copies nothing, and its voters are replaced when they block {@code moves}. */
  private boolean canEvacuate(int nodeId, List<Plan.PartitionMove> moves) {
    if (measurements.getUsableDiskBytes(nodeId) >= 0
        || state.getMaintenance().isInMaintenance(nodeId)) {
      return false;
    }
    DiskBudget budget = DiskBudget.createForPlan(state, measurements);
    budget.reserveHistory(moves);
    ReplicaPlacer placer =
        ReplicaPlacer.create(
            state, measurements, budget, plan.retiredNodeIds(), plan.droppedGroupIds());
    Set<Integer> destinationIds = new HashSet<>();
    moves.forEach(move -> destinationIds.add(move.destinationGroupId()));
    for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
      for (Member voter : group.configuration().voters()) {
        if (voter.nodeId() == nodeId && destinationIds.contains(group.groupId())) {
          NodeInfo successor = placer.findSuccessor(group, voter);
          if (successor == null) {
            return false;
          }
          placer.recordMove(group, voter, successor.nodeId());
        }
      }
    }
    return true;
  }

  /** Returns the bytes that {@code plan} copies to each node. */
  static SortedMap<Integer, Long> computeIncomingBytes(
      CatalogState state, Plan plan, ToLongFunction<Plan.ReplicaMove> replicaBytes) {
    Map<Integer, Long> byGroup = new HashMap<>();
    plan.partitionMoves()
        .forEach(move -> byGroup.merge(move.destinationGroupId(), move.sizeBytes(), Long::sum));
    SortedMap<Integer, Long> byNode = new TreeMap<>();
    for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
      long bytes = byGroup.getOrDefault(group.groupId(), 0L);
      group.listFutureVoters().forEach(voter -> byNode.merge(voter.nodeId(), bytes, Long::sum));
    }
    for (Plan.NewGroup group : plan.newGroups()) {
      long bytes = byGroup.getOrDefault(group.groupId(), 0L);
      group.nodeIds().forEach(nodeId -> byNode.merge(nodeId, bytes, Long::sum));
    }
    for (Plan.ReplicaMove move : plan.replicaMoves()) {
      byNode.merge(
          move.targetNodeId(),
          replicaBytes.applyAsLong(move) + byGroup.getOrDefault(move.groupId(), 0L),
          Long::sum);
    }
    for (Plan.VoterChange change : plan.voterChanges()) {
      change
          .addedNodeIds()
          .forEach(nodeId -> byNode.merge(nodeId, change.replicaBytes(), Long::sum));
    }
    return byNode;
  }
}
