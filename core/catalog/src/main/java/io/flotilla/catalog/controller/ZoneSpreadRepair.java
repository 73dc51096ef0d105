package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.planner.ReplicaPlacer;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;

/** Moves a voter out of a zone whose outage would stop its group, once another zone can take it. */
final class ZoneSpreadRepair {
  /** With fewer zones, every placement has a majority in one of them. */
  private static final int MIN_ZONE_COUNT = 3;

  /**
   * Limits the target's replicas relative to the source's, so that the first node of a new zone
   * does not get a voter of every group.
   */
  private static final int MAX_REPLICA_RATIO = 2;

  /** In blocking timeouts. A restart can change a zone, and more restarts often follow. */
  private static final int MIN_UPTIME_FACTOR = 3;

  private final ControllerContext context;
  private final ReplacementScheduler replacements;
  private long lastRoundNanos;

  ZoneSpreadRepair(ControllerContext context, ReplacementScheduler replacements) {
    this.context = context;
    this.replacements = replacements;
    this.lastRoundNanos = context.scheduler().getNanoTime();
  }

  /** Waits for all operations, because their plans presume the present placement. */
  void reconcile() {
    long nowNanos = context.scheduler().getNanoTime();
    if (nowNanos - lastRoundNanos < context.tuning().leaderBalanceIntervalNanos()) {
      return;
    }
    lastRoundNanos = nowNanos;
    if (context.outages().hasRecentOutage()
        || !context.getOperations().listUnfinished().isEmpty()
        || countStableZones() < MIN_ZONE_COUNT) {
      return;
    }
    IntSet receivingNodeIds = new IntOpenHashSet();
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      group.replacements().forEach(running -> receivingNodeIds.add(running.incoming().nodeId()));
    }
    ReplicaPlacer placer = context.createPlacer();
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      if (isHealthy(group)) {
        repairGroup(group, placer, receivingNodeIds);
      }
    }
  }

  /** A node receives one replica at a time, so each choice sees the result of the previous one. */
  private void repairGroup(CatalogGroup group, ReplicaPlacer placer, IntSet receivingNodeIds) {
    List<Member> voters =
        group.configuration().voters().stream()
            .filter(voter -> placer.dependsOnZone(group, voter))
            .sorted(Comparator.comparingInt(voter -> -placer.getReplicaCount(voter.nodeId())))
            .toList();
    for (Member voter : voters) {
      NodeInfo target = placer.findSuccessor(group, voter, this::isStableInZone);
      if (target != null
          && placer.compareZones(group, voter, target) < 0
          && (group.groupId() == CATALOG_GROUP_ID
              || placer.getReplicaCount(target.nodeId())
                  < MAX_REPLICA_RATIO * placer.getReplicaCount(voter.nodeId()))
          && receivingNodeIds.add(target.nodeId())) {
        replacements.beginOnNode(group, voter, target.nodeId(), Replacement.REPAIR);
        placer.recordMove(group, voter, target.nodeId());
        return;
      }
    }
  }

  private long countStableZones() {
    return context.getNodeGroupTable().listNodes().stream()
        .filter(node -> !node.retired() && isStableInZone(node.info()))
        .map(node -> node.info().zone())
        .distinct()
        .count();
  }

  private boolean isHealthy(CatalogGroup group) {
    NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
    return leader != null
        && group.isCreated()
        && !group.needsAddition()
        && !group.needsRemoval()
        && group.replacements().isEmpty()
        && group.findSurplusLearner() == null
        && group.configuration().voters().stream()
            .allMatch(voter -> leader.isCurrent(voter) && isStable(voter.nodeId()));
  }

  private boolean isStableInZone(NodeInfo node) {
    return !node.zone().isEmpty() && isStable(node.nodeId());
  }

  private boolean isStable(int nodeId) {
    return context
            .nodes()
            .isServingFor(nodeId, MIN_UPTIME_FACTOR * context.tuning().blockingTimeoutNanos())
        && !context.getMaintenance().isInMaintenance(nodeId);
  }
}
