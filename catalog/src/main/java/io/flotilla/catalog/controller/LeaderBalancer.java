package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spreads leaders over the nodes. A transfer delays appends briefly, so a node gives up or takes at
 * most one leadership per round, and only if that narrows a difference of two or more.
 */
final class LeaderBalancer {
  private final ControllerContext context;
  private final NodeMonitor nodes;
  private long lastRoundNanos;

  LeaderBalancer(ControllerContext context) {
    this.context = context;
    this.nodes = context.nodes();
    this.lastRoundNanos = context.scheduler().getNanoTime();
  }

  void reconcile() {
    long now = context.scheduler().getNanoTime();
    if (now - lastRoundNanos >= context.tuning().leaderBalanceIntervalNanos()
        && context.getPartitions().listOpenMoves().isEmpty()) {
      lastRoundNanos = now;
      balanceDataLeaders();
      moveCatalogLeader();
    }
  }

  private void balanceDataLeaders() {
    List<CatalogGroup> groups = context.getFleet().listDataGroups();
    Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
    for (CatalogGroup group : groups) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      if (leader != null) {
        leaderCounts.addTo(leader.nodeId(), 1);
      }
    }
    IntSet usedNodeIds = new IntOpenHashSet();
    for (CatalogGroup group : groups) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      if (leader == null || usedNodeIds.contains(leader.nodeId())) {
        continue;
      }
      streamSuccessors(group, leader)
          .filter(
              voter ->
                  !usedNodeIds.contains(voter.nodeId())
                      && leaderCounts.get(voter.nodeId()) + 2 <= leaderCounts.get(leader.nodeId()))
          .min(Comparator.comparingInt(voter -> leaderCounts.get(voter.nodeId())))
          .ifPresent(
              voter -> {
                usedNodeIds.add(leader.nodeId());
                usedNodeIds.add(voter.nodeId());
                transferLeadership(group, voter);
              });
    }
  }

  private void moveCatalogLeader() {
    CatalogGroup catalog = context.getFleet().getGroup(CATALOG_GROUP_ID);
    NodeMonitor.Leader leader = nodes.findLeader(CATALOG_GROUP_ID);
    if (leader != null && !context.state().acceptsReplicas(leader.nodeId())) {
      streamSuccessors(catalog, leader)
          .findFirst()
          .ifPresent(voter -> transferLeadership(catalog, voter));
    }
  }

  /** A node that has just started is still cold, and may be in a crash loop. */
  private Stream<Member> streamSuccessors(CatalogGroup group, NodeMonitor.Leader leader) {
    return group.configuration().voters().stream()
        .filter(
            voter ->
                leader.isCurrent(voter)
                    && group.findReplacement(voter.replicaId()) == null
                    && context.state().acceptsReplicas(voter.nodeId())
                    && context.getMaintenance().mayLead(voter.nodeId())
                    && !nodes.hasResignedRecently(voter.nodeId())
                    && nodes.isServingFor(
                        voter.nodeId(), 2 * context.tuning().leaderBalanceIntervalNanos()));
  }

  private void transferLeadership(CatalogGroup group, Member successor) {
    context
        .steps()
        .callLeader(new GroupRequest.TransferLeadership(group.groupId(), successor.replicaId()));
  }
}
