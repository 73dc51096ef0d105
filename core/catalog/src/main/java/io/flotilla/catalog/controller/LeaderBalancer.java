package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Spreads leaders over the nodes. A transfer delays appends briefly, so a node gives up or takes at
 * most one leadership per round, and only if that narrows a difference of two or more. It also
 * moves a leader that cannot reach a member for which a replacement or an adoption waits, and one
 * of the {@link StarvedLeaders}.
 */
final class LeaderBalancer {
  private static final long LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_BACKOFF_EXPONENT = 7;

  private final ControllerContext context;
  private final NodeMonitor nodes;
  private final SlowDiskDetector slowDisks;
  private final StarvedLeaders starvedLeaders;
  private final Map<Integer, Long> failedLinkSinceNanos = new HashMap<>();

  /** By group ID, until its work ends. Balancing would undo these transfers. */
  private final Int2IntOpenHashMap linkTransferCounts = new Int2IntOpenHashMap();

  private long lastRoundNanos;

  LeaderBalancer(
      ControllerContext context, SlowDiskDetector slowDisks, StarvedLeaders starvedLeaders) {
    this.starvedLeaders = starvedLeaders;
    this.slowDisks = slowDisks;
    this.context = context;
    this.nodes = context.nodes();
    this.lastRoundNanos = context.scheduler().getNanoTime();
  }

  void reconcile() {
    long now = context.scheduler().getNanoTime();
    // Maintenance is how an operator repairs a node, so its earlier failures stop counting.
    nodes.getFlappingNodes().forgetFailures(context.getMaintenance()::isInMaintenance);
    context.getNodeGroupTable().listGroups().forEach(group -> avoidFailedLink(group, now));
    context.getNodeGroupTable().listDataGroups().forEach(this::relieveStarvedLeader);
    if (now - lastRoundNanos >= context.tuning().leaderBalanceIntervalNanos()
        && context.getPartitions().listOpenMoves().stream()
            .allMatch(context.stoppedGroups()::blocksMove)) {
      lastRoundNanos = now;
      balanceDataLeaders();
      moveCatalogLeader();
    }
  }

  private void relieveStarvedLeader(CatalogGroup group) {
    NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
    if (leader == null) {
      return;
    }
    if (starvedLeaders.isTransferDue(group, leader.nodeId())) {
      starvedLeaders
          .selectSuccessor(leader.nodeId(), streamSuccessors(group, leader))
          .ifPresent(voter -> starvedLeaders.recordTransfer(group, leader.nodeId(), voter));
    }
    for (Member voter : group.configuration().voters()) {
      if (starvedLeaders.isTransferPending(group, leader.nodeId(), voter)
          && streamSuccessors(group, leader).anyMatch(voter::equals)) {
        transferLeadership(group, voter);
      }
    }
  }

  private void avoidFailedLink(CatalogGroup group, long nowNanos) {
    int groupId = group.groupId();
    NodeMonitor.Leader leader = nodes.findLeader(groupId);
    if (leader == null) {
      return;
    }
    boolean hasWork = !group.replacements().isEmpty() || leader.leadership().remoteBytes() > 0;
    if (!hasWork) {
      linkTransferCounts.remove(groupId);
    }
    if (!hasWork
        || !hasFailedLink(group, leader)
        || (groupId == CATALOG_GROUP_ID && isAwaitingDeadTimeout())) {
      failedLinkSinceNanos.remove(groupId);
      return;
    }
    long failedNanos = nowNanos - failedLinkSinceNanos.computeIfAbsent(groupId, _ -> nowNanos);
    if (failedNanos >= getLinkTimeoutNanos(groupId)) {
      // The next node ID in cyclic order, so that repeated transfers try every voter.
      streamSuccessors(group, leader)
          .filter(voter -> voter.nodeId() != leader.nodeId())
          .min(
              Comparator.comparingLong(
                  voter -> Integer.toUnsignedLong(voter.nodeId() - leader.nodeId())))
          .ifPresent(
              voter -> {
                failedLinkSinceNanos.remove(groupId);
                linkTransferCounts.addTo(groupId, 1);
                transferLeadership(group, voter);
              });
    }
  }

  /**
   * A transfer of the catalog's leadership restarts all timers of the controller, so the blocking
   * timeout of an unresponsive member must expire first.
   */
  private long getLinkTimeoutNanos(int groupId) {
    return groupId == CATALOG_GROUP_ID
        ? 2 * context.tuning().blockingTimeoutNanos()
        : LINK_TIMEOUT_NANOS << Math.min(linkTransferCounts.get(groupId), MAX_BACKOFF_EXPONENT);
  }

  /** Returns whether a repair waits for the dead timeout, which a new controller would restart. */
  private boolean isAwaitingDeadTimeout() {
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      for (Member voter : group.configuration().voters()) {
        if (nodes.isDown(voter.nodeId())
            && !context.getMaintenance().isInMaintenance(voter.nodeId())
            && !nodes.isSilentFor(voter.nodeId(), context.getDeadTimeoutNanos())
            && group.findReplacement(voter.replicaId()) == null) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasFailedLink(CatalogGroup group, NodeMonitor.Leader leader) {
    return leader.leadership().members().stream()
        .anyMatch(
            status ->
                !status.responsive()
                    && !status.regressed()
                    && nodes.isServing(status.member().nodeId())
                    && nodes.findReplica(group.groupId(), status.member()) != null);
  }

  private void balanceDataLeaders() {
    List<CatalogGroup> groups = context.getNodeGroupTable().listDataGroups();
    Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
    for (CatalogGroup group : groups) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      if (leader != null) {
        leaderCounts.addTo(leader.nodeId(), 1);
      }
    }
    addCatalogLoad(leaderCounts, groups.size());
    IntSet usedNodeIds = new IntOpenHashSet();
    for (CatalogGroup group : groups) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      if (leader == null
          || usedNodeIds.contains(leader.nodeId())
          || linkTransferCounts.containsKey(group.groupId())) {
        continue;
      }
      streamSuccessors(group, leader)
          .filter(
              voter ->
                  !usedNodeIds.contains(voter.nodeId())
                      && !slowDisks.wasDegradedRecently(voter.nodeId())
                      && starvedLeaders.mayTakeLoad(voter.nodeId())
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

  /**
   * In a large cluster, relaying counts as a leadership. The catalog's leader counts as more than
   * any other node can have, so it leads only a group that no other voter can take.
   */
  private void addCatalogLoad(Int2IntOpenHashMap leaderCounts, int groupCount) {
    NodeGroupTable table = context.getNodeGroupTable();
    if (table.isLarge()) {
      for (Member voter : table.getGroup(CATALOG_GROUP_ID).configuration().voters()) {
        boolean local = voter.nodeId() == context.steps().getMessenger().getLocalNodeId();
        leaderCounts.addTo(voter.nodeId(), local ? groupCount + 1 : 1);
      }
    }
  }

  private void moveCatalogLeader() {
    CatalogGroup catalog = context.getNodeGroupTable().getGroup(CATALOG_GROUP_ID);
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
                        voter.nodeId(), context.getLeadershipDelayNanos(voter.nodeId())));
  }

  private void transferLeadership(CatalogGroup group, Member successor) {
    context
        .steps()
        .callLeader(new GroupRequest.TransferLeadership(group.groupId(), successor.replicaId()));
  }
}
