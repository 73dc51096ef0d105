package io.flotilla.catalog.planner;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.raft.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Refuses a plan that needs a group without a quorum or that would overfill a disk or a heap. */
final class PlanChecks {
  /** The part of a node's free space that copies may use. The rest is left for new appends. */
  private static final double USABLE_FREE_FRACTION = 0.9;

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
    SortedSet<Integer> groupIds = new TreeSet<>();
    plan.replicaMoves().forEach(move -> groupIds.add(move.groupId()));
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      groupIds.add(state.getPartitions().getOwner(move.partitionId()));
      groupIds.add(move.destinationGroupId());
    }
    for (int groupId : groupIds) {
      CatalogGroup group = state.getFleet().findGroup(groupId);
      if (group != null && !group.configuration().hasQuorum(this::isAvailable)) {
        List<Member> missing =
            group.configuration().voters().stream().filter(v -> !isAvailable(v)).toList();
        throw new RefusalException(
            "The operation needs %s, which has no quorum: nodes %s are down or have lost their data; start them first"
                .formatted(
                    Names.formatGroup(groupId),
                    Names.formatList(CatalogState.listNodeIds(missing))));
      }
    }
  }

  private boolean isAvailable(Member member) {
    return measurements.isUp(member.nodeId()) && !state.getFleet().hasLostDirectory(member);
  }

  private void checkDiskSpace() throws RefusalException {
    for (Map.Entry<Integer, Long> entry : computeIncomingBytes(state, plan).entrySet()) {
      int nodeId = entry.getKey();
      long freeBytes = measurements.getFreeDiskBytes(nodeId);
      if (measurements.isUp(nodeId) && entry.getValue() > USABLE_FREE_FRACTION * freeBytes) {
        throw new RefusalException(
            "The operation would overfill the disk of node %d: incoming_bytes=%d free_bytes=%d; add nodes or disk space, keep more groups, or shorten the retention"
                .formatted(nodeId, entry.getValue(), freeBytes));
      }
    }
  }

  /** Returns the bytes that {@code plan} copies to each node. */
  static SortedMap<Integer, Long> computeIncomingBytes(CatalogState state, Plan plan) {
    Map<Integer, Long> byGroup = new HashMap<>();
    plan.partitionMoves()
        .forEach(move -> byGroup.merge(move.destinationGroupId(), move.sizeBytes(), Long::sum));
    SortedMap<Integer, Long> byNode = new TreeMap<>();
    for (CatalogGroup group : state.getFleet().listDataGroups()) {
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
          move.sizeBytes() + byGroup.getOrDefault(move.groupId(), 0L),
          Long::sum);
    }
    return byNode;
  }
}
