package io.flotilla.catalog.controller;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.ReplicaPlacer;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates groups and carries out their replacements.
 *
 * <p>It acts only on a configuration that the catalog has recorded, and every request names that
 * configuration's index. So the catalog knows each replica before the replica exists or votes.
 */
final class MembershipReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipReconciler.class);

  /** What a learner has left to copy, and when that number last changed. */
  private record CopyProgress(long remainingBytes, long changeNanos) {}

  private final ControllerContext context;
  private final NodeMonitor nodes;
  private final StepExecutor steps;
  private final ReplacementScheduler scheduler;
  private final SlowDiskDetector slowDisks;

  /** When the disk of each learner was last far slower than that of its outgoing voter. */
  private final Map<Replacement, Long> lastSlowerNanos = new HashMap<>();

  /** Why the group's leader last refused each promotion. */
  private final Map<Replacement, String> refusals = new HashMap<>();

  /** Has the refused promotions that are expected to succeed after the learner's catch-up. */
  private final Map<Replacement, CopyProgress> catchUps = new HashMap<>();

  MembershipReconciler(
      ControllerContext context, ReplacementScheduler scheduler, SlowDiskDetector slowDisks) {
    this.slowDisks = slowDisks;
    this.scheduler = scheduler;
    this.context = context;
    this.nodes = context.nodes();
    this.steps = context.steps();
  }

  @Nullable String findRefusal(Replacement replacement) {
    return refusals.get(replacement);
  }

  /** Returns whether the refusal of {@code replacement} only waits for a copy that advances. */
  boolean isCatchingUp(Replacement replacement) {
    CopyProgress progress = catchUps.get(replacement);
    return progress != null
        && context.scheduler().getNanoTime() - progress.changeNanos
            < context.tuning().blockingTimeoutNanos();
  }

  void reconcile() {
    Set<Replacement> replacements = new HashSet<>();
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      replacements.addAll(scheduler.listEffectiveReplacements(group));
      createInitialReplicas(group);
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      if (leader != null) {
        reconcileConfiguration(group, leader);
      } else if (!group.isCreated() && group.groupId() != CATALOG_GROUP_ID) {
        recreateIfLost(group);
      }
    }
    refusals.keySet().retainAll(replacements);
    catchUps.keySet().retainAll(refusals.keySet());
  }

  /**
   * Safe at any time: a node that ever had the replica has it, its tombstone or a new directory, or
   * has lost its marker. A replacement needs a leader, whose election can need the outgoing voter.
   */
  private void createInitialReplicas(CatalogGroup group) {
    for (Member voter : group.initialVoters()) {
      if (group.configuration().isVoter(voter)
          && (group.findReplacement(voter.replicaId()) == null
              || nodes.findLeader(group.groupId()) == null)) {
        createReplica(group, voter, group.initialVoters());
      }
    }
  }

  private void createReplica(CatalogGroup group, Member member, List<Member> initialVoters) {
    if (nodes.isUp(member.nodeId())
        && nodes.findReplica(group.groupId(), member) == null
        && !context.getNodeGroupTable().hasLostDirectory(member)) {
      steps.callNode(
          member.nodeId(),
          ControlEndpoints.CREATE_REPLICA,
          new ControlEndpoints.CreateReplica(group.groupId(), member, initialVoters));
    }
  }

  /**
   * One lost voter is enough to block the first election: another, on a node that started without
   * its marker, waits for the answers of all. The group holds nothing yet, so it is replaced, even
   * during an outage.
   */
  private void recreateIfLost(CatalogGroup group) {
    if (group.configuration().voters().stream()
        .allMatch(
            voter ->
                !nodes.isSilentFor(voter.nodeId(), context.tuning().blockingTimeoutNanos())
                    && !context.getNodeGroupTable().hasLostDirectory(voter))) {
      return;
    }
    try {
      List<Integer> nodeIds =
          ReplicaPlacer.create(context.state(), context, List.of(group.groupId()))
              .placeSubstitute(group);
      steps.propose(
          List.of("recreate"),
          new CatalogCommand.RecreateGroup(
              group.groupId(), nodeIds, /* persistsSubstitute= */ true));
    } catch (RefusalException e) {
      LOGGER.debug(
          "Cannot recreate a group yet: groupId={} cause={}", group.groupId(), e.getMessage());
    }
  }

  private void reconcileConfiguration(CatalogGroup group, NodeMonitor.Leader leader) {
    Configuration actual = leader.leadership().configuration();
    long recordedIndex = group.configuration().index();
    if (actual.isJoint()
        || !leader.leadership().configurationCommitted()
        || actual.index() < recordedIndex) {
      return;
    }
    if (actual.index() > recordedIndex) {
      steps.propose(new CatalogCommand.RecordConfiguration(group.groupId(), actual));
      return;
    }
    Member surplus = group.findSurplusLearner();
    if (surplus != null) {
      steps.callLeader(
          new GroupRequest.RemoveLearner(group.groupId(), recordedIndex, surplus.replicaId()));
      return;
    }
    scheduler
        .listEffectiveReplacements(group)
        .forEach(replacement -> advanceReplacement(group, leader, replacement));
  }

  private void advanceReplacement(
      CatalogGroup group, NodeMonitor.Leader leader, Replacement replacement) {
    int groupId = group.groupId();
    long index = group.configuration().index();
    Member incoming = replacement.incoming();
    Member outgoing = replacement.outgoing();
    if (!group.configuration().isLearner(incoming)) {
      steps.callLeader(new GroupRequest.AddLearner(groupId, index, incoming));
    } else if (!replacement.isAddition()
        && incoming.nodeId() == outgoing.nodeId()
        && nodes.findReplica(groupId, outgoing) != null) {
      deleteRegressedReplica(group, leader, replacement);
    } else if (nodes.findReplica(groupId, incoming) == null) {
      createLearner(group, replacement);
    } else if (!replacement.isAddition() && mayHaveOnlyCopy(groupId, leader, outgoing)) {
      recordObstacle(
          replacement,
          "node %d can have the only copy of history from a group that has no leader or is being recovered"
              .formatted(outgoing.nodeId()));
    } else if (wouldSlowGroup(leader, replacement)) {
      recordObstacle(
          replacement,
          "the WAL writes of the learner on node %d exceed slow_disk_threshold, and are far slower than those of node %d; check its disk"
              .formatted(incoming.nodeId(), outgoing.nodeId()));
    } else if (mayPromote(leader, replacement)) {
      var request =
          new GroupRequest.ReplaceVoter(groupId, index, incoming.replicaId(), outgoing.replicaId());
      steps.callLeader(
          request,
          request,
          response -> {
            refusals.remove(replacement);
            if (response instanceof GroupResponse.Refused(String reason)) {
              recordLeaderRefusal(groupId, replacement, reason);
            }
            return null;
          });
    }
  }

  private void recordObstacle(Replacement replacement, String reason) {
    refusals.put(replacement, reason);
    catchUps.remove(replacement);
  }

  private void recordLeaderRefusal(int groupId, Replacement replacement, String reason) {
    NodeReport.Replica learner = nodes.findReplica(groupId, replacement.incoming());
    if (learner == null || reason.contains(GroupRequest.ReplaceVoter.SLOW_COPY_REASON)) {
      recordObstacle(replacement, reason);
      return;
    }
    refusals.put(replacement, reason);
    catchUps.merge(
        replacement,
        new CopyProgress(learner.remainingCopyBytes(), context.scheduler().getNanoTime()),
        (previous, next) -> previous.remainingBytes == next.remainingBytes ? previous : next);
  }

  /**
   * A successor on the node of a missing initial voter would prevent its creation, which can be
   * merely delayed. The group would then have lost a voter, so the node must refuse it first.
   */
  private void createLearner(CatalogGroup group, Replacement replacement) {
    Member incoming = replacement.incoming();
    Member outgoing = replacement.outgoing();
    if (incoming.nodeId() != outgoing.nodeId() || !group.initialVoters().contains(outgoing)) {
      createReplica(group, incoming, List.of());
      return;
    }
    var request =
        new ControlEndpoints.CreateReplica(group.groupId(), outgoing, group.initialVoters());
    steps.runStep(
        request,
        onComplete ->
            steps.sendToNode(
                outgoing.nodeId(),
                ControlEndpoints.CREATE_REPLICA,
                request,
                response -> {
                  if (response instanceof GroupResponse.Refused) {
                    createReplica(group, incoming, List.of());
                  }
                  onComplete.run();
                }));
  }

  /**
   * A node hosts one replica of a group, so a regressed one must go before its successor. A delayed
   * node report can begin the repair of an intact voter, so the leader must confirm the regression.
   */
  private void deleteRegressedReplica(
      CatalogGroup group, NodeMonitor.Leader leader, Replacement replacement) {
    Member outgoing = replacement.outgoing();
    if (context.getNodeGroupTable().hasLostDirectory(replacement.incoming())
        || (replacement.operationId() == Replacement.REPAIR && !leader.isRegressed(outgoing))
        || !group
            .configuration()
            .hasQuorum(voter -> !voter.equals(outgoing) && leader.isCurrent(voter))) {
      return;
    }
    steps.deleteReplica(
        outgoing.nodeId(),
        new ControlEndpoints.DeleteReplica(group.groupId(), outgoing.replicaId(), leader.term()));
  }

  /** A learner needs no remote history for its promotion, because the holders have it. */
  boolean mayHaveOnlyCopy(int groupId, NodeMonitor.Leader leader, Member outgoing) {
    return leader.leadership().remoteBytes() > 0
        && (leader.isResponsive(outgoing) || mayReturn(leader, groupId, outgoing))
        && (context.state().getRecovery().isRunning()
            || context.getNodeGroupTable().listDataGroups().stream()
                .anyMatch(group -> group.isCreated() && nodes.findLeader(group.groupId()) == null));
  }

  /** A voter that has just restarted is up before it is responsive. */
  private boolean mayReturn(NodeMonitor.Leader leader, int groupId, Member voter) {
    return (!nodes.isUp(voter.nodeId()) || nodes.findReplica(groupId, voter) != null)
        && !leader.isRegressed(voter)
        && !context.getNodeGroupTable().hasLostDirectory(voter)
        && !nodes.getAbsences().isGivenUp(voter.nodeId(), context.state());
  }

  /**
   * A slow successor is still better than a voter that is down or behind. A promotion is final, so
   * one report in which the voter is slow too does not end the refusal.
   */
  private boolean wouldSlowGroup(NodeMonitor.Leader leader, Replacement replacement) {
    long nowNanos = context.scheduler().getNanoTime();
    lastSlowerNanos
        .values()
        .removeIf(nanos -> nowNanos - nanos >= SlowDiskDetector.DETECTION_NANOS);
    if (leader.isCurrent(replacement.outgoing())
        && slowDisks.isSlowerThan(
            replacement.incoming().nodeId(), replacement.outgoing().nodeId())) {
      lastSlowerNanos.put(replacement, nowNanos);
    }
    return leader.isResponsive(replacement.outgoing()) && lastSlowerNanos.containsKey(replacement);
  }

  /**
   * A pause holds a promotion back, unless that would leave the group short of a voter, or a
   * running operation has planned the same replacement.
   */
  boolean mayPromote(NodeMonitor.Leader leader, Replacement replacement) {
    return !context.isPaused(replacement)
        || !leader.isResponsive(replacement.outgoing())
        || context.getOperations().listRunning().stream()
            .map(operation -> operation.getPlanOrEmpty().findReplicaMove(replacement.outgoing()))
            .anyMatch(
                move -> move != null && move.targetNodeId() == replacement.incoming().nodeId());
  }
}
