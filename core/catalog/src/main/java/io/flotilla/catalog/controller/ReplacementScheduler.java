package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.planner.ExclusionReason;
import io.flotilla.catalog.planner.ReplicaPlacer;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.NodeGroupTable;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.raft.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which voters are replaced and by which nodes, for repairs and for operations. */
final class ReplacementScheduler {
  private final ControllerContext context;
  private final NodeMonitor nodes;

  /** Created when a pass first needs it, and shared by the choices of that pass. */
  private @Nullable ReplicaPlacer placer;

  /** Since when each member has been absent from the reports of its running node. */
  private Map<Member, Long> missingSinceNanos = new HashMap<>();

  /** By node ID. Maintenance can end while the node is still starting. */
  private final Map<Integer, Long> lastMaintenanceNanos = new HashMap<>();

  /** The repairs that have no node but the learner of another replacement, by that replacement. */
  private final Map<Replacement, Replacement> redirections = new HashMap<>();

  /** By outgoing voter, why the last pass could not begin its planned replacement. */
  private final Map<Member, String> blockedReasons = new HashMap<>();

  ReplacementScheduler(ControllerContext context) {
    this.context = context;
    this.nodes = context.nodes();
  }

  /** Returns the replacements of {@code group}, each with the voter that it is to demote now. */
  List<Replacement> listEffectiveReplacements(CatalogGroup group) {
    return group.replacements().stream()
        .map(replacement -> redirections.getOrDefault(replacement, replacement))
        .toList();
  }

  @Nullable String findBlockedReason(Member outgoing) {
    return blockedReasons.get(outgoing);
  }

