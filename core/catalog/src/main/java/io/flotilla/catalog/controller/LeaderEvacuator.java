package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.raft.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Moves all leaderships off the nodes that are in maintenance, and off degraded ones while a
 * successor is faster. It uses no pacing.
 */
final class LeaderEvacuator {
  private static final int DEGRADED_PENALTY = 1;

  private final ControllerContext context;
  private final NodeMonitor nodes;
  private final SlowDiskDetector slowDisks;

  LeaderEvacuator(ControllerContext context, SlowDiskDetector slowDisks) {
    this.slowDisks = slowDisks;
    this.context = context;
    this.nodes = context.nodes();
  }

  void reconcile() {
    // The catalog goes last, because its transfer ends this controller.
    for (CatalogGroup group : context.getNodeGroupTable().listGroups().reversed()) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      if (leader != null && !context.getMaintenance().mayLead(leader.nodeId())) {
        evacuateLeader(group, leader);
      }
    }
  }

  /** Equally suitable successors take turns by group ID. The balancer evens out the rest. */
  private void evacuateLeader(CatalogGroup group, NodeMonitor.Leader leader) {
    List<Member> voters = new ArrayList<>(group.configuration().voters());
    Collections.rotate(voters, group.groupId());
    voters.stream()
        .filter(
            voter ->
                isBetterLeader(voter.nodeId(), leader.nodeId())
                    && leader.isCurrent(voter)
                    && !awaitsDemotion(group, voter)
                    && nodes.isServing(voter.nodeId()))
        .min(Comparator.comparingInt(voter -> getPenalty(voter.nodeId())))
        .ifPresent(
            voter ->
                context
                    .steps()
                    .callLeader(
                        new GroupRequest.TransferLeadership(group.groupId(), voter.replicaId())));
  }

  /** A mark outlasts its cause, and a successor can be slow without a mark yet. */
  private boolean isBetterLeader(int nodeId, int leaderNodeId) {
    int leaderPenalty = getPenalty(leaderNodeId);
    return getPenalty(nodeId) < leaderPenalty
        && (leaderPenalty > DEGRADED_PENALTY || slowDisks.mayBeSlowerThan(leaderNodeId, nodeId));
  }

  /**
   * Such a voter would resign at once, and the promotion of its successor needs a stable leader.
   * That can be so for a successor that has not reported yet, as after each election of the
   * catalog.
   */
  private boolean awaitsDemotion(CatalogGroup group, Member voter) {
    Replacement replacement = group.findReplacement(voter.replicaId());
    if (replacement == null) {
      return false;
    }
    int nodeId = replacement.incoming().nodeId();
    return nodes.isIntact(group.groupId(), replacement.incoming())
        || !(nodes.hasReported(nodeId) || nodes.isDown(nodeId));
  }

  /** Any node is a better leader than one that is about to be switched off. */
  private int getPenalty(int nodeId) {
    if (context.getMaintenance().isInMaintenance(nodeId)) {
      return 3;
    }
    if (nodes.isResigning(nodeId)) {
      return 2;
    }
    return context.getMaintenance().isDegraded(nodeId) ? DEGRADED_PENALTY : 0;
  }
}
