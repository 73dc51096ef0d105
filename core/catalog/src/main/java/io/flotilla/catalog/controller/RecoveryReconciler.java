package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.planner.OwnershipPlanner;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.RecoveryTable;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.SearchTimeout;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Carries out a recovery: restarts the groups, reconciles ownership, and adds the missing voters.
 */
final class RecoveryReconciler {
  private final ControllerContext context;
  private final RecoveryTable recovery;
  private final StepExecutor steps;
  private final Messenger messenger;
  private final SearchTimeout searchTimeout = new SearchTimeout();

  RecoveryReconciler(ControllerContext context) {
    this.messenger = context.steps().getMessenger();
    this.context = context;
    this.recovery = context.state().getRecovery();
    this.steps = context.steps();
  }

  void reconcile() {
    context.nodes().streamReports().forEach(this::closeFormerMembers);
    context.nodes().streamReports().forEach(this::closeRolledBackGroups);
    context.nodes().streamReports().forEach(this::raiseResumeOffset);
    if (!context.hasNodeStates()) {
      return;
    }
    recovery.listLostNodeIds().stream()
        .filter(context::isUp)
        .forEach(nodeId -> steps.propose(new CatalogCommand.RevokeLoss(nodeId)));
    // The previous release can have begun a recovery at a version that cannot skip offsets.
    boolean recovering =
        recovery.isRunning() && messenger.getFormatVersion() >= Recovery.MIN_FORMAT_VERSION;
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      if (context.hasRecordedLeader(group)) {

        if (!recovery.listSurvivorIds(group.groupId()).isEmpty()) {
          steps.propose(new CatalogCommand.RecordSurvivors(group.groupId(), List.of()));
        }
      } else if (recovering
          && recovery.includesGroup(group.groupId())
          && group.groupId() != CATALOG_GROUP_ID) {
        restartGroup(group);
      }
    }
    if (recovering
        && context.getNodeGroupTable().listDataGroups().stream()
            .allMatch(context::hasRecordedLeader)) {
      steps.runStep(
          List.of("reconcile-ownership"),
          onComplete -> runRound(recovery.getFenceEpoch(), Map.of(), onComplete));
    }
  }

  /** A recovery that finds no replica of a partition knows only the resume offset of its epoch. */
  private void raiseResumeOffset(NodeReport report) {
    for (NodeReport.Replica replica : report.replicas()) {
      NodeReport.Leadership leadership = replica.leadership();
      int epoch =
          leadership == null ? 0 : ResumeOffsets.getMinFenceEpoch(leadership.maxEndOffset());
      if (epoch > recovery.getMinNextFenceEpoch()
          && messenger.getFormatVersion() >= Recovery.MIN_FORMAT_VERSION) {
        steps.propose(new CatalogCommand.RaiseMinFenceEpoch(epoch));
      }
    }
  }

  /**
   * Former members that are restored from backups can elect a leader among themselves. They are
   * deleted only once the recorded members have a leader, because they can be the last copies.
   */
  private void closeFormerMembers(NodeReport report) {
    for (NodeReport.Replica replica : report.replicas()) {
      CatalogGroup group = context.getNodeGroupTable().findGroup(replica.groupId());
      NodeReport.Leadership leadership = replica.leadership();
      if (group == null
          || group.groupId() == CATALOG_GROUP_ID
          || leadership == null
          || leadership.configuration().index() >= group.configuration().index()
          || !context.isUp(report.node().nodeId())) {
        continue;
      }
      for (Member member : leadership.configuration().listVoters()) {
        if (context.getNodeGroupTable().isRemoved(group.groupId(), member.replicaId())) {
          closeReplica(group.groupId(), member, /* supersededIds= */ List.of());
        }
      }
    }
  }

  /**
   * A quorum that follows a leader of an earlier term, after a later one has committed an entry,
   * has lost that entry. So has one whose log excludes a reported commit. It would assign offsets
   * again, so it waits for a recovery.
   */
  private void closeRolledBackGroups(NodeReport report) {
    int nodeId = report.node().nodeId();
    for (NodeReport.Replica replica : report.replicas()) {
      int groupId = replica.groupId();
      NodeReport.Leadership leadership = replica.leadership();
      if (groupId == CATALOG_GROUP_ID
          || leadership == null
          || !context.nodes().isBehindLastLeader(replica, leadership)
          || Recovery.getGeneration(leadership.configuration().index())
              != steps.getGeneration(groupId)
          || !context.isUp(nodeId)) {
        continue;
      }
      var request = new Recovery.ConfirmTerm(groupId, replica.term());
      steps.runStep(
          request,
          onComplete ->
              steps.sendToNode(
                  nodeId,
                  Recovery.CONFIRM_TERM,
                  request,
                  response -> {
                    if (response instanceof GroupResponse.Accepted) {
                      leadership
                          .configuration()
                          .listVoters()
                          .forEach(
                              voter ->
                                  closeReplica(groupId, voter, /* supersededIds= */ List.of()));
                    }
                    onComplete.run();
                  }));
    }
  }

  private void closeReplica(int groupId, Member member, List<Integer> supersededIds) {
    steps.callNode(
        member.nodeId(),
        Recovery.CLOSE,
        new Recovery.CloseReplica(groupId, member.replicaId(), supersededIds));
  }

  private void restartGroup(CatalogGroup group) {
    Configuration configuration = group.configuration();
    if (configuration.index() == Recovery.getNextGenerationIndex(configuration.index() - 1)) {
      steps.runStep(
          List.of("recover", group.groupId()),
          onComplete ->
              steps.sendToNode(
                  configuration.voters().getFirst().nodeId(),
                  Recovery.RECOVER,
                  new Recovery.RecoverReplica(
                      group.groupId(),
                      configuration,
                      new byte[0],
                      new int[0],
                      recovery.getFenceEpoch(),
                      /* lastEntry= */ null,
                      context.nodes().listCommittedEntries(group.groupId())),
                  _ -> onComplete.run()));
    }
  }

  /** Sends each group its step, and continues for as long as all answer. */
  private void runRound(
      int fenceEpoch, Map<Integer, Recovery.Step> plannedSteps, Runnable onComplete) {
    List<CatalogGroup> groups = context.getNodeGroupTable().listDataGroups();
    SortedMap<Integer, Recovery.Inventory> inventories = new TreeMap<>();
    IntSet pendingIds = IntOpenHashSet.toSet(groups.stream().mapToInt(CatalogGroup::groupId));
    for (CatalogGroup group : groups) {
      int groupId = group.groupId();
      steps.sendToLeader(
          new GroupRequest.Reconcile(
              groupId,
              fenceEpoch,
              plannedSteps.getOrDefault(groupId, new Recovery.Step.Fence()),
              steps.getGeneration(groupId)),
          response -> {
            if (response instanceof GroupResponse.Reconciled(Recovery.Inventory inventory)
                && inventory.appliedIndex() >= group.configuration().index()) {
              inventories.put(groupId, inventory);
            }
            if (pendingIds.remove(groupId) && pendingIds.isEmpty()) {
              finishRound(
                  fenceEpoch,
                  inventories,
                  plannedSteps.values().stream()
                      .anyMatch(Recovery.Step.RaiseLeaderEpochs.class::isInstance),
                  new SegmentSurvey(context, messenger, searchTimeout),
                  onComplete);
            }
          });
    }
  }

  private void finishRound(
      int fenceEpoch,
      SortedMap<Integer, Recovery.Inventory> inventories,
      boolean leaderEpochsRaised,
      SegmentSurvey survey,
      Runnable onComplete) {
    if (steps.isStopped()
        || !recovery.isRunning()
        || fenceEpoch != recovery.getFenceEpoch()
        || !context.getNodeGroupTable().listDataGroups().stream()
            .allMatch(group -> inventories.containsKey(group.groupId()))) {
      onComplete.run();
      return;
    }
    var planner = new OwnershipPlanner(context.state(), inventories, survey);
    Map<Integer, Recovery.Step> raises =
        leaderEpochsRaised ? Map.of() : planner.planLeaderEpochRaises();
    if (raises.isEmpty() && closeOutdatedOwners(planner)) {
      onComplete.run();
      return;
    }
    Map<Integer, Recovery.Step> plannedSteps = raises.isEmpty() ? planner.planSteps() : raises;
    if (survey.hasUnsentQueries()) {
      survey.sendQueries(
          complete -> {
            if (complete) {
              finishRound(fenceEpoch, inventories, leaderEpochsRaised, survey, onComplete);
            } else {
              onComplete.run();
            }
          });
    } else if (awaitsSilentVoters(plannedSteps, inventories, survey)) {
      onComplete.run();
    } else if (plannedSteps.isEmpty()) {
      searchTimeout.resetTimeout();
      CatalogCommand.FinishRecovery outcome = planner.createOutcome();
      boolean awaitsCancellation =
          new OperationFinisher(context).cancelReversedOperations(outcome.owners());
      steps.commitIfPresent(awaitsCancellation ? null : outcome, onComplete);
    } else {
      context
          .scheduler()
          .schedule(
              context.tuning().reconcileIntervalNanos() / 2,
              () -> runRound(fenceEpoch, plannedSteps, onComplete));
    }
  }

  /**
   * A group that has lost a seal assigns the offsets of the partition's later owner again. Returns
   * whether there is such a group, whose recovery the reconciliation must then wait for.
   */
  private boolean closeOutdatedOwners(OwnershipPlanner planner) {
    Map<Integer, List<Integer>> idsByGroup = planner.findSupersededPartitionIds();
    idsByGroup.forEach(
        (groupId, supersededIds) -> {
          Configuration configuration =
              context.getNodeGroupTable().getGroup(groupId).configuration();
          configuration.listVoters().forEach(voter -> closeReplica(groupId, voter, supersededIds));
        });
    return !idsByGroup.isEmpty();
  }

  /**
   * A voter that is down can have the only copy of the records that a step gives up. The recovery
   * waits for it, unless the operator has accepted its loss or retires it.
   */
  private boolean awaitsSilentVoters(
      Map<Integer, Recovery.Step> plannedSteps,
      Map<Integer, Recovery.Inventory> inventories,
      SegmentSurvey survey) {
    AbsentNodes absences = context.nodes().getAbsences();
    List<Integer> nodeIds =
        inventories.keySet().stream()
            .filter(
                groupId ->
                    plannedSteps.get(groupId) instanceof Recovery.Step.ReplaceHistories step
                        && givesUpRecords(step, requireNonNull(inventories.get(groupId))))
            .flatMap(groupId -> survey.getSilentNodeIds(groupId).stream())
            .filter(nodeId -> !absences.isGivenUp(nodeId, context.state()))
            .toList();
    absences.setAwaitedIds(nodeIds);
    return !nodeIds.isEmpty();
  }

  private static boolean givesUpRecords(
      Recovery.Step.ReplaceHistories step, Recovery.Inventory inventory) {
    return inventory.ownerships().stream()
        .anyMatch(
            ownership ->
                countOffsets(
                        step.histories()
                            .getOrDefault(
                                new GroupRequest.Move(ownership.partitionId(), ownership.epoch()),
                                ownership.remoteHistory()))
                    < countOffsets(ownership.remoteHistory()));
  }

  private static long countOffsets(List<Recovery.Copy> history) {
    return history.stream()
        .flatMap(copy -> copy.segments().stream())
        .mapToLong(segment -> segment.endOffset() - segment.id().baseOffset())
        .sum();
  }
}
