package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.planner.OwnershipPlanner;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.RecoveryTable;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.raft.Configuration;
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
  private final Steps steps;
  private final Messenger messenger;

  RecoveryReconciler(ControllerContext context) {
    this.messenger = context.steps().getMessenger();
    this.context = context;
    this.recovery = context.state().getRecovery();
    this.steps = context.steps();
  }

  void reconcile() {
    if (!context.hasNodeStates()) {
      return;
    }
    // Only the previous release begins a recovery at format version 1, which cannot store a gap.
    boolean recovering = recovery.isRunning() && messenger.getFormatVersion() >= 2;
    for (CatalogGroup group : context.getFleet().listGroups()) {
      if (context.hasRecordedLeader(group)) {
        addVoter(group);
      } else if (recovering
          && recovery.includesGroup(group.groupId())
          && group.groupId() != CATALOG_GROUP_ID) {
        restartGroup(group);
      }
    }
    if (recovering
        && context.getFleet().listDataGroups().stream().allMatch(context::hasRecordedLeader)) {
      steps.runStep(
          List.of("reconcile-ownership"),
          onComplete -> runRound(recovery.getFenceEpoch(), Map.of(), onComplete));
    }
  }

  /** One at a time, so that the second copy exists as early as possible. */
  private void addVoter(CatalogGroup group) {
    if (group.needsAddition() && group.replacements().stream().noneMatch(Replacement::isAddition)) {
      NodeInfo target = context.createPlacer().findAddition(context.getFleet(), group);
      if (target != null) {
        steps.propose(
            List.of("replace", group.groupId()),
            new CatalogCommand.BeginAddition(group.groupId(), target.nodeId()));
      }
    }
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
                      /* lastEntry= */ null),
                  _ -> onComplete.run()));
    }
  }

  /** Sends each group its step, and continues for as long as all answer. */
  private void runRound(
      int fenceEpoch, Map<Integer, Recovery.Step> plannedSteps, Runnable onComplete) {
    List<CatalogGroup> groups = context.getFleet().listDataGroups();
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
                  fenceEpoch, inventories, new SegmentSurvey(context, messenger), onComplete);
            }
          });
    }
  }

  private void finishRound(
      int fenceEpoch,
      SortedMap<Integer, Recovery.Inventory> inventories,
      SegmentSurvey survey,
      Runnable onComplete) {
    if (steps.isStopped()
        || !recovery.isRunning()
        || fenceEpoch != recovery.getFenceEpoch()
        || !context.getFleet().listDataGroups().stream()
            .allMatch(group -> inventories.containsKey(group.groupId()))) {
      onComplete.run();
      return;
    }
    var planner = new OwnershipPlanner(context.state(), inventories, survey);
    Map<Integer, Recovery.Step> plannedSteps = planner.planSteps();
    if (survey.hasUnsentQueries()) {
      survey.sendQueries(
          complete -> {
            if (complete) {
              finishRound(fenceEpoch, inventories, survey, onComplete);
            } else {
              onComplete.run();
            }
          });
    } else if (plannedSteps.isEmpty()) {
      steps.commitCommand(planner.createOutcome(), _ -> onComplete.run());
    } else {
      context
          .scheduler()
          .schedule(
              context.tuning().reconcileIntervalNanos() / 2,
              () -> runRound(fenceEpoch, plannedSteps, onComplete));
    }
  }
}
