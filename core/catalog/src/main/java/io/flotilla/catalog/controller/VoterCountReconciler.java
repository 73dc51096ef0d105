package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.ReplicaPlacer;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.raft.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes voters until each group has its target count: after a recovery, during a change
 * of the replication factor, and after the cancellation of one. A group changes by one voter at a
 * time, so that a recovered one has its second copy as early as possible.
 */
final class VoterCountReconciler {
  private final ControllerContext context;
  private final MembershipReconciler membership;

  /** By group ID, why the last pass could not begin the next change. */
  private final Map<Integer, String> blockedReasons = new HashMap<>();

  /** The latest removal of each group, if its leader has refused it. */
  private final Map<GroupRequest.RemoveVoter, String> refusals = new HashMap<>();

  /** Created when a pass first needs it. */
  private @Nullable ReplicaPlacer placer;

  VoterCountReconciler(ControllerContext context, MembershipReconciler membership) {
    this.context = context;
    this.membership = membership;
  }

  @Nullable String findBlockedReason(int groupId) {
    return blockedReasons.get(groupId);
  }

  void reconcile() {
    placer = null;
    blockedReasons.clear();
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
      // An abandoned learner can still be promoted until its removal is recorded.
      if (leader == null
          || !context.hasRecordedLeader(group)
          || group.findSurplusLearner() != null) {
        continue;
      }
      if (group.needsRemoval()) {
        removeVoter(group, leader);
      } else if (group.needsAddition()
          && group.replacements().stream().noneMatch(Replacement::isAddition)) {
        addVoter(group);
      }
    }
  }

  private void addVoter(CatalogGroup group) {
    long operationId = context.getOperations().getAdditionOwnerId(group);
    if (operationId != Replacement.REPAIR
        && !(context.getOperations().isRunning(operationId) && context.hasNodeStates())) {
      return;
    }
    Plan.VoterChange change = findChange(group);
    NodeInfo target =
        change == null || operationId == Replacement.REPAIR
            ? getPlacer().findAddition(group)
            : getPlacer().findPlannedAddition(group, change.addedNodeIds());
    if (target == null) {
      blockedReasons.put(
          group.groupId(),
          "no running node on another host and in a suitable zone can take a further voter%s; add a node"
              .formatted(getPlacer().describeAdditionExclusions(group)));
      return;
    }
    getPlacer().recordAddition(group, target.nodeId());
    context
        .steps()
        .propose(
            List.of("replace", group.groupId()),
            new CatalogCommand.BeginAddition(group.groupId(), target.nodeId()));
  }

  private void removeVoter(CatalogGroup group, NodeMonitor.Leader leader) {
    CatalogOperation operation = context.getOperations().findVoterChanger(group.groupId());
    if (!context.hasNodeStates()
        || context.state().getRecovery().isRunning()
        || (operation != null && operation.state() != OperationState.RUNNING)) {
      return;
    }
    Member outgoing = chooseOutgoingVoter(group, leader);
    String reason = findRemovalObstacle(group, leader, outgoing);
    if (reason == null) {
      var request =
          new GroupRequest.RemoveVoter(
              group.groupId(), group.configuration().index(), outgoing.replicaId());
      context.steps().callLeader(request, request, response -> recordRefusal(request, response));
      reason = refusals.get(request);
    }
    if (reason != null) {
      blockedReasons.put(
          group.groupId(), "node %d remains a voter while %s".formatted(outgoing.nodeId(), reason));
    }
  }

  private @Nullable CatalogCommand recordRefusal(
      GroupRequest.RemoveVoter request, GroupResponse response) {
    refusals.keySet().removeIf(earlier -> earlier.groupId() == request.groupId());
    if (response instanceof GroupResponse.Refused(String reason)) {
      refusals.put(request, "the leader refuses its removal: " + reason);
    }
    return null;
  }

  /** A voter that is expected to return keeps its zone in the group, even while it is down. */
  private Member chooseOutgoingVoter(CatalogGroup group, NodeMonitor.Leader leader) {
    List<Member> voters = group.configuration().voters();
    for (Member voter : voters) {
      if (context.isDead(voter.nodeId())
          && !leader.isResponsive(voter)
          && !context.getMaintenance().isInMaintenance(voter.nodeId())) {
        return voter;
      }
    }
    Plan.VoterChange change = findChange(group);
    List<Integer> plannedNodeIds = change == null ? List.of() : change.removedNodeIds();
    return getPlacer()
        .chooseRemoval(
            voters,
            voter ->
                !isIntact(group, leader, voter)
                    ? 0
                    : plannedNodeIds.contains(voter.nodeId()) ? 1 : 2);
  }

  /**
   * An intact voter can have the only good copy of a segment that another voter lacks. So it leaves
   * only if all others are intact, and any other voter only if a majority of them is.
   */
  private @Nullable String findRemovalObstacle(
      CatalogGroup group, NodeMonitor.Leader leader, Member outgoing) {
    List<Member> remaining =
        group.configuration().voters().stream().filter(voter -> !voter.equals(outgoing)).toList();
    // A leader that runs release 0.4 would remove the voter without a scan of the remaining copies.
    if (remaining.size() < 3 && context.steps().getMessenger().getFormatVersion() < 5) {
      return "the upgrade is pending; run 'flotilla upgrade finish'";
    }
    List<Member> impaired =
        remaining.stream().filter(voter -> !isIntact(group, leader, voter)).toList();
    boolean intact = isIntact(group, leader, outgoing);
    if (impaired.size() > (intact ? 0 : (remaining.size() - 1) / 2)) {
      return "the voters on nodes %s are down, behind, under repair or in maintenance"
          .formatted(NameFormatter.formatList(CatalogState.listNodeIds(impaired)));
    }
    if (intact && !group.replacements().isEmpty()) {
      return "a member is being replaced";
    }
    return membership.mayHaveOnlyCopy(group.groupId(), leader, outgoing)
        ? "it can have the only copy of history from a group that has no leader"
        : null;
  }

  private boolean isIntact(CatalogGroup group, NodeMonitor.Leader leader, Member voter) {
    NodeReport.Replica replica = context.nodes().findReplica(group.groupId(), voter);
    return context.isServing(voter.nodeId())
        && replica != null
        && replica.remainingCopyBytes() == 0
        && leader.isCurrent(voter)
        && !context.getMaintenance().isInMaintenance(voter.nodeId());
  }

  private Plan.@Nullable VoterChange findChange(CatalogGroup group) {
    CatalogOperation operation = context.getOperations().findVoterChanger(group.groupId());
    return operation == null ? null : operation.getPlanOrEmpty().findVoterChange(group.groupId());
  }

  private ReplicaPlacer getPlacer() {
    if (placer == null) {
      placer = context.createPlacer();
    }
    return placer;
  }
}