  void reconcile() {
    placer = null;
    redirections.clear();
    blockedReasons.clear();
    if (!context.hasNodeStates()) {
      return;
    }
    trackMissingReplicas();
    trackMaintenance();
    List<CatalogOperation> running = context.getOperations().listRunning();
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      if (leader == null || !group.isCreated()) {
        continue;
      }
      for (Replacement replacement : group.replacements()) {
        boolean stalled = hasStalledLearner(group, replacement, leader);
        if (stalled) {
          context.stalls().excludeNode(replacement.incoming().nodeId());
        }
        if (stalled
            || isObsolete(group, replacement, leader, running)
            || hasStayedFull(group, replacement.incoming().nodeId())) {
          context
              .steps()
              .propose(
                  new CatalogCommand.AbandonReplacement(
                      group.groupId(), replacement.incoming().replicaId()));
        }
      }
      if (group.findSurplusLearner() == null) {
        beginNextReplacement(group, leader, running);
      }
    }
  }

  private boolean isObsolete(
      CatalogGroup group,
      Replacement replacement,
      NodeMonitor.Leader leader,
      List<CatalogOperation> running) {
    Member incoming = replacement.incoming();
    return hasLostData(incoming, leader)
        || isNeedlessRebuild(replacement, leader)
        || context.hasTimedOut(incoming.nodeId())
        || !context.state().acceptsReplicas(incoming.nodeId())
        || ((replacement.operationId() == Replacement.REPAIR || context.isPaused(replacement))
            && running.stream()
                .anyMatch(operation -> namesOtherSuccessor(operation, group, replacement)));
  }

  /**
   * A silent learner can also have a failed link. So it is kept if no other node is eligible, or if
   * the operator has named it and the group has all its voters.
   */
  private boolean hasStalledLearner(
      CatalogGroup group, Replacement replacement, NodeMonitor.Leader leader) {
    if (!context.stalls().hasTimedOut(replacement.incoming())
        || hasRecentMaintenance(replacement.incoming().nodeId())) {
      return false;
    }
    CatalogOperation operation = context.getOperations().findUnfinished(replacement.operationId());
    boolean named = operation != null && operation.spec() instanceof OperationSpec.ReplaceNode;
    return !(named && leader.isResponsive(replacement.outgoing()))
        && getPlacer().hasAlternative(group, replacement);
  }

  /** Returns whether a repair would delete a voter that follows its leader again. */
  static boolean isNeedlessRebuild(Replacement replacement, NodeMonitor.Leader leader) {
    return replacement.operationId() == Replacement.REPAIR
        && !replacement.isAddition()
        && replacement.incoming().nodeId() == replacement.outgoing().nodeId()
        && replacement.incoming().directoryId() == replacement.outgoing().directoryId()
        && leader.isResponsive(replacement.outgoing());
  }

  /** A full node copies no segments. The catalog has none, and uses the node's reserve. */
  private boolean hasStayedFull(CatalogGroup group, int nodeId) {
    return group.groupId() != CATALOG_GROUP_ID
        && nodes.isFullFor(nodeId, context.tuning().blockingTimeoutNanos());
  }

  private boolean namesOtherSuccessor(
      CatalogOperation operation, CatalogGroup group, Replacement replacement) {
    return operation.spec() instanceof OperationSpec.ReplaceNode(int nodeId, int withNodeId)
        && nodeId == replacement.outgoing().nodeId()
        && withNodeId != replacement.incoming().nodeId()
        && getPlacer().findExclusion(group, replacement.outgoing(), withNodeId) == null;
  }

  private boolean hasLostData(Member member, NodeMonitor.Leader leader) {
    return context.getNodeGroupTable().hasLostDirectory(member)
        || leader.isRegressed(member)
        || isMissing(member);
  }

  /**
   * A replica that finds itself regressed is deleted, and only the leader of that moment knows why.
   * The delay leaves time for the creation of a new replica to show in a report.
   */
  private boolean isMissing(Member member) {
    Long sinceNanos = missingSinceNanos.get(member);
    return sinceNanos != null
        && context.scheduler().getNanoTime() - sinceNanos >= context.tuning().downTimeoutNanos();
  }

  private void trackMissingReplicas() {
    Map<Member, Long> missing = new HashMap<>();
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      for (Member member : group.configuration().listMembers()) {
        if (nodes.isUp(member.nodeId()) && nodes.findReplica(group.groupId(), member) == null) {
          missing.put(
              member, missingSinceNanos.getOrDefault(member, context.scheduler().getNanoTime()));
        }
      }
    }
    missingSinceNanos = missing;
  }

  private void trackMaintenance() {
    long nowNanos = context.scheduler().getNanoTime();
    lastMaintenanceNanos
        .values()
        .removeIf(nanos -> nowNanos - nanos >= context.tuning().blockingTimeoutNanos());
    for (CatalogNode node : context.getNodeGroupTable().listNodes()) {
      if (context.getMaintenance().isInMaintenance(node.getNodeId())) {
        lastMaintenanceNanos.put(node.getNodeId(), nowNanos);
      }
    }
  }

  private boolean hasRecentMaintenance(int nodeId) {
    return lastMaintenanceNanos.containsKey(nodeId);
  }

  /** Failed voters go first and at once. Working ones go one at a time, to bound the copying. */
  private void beginNextReplacement(
      CatalogGroup group, NodeMonitor.Leader leader, List<CatalogOperation> running) {
    for (Member voter : group.configuration().voters()) {
      if (group.findReplacement(voter.replicaId()) != null) {
        continue;
      }
      boolean failed = hasLostData(voter, leader) || nodes.isDown(voter.nodeId());
      boolean stalled =
          context.stalls().hasTimedOut(voter)
              || (hasStayedFull(group, voter.nodeId()) && !leader.isCurrent(voter));
      if ((failed || stalled)
          && (beginPlanned(group, voter, running)
              || (failed
                  ? beginRepair(group, leader, voter, running)
                  : beginEvacuation(group, leader, voter, running)))) {
        return;
      }
    }
    if (!group.replacements().stream().allMatch(context::isPaused)) {
      return;
    }
    for (Member voter : group.configuration().voters()) {
      if (group.findReplacement(voter.replicaId()) == null
          && (beginPlanned(group, voter, running)
              || beginEvacuation(group, leader, voter, running)
              || (isOnRetiredNode(group, voter) && beginOnBestNode(group, voter)))) {
        return;
      }
    }
  }

  /** A recovery can continue a restored group on a node that was retired after the backup. */
  private boolean isOnRetiredNode(CatalogGroup group, Member voter) {
    CatalogNode node = context.getNodeGroupTable().findNode(voter.nodeId());
    return node != null && node.retired() && nodes.findReplica(group.groupId(), voter) != null;
  }

  /** The latest operation goes first, because a node replacement overtakes the earlier ones. */
  private boolean beginPlanned(CatalogGroup group, Member voter, List<CatalogOperation> running) {
    for (CatalogOperation operation : running.reversed()) {
      if (operation.getPlanOrEmpty().replacesVoter(group.groupId(), voter)) {
        return beginOnTarget(
            group, voter, findPlannedTarget(group, voter, operation), operation.operationId());
      }
    }
    return false;
  }

  /** Returns the planned successor or a substitute, or records why there is none. */
  private @Nullable NodeInfo findPlannedTarget(
      CatalogGroup group, Member voter, CatalogOperation operation) {
    Plan plan = operation.getPlanOrEmpty();
    Plan.ReplicaMove move = plan.findReplicaMove(voter);
    if (move != null) {
      int nodeId = move.targetNodeId();
      ExclusionReason reason = getPlacer().findExclusion(group, voter, nodeId);
      if (reason == null || (reason == ExclusionReason.DOWN && !context.hasTimedOut(nodeId))) {
        return context.getNodeGroupTable().getNode(nodeId).info();
      }
      if (operation.spec() instanceof OperationSpec.ReplaceNode
          && (hasRecentMaintenance(nodeId) || reason == ExclusionReason.INSUFFICIENT_SPACE)) {
        blockedReasons.put(voter, reason.describeNode(nodeId));
        return null;
      }
    }
    NodeInfo target = getPlacer().findSuccessor(group, voter);
    // Only a retirement is worth the loss of a zone.
    if (target != null
        && ((plan.retiredNodeIds().contains(voter.nodeId()) && !awaitsZone(group, voter, target))
            || getPlacer().compareZones(group, voter, target) <= 0)) {
      return target;
    }
    blockedReasons.put(
        voter,
        "no running node %s can replace node %d%s; add a node"
            .formatted(
                target == null ? "on another host" : "outside the zones of the other voters",
                voter.nodeId(),
                getPlacer().describeExclusions(group, voter)));
    return null;
  }

  private boolean beginRepair(
      CatalogGroup group, NodeMonitor.Leader leader, Member voter, List<CatalogOperation> running) {
    int nodeId = voter.nodeId();
    if (nodes.isUp(nodeId)) {
      return canRebuild(group, voter)
          ? beginOnNode(group, voter, nodeId, Replacement.REPAIR)
          : beginOnBestNode(group, voter);
    }
    boolean blocking = context.hasTimedOut(nodeId) && needsAllVoters(group, leader, running);
    return (blocking || context.isDead(nodeId))
        && !hasRecentMaintenance(nodeId)
        && !leader.isResponsive(voter)
        && (beginOnBestNode(group, voter) || redirectReplacement(group, leader, voter));
  }

  /**
   * Lets the learner of a working voter succeed {@code failed} instead. That learner can occupy the
   * only free host, and is not promoted while another voter is down.
   */
  private boolean redirectReplacement(
      CatalogGroup group, NodeMonitor.Leader leader, Member failed) {
    NodeGroupTable nodeGroupTable = context.getNodeGroupTable();
    for (Replacement replacement : group.replacements()) {
      String host = nodeGroupTable.getNode(replacement.incoming().nodeId()).info().host();
      if (!replacement.isAddition()
          && leader.isCurrent(replacement.outgoing())
          && !leader.isCurrent(failed)
          && Collections.frequency(nodeGroupTable.listOccupiedHosts(group, failed), host) == 1) {
        redirections.put(
            replacement, new Replacement(failed, replacement.incoming(), Replacement.REPAIR));
        return true;
      }
    }
    return false;
  }

  /** Replaces a voter that stays full or stalled, after the same delays as one that stays down. */
  private boolean beginEvacuation(
      CatalogGroup group, NodeMonitor.Leader leader, Member voter, List<CatalogOperation> running) {
    int nodeId = voter.nodeId();
    boolean full = hasStayedFull(group, nodeId);
    if (!(full || context.stalls().hasTimedOut(voter))
        || !nodes.isUp(nodeId)
        || context.getMaintenance().isInMaintenance(nodeId)) {
      return false;
    }
    long deadNanos = context.getDeadTimeoutNanos();
    boolean dead =
        full
            ? nodes.isFullFor(nodeId, deadNanos)
            : context.stalls().hasHungDiskFor(nodeId, deadNanos) && !context.outages().isOutage();
    return (dead || needsAllVoters(group, leader, running))
        && (beginOnBestNode(group, voter) || redirectReplacement(group, leader, voter));
  }

  /** Adoption, promotion, removal and the completion of a new group each wait for every voter. */
  private boolean needsAllVoters(
      CatalogGroup group, NodeMonitor.Leader leader, List<CatalogOperation> running) {
    if (!group.replacements().stream().allMatch(context::isPaused) || group.needsRemoval()) {
      return true;
    }
    int groupId = group.groupId();
    for (CatalogOperation operation : running) {
      Plan plan = operation.getPlanOrEmpty();
      boolean awaitsAdoption =
          !plan.partitionMoves().isEmpty() || !plan.droppedGroupIds().isEmpty();
      if (plan.createsGroup(groupId) || (awaitsAdoption && leader.leadership().remoteBytes() > 0)) {
        return true;
      }
    }
    return false;
  }

  /** A successor on the node of {@code voter} reuses its segments, also during maintenance. */
  private boolean canRebuild(CatalogGroup group, Member voter) {
    ExclusionReason reason = getPlacer().findExclusion(group, voter, voter.nodeId());
    return reason != ExclusionReason.RETIRED
        && reason != ExclusionReason.SHARED_HOST
        && !hasStayedFull(group, voter.nodeId());
  }

  private ReplicaPlacer getPlacer() {
    if (placer == null) {
      placer = context.createPlacer();
    }
    return placer;
  }

  private boolean beginOnBestNode(CatalogGroup group, Member outgoing) {
    NodeInfo target = getPlacer().findSuccessor(group, outgoing);
    return target != null
        && !awaitsZone(group, outgoing, target)
        && beginOnTarget(group, outgoing, target, Replacement.REPAIR);
  }

  /** No automatic choice gives up a zone for the absence of nodes that are expected to return. */
  private boolean awaitsZone(CatalogGroup group, Member outgoing, NodeInfo target) {
    return getPlacer().compareZones(group, outgoing, target) > 0
        && getPlacer()
            .streamNodesInBetterZones(group, outgoing, target)
            .map(NodeInfo::nodeId)
            .anyMatch(
                id -> hasRecentMaintenance(id) || !(nodes.isServing(id) || context.isDead(id)));
  }

  private boolean beginOnTarget(
      CatalogGroup group, Member outgoing, @Nullable NodeInfo target, long operationId) {
    if (target == null) {
      return false;
    }
    getPlacer().recordMove(group, outgoing, target.nodeId());
    return beginOnNode(group, outgoing, target.nodeId(), operationId);
  }

  boolean beginOnNode(CatalogGroup group, Member outgoing, int nodeId, long operationId) {
    context
        .steps()
        .propose(
            List.of("replace", group.groupId()),
            new CatalogCommand.BeginReplacement(
                group.groupId(), outgoing.replicaId(), nodeId, operationId));
    return true;
  }
}
