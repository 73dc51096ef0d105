package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.ExclusionReason;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Progress;
import io.flotilla.catalog.state.Replacement;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the progress of an operation, and why it waits, from the state and the reports. */
final class OperationReporter {
  private final ControllerContext context;
  private final OperationStarter starter;
  private final MembershipReconciler membership;
  private final ReplacementScheduler scheduler;
  private final VoterCountReconciler voterCounts;

  /** By unfinished operation. Measurements fall back between the rounds of a catch-up. */
  private final Map<Long, Map<Plan.ReplicaMove, Long>> highestBytesCopiedByMove = new TreeMap<>();

  /** By unfinished operation. Measurements fall back when a report is missing. */
  private final Map<Long, Long> highestBytesCopied = new TreeMap<>();

  OperationReporter(
      ControllerContext context,
      OperationStarter starter,
      MembershipReconciler membership,
      ReplacementScheduler scheduler,
      VoterCountReconciler voterCounts) {
    this.voterCounts = voterCounts;
    this.context = context;
    this.starter = starter;
    this.membership = membership;
    this.scheduler = scheduler;
  }

  AdminResponse.Operation describeOperation(CatalogOperation operation) {
    CatalogOperation.Outcome outcome = operation.outcome();
    Progress progress = outcome == null ? measureProgress(operation) : outcome.progress();
    long endMillis =
        outcome == null ? context.scheduler().getWallClockMillis() : outcome.atMillis();
    CatalogOperation.Handoff handoff = operation.handoff();
    return new AdminResponse.Operation(
        operation.operationId(),
        NameFormatter.formatSpec(operation.spec()),
        operation.state(),
        progress.partitionCount(),
        progress.partitionsMoved(),
        progress.bytesTotal(),
        progress.bytesCopied(),
        outcome == null
            ? findGuardedReason(operation, /* includesCatchUps= */ true)
            : outcome.failureReason(),
        handoff == null ? null : Math.max(0, handoff.atMillis() - operation.submittedAtMillis()),
        Math.max(0, endMillis - operation.submittedAtMillis()),
        operation.submittedAtMillis());
  }

  /** Like the blocked reason of the unfinished {@code operation}, without copies that advance. */
  @Nullable String findObstacle(CatalogOperation operation) {
    return findGuardedReason(operation, /* includesCatchUps= */ false);
  }

  private @Nullable String findGuardedReason(CatalogOperation operation, boolean includesCatchUps) {
    return callGuarded(
        () -> findBlockedReason(operation, includesCatchUps), AdminResponse.Failure::message);
  }

  Progress measureProgress(CatalogOperation operation) {
    return callGuarded(() -> measurePlan(operation), _ -> Progress.NONE);
  }

  /** An operation that makes the controller fail can still be listed and cancelled. */
  private <T extends @Nullable Object> T callGuarded(
      Supplier<T> call, Function<AdminResponse.Failure, T> onFailure) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      return onFailure.apply(context.steps().getFailures().recordFailure(e));
    }
  }

  private Progress measurePlan(CatalogOperation operation) {
    Plan plan = operation.getPlanOrEmpty();
    CatalogOperation.Handoff handoff = operation.handoff();
    int movedCount = 0;
    Map<Plan.ReplicaMove, Long> bytesByMove =
        highestBytesCopiedByMove.computeIfAbsent(operation.operationId(), _ -> new HashMap<>());
    long bytesCopied = 0;
    for (Plan.ReplicaMove move : plan.replicaMoves()) {
      bytesCopied +=
          bytesByMove.merge(
              move, measureCopiedBytes(move, bytesByMove.getOrDefault(move, 0L) > 0), Math::max);
    }
    bytesCopied += plan.voterChanges().stream().mapToLong(this::measureAddedBytes).sum();
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      if (handoff != null) {
        GroupResponse.PartitionStatus status =
            context.descriptions().findStatus(move.partitionId(), handoff.logIndex());
        bytesCopied += status == null ? 0 : Math.max(0, move.sizeBytes() - status.uncopiedBytes());
      }
      movedCount += handoff != null || context.getPartitions().hasArrived(move) ? 1 : 0;
    }
    highestBytesCopied.keySet().removeIf(id -> context.getOperations().findUnfinished(id) == null);
    highestBytesCopiedByMove
        .keySet()
        .removeIf(id -> context.getOperations().findUnfinished(id) == null);
    return new Progress(
        plan.partitionMoves().size(),
        movedCount,
        plan.getBytesTotal(),
        highestBytesCopied.merge(operation.operationId(), bytesCopied, Math::max));
  }

  private long measureAddedBytes(Plan.VoterChange change) {
    CatalogGroup group = context.getNodeGroupTable().findGroup(change.groupId());
    int addedCount = change.addedNodeIds().size();
    if (group == null) {
      return addedCount * change.replicaBytes();
    }
    int missingCount =
        Math.clamp(
            (long) change.voterCount() - group.configuration().voters().size(), 0, addedCount);
    long missingBytes = missingCount * change.replicaBytes();
    for (Replacement replacement : group.replacements()) {
      if (replacement.isAddition() && missingCount > 0) {
        missingBytes -=
            Math.max(
                0, change.replicaBytes() - context.getMissingBytes(group, replacement.incoming()));
      }
    }
    return addedCount * change.replicaBytes() - missingBytes;
  }

  private long measureCopiedBytes(Plan.ReplicaMove move, boolean copyStarted) {
    CatalogGroup group = context.getNodeGroupTable().findGroup(move.groupId());
    if (group == null || !group.configuration().isVoter(move.outgoing())) {
      return move.sizeBytes();
    }
    Replacement replacement = group.findReplacement(move.outgoing().replicaId());
    if (replacement == null) {
      return 0;
    }
    NodeReport.Replica replica =
        context.nodes().findReplica(move.groupId(), replacement.incoming());
    NodeMonitor.Leader leader = context.nodes().findLeader(move.groupId());
    boolean caughtUp = copyStarted && leader != null && leader.isCurrent(replacement.incoming());
    if (replica == null || (replica.remainingCopyBytes() == 0 && !caughtUp)) {
      // Nothing remains before the copy has started and between two attempts, too.
      return 0;
    }
    return Math.max(0, move.sizeBytes() - replica.remainingCopyBytes());
  }

  private @Nullable String findBlockedReason(CatalogOperation operation, boolean includesCatchUps) {
    if (operation.state() == OperationState.PAUSED) {
      return "Paused; continue with 'flotilla operation resume %d'"
          .formatted(operation.operationId());
    }
    if (context.state().getRecovery().isRunning()
        || operation.getPlanOrEmpty().partitionMoves().stream()
            .anyMatch(
                move ->
                    context.state().getRecovery().isReadOnly(move.partitionId())
                        && !context.getPartitions().hasArrived(move))) {
      return "Waiting for a recovery, or for read-only partitions to be resumed; see 'flotilla status --problems'";
    }
    Plan plan = operation.plan();
    if (plan == null) {
      return starter.findBlockedReason(operation);
    }
    IntSet groupIds = new IntOpenHashSet(plan.droppedGroupIds());
    plan.newGroups().forEach(group -> groupIds.add(group.groupId()));
    plan.voterChanges().forEach(change -> groupIds.add(change.groupId()));
    for (Plan.PartitionMove move : plan.partitionMoves()) {
      groupIds.add(move.destinationGroupId());
      groupIds.add(context.getPartitions().getOwner(move.partitionId()));
    }
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      boolean involved =
          groupIds.contains(group.groupId())
              || group.configuration().voters().stream()
                  .anyMatch(voter -> plan.replacesVoter(group.groupId(), voter));
      String reason = involved ? findGroupReason(group, plan, includesCatchUps) : null;
      if (reason != null) {
        return "Waiting for %s: %s".formatted(NameFormatter.formatGroup(group.groupId()), reason);
      }
    }
    return null;
  }

  private @Nullable String findGroupReason(
      CatalogGroup group, Plan plan, boolean includesCatchUps) {
    NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
    List<Member> downMembers =
        group.listMembers().stream().filter(m -> context.nodes().isDown(m.nodeId())).toList();
    String downText =
        "nodes %s are down"
            .formatted(NameFormatter.formatList(CatalogState.listNodeIds(downMembers)));
    if (leader == null) {
      return "it has no leader" + (downMembers.isEmpty() ? "" : "; " + downText);
    }
    for (Replacement replacement : scheduler.listEffectiveReplacements(group)) {
      if (!membership.mayPromote(leader, replacement)) {
        if (plan.replacesVoter(group.groupId(), replacement.outgoing())) {
          return "operation %d, which replaces node %d too, is paused"
              .formatted(replacement.operationId(), replacement.outgoing().nodeId());
        }
        continue;
      }
      String refusal =
          downMembers.contains(replacement.incoming())
              ? "it is down"
              : includesCatchUps || !membership.isCatchingUp(replacement)
                  ? membership.findRefusal(replacement)
                  : null;
      if (refusal != null && replacement.isAddition()) {
        return "node %d cannot become a voter yet: %s"
            .formatted(replacement.incoming().nodeId(), refusal);
      }
      if (refusal != null) {
        return "node %d cannot replace node %d yet: %s"
            .formatted(replacement.incoming().nodeId(), replacement.outgoing().nodeId(), refusal);
      }
    }
    for (Member voter : group.configuration().voters()) {
      String reason = scheduler.findBlockedReason(voter);
      if (reason != null && plan.replacesVoter(group.groupId(), voter)) {
        return reason;
      }
    }
    String countReason = voterCounts.findBlockedReason(group.groupId());
    if (countReason != null && plan.findVoterChange(group.groupId()) != null) {
      return countReason;
    }
    boolean copiesHistory = leader.leadership().remoteBytes() > 0;
    boolean needsAllVoters = copiesHistory || plan.createsGroup(group.groupId());
    if (needsAllVoters && !downMembers.isEmpty()) {
      return "it needs every voter, and " + downText;
    }
    for (Member voter : group.configuration().voters()) {
      if (copiesHistory && context.nodes().isFullFor(voter.nodeId(), 0)) {
        return "it needs every voter, and "
            + ExclusionReason.FULL_DISK.describeNode(voter.nodeId());
      }
      if (needsAllVoters && context.stalls().hasTimedOut(voter)) {
        return "it needs every voter, and " + context.stalls().describeTimeout(voter);
      }
    }
    return plan.partitionMoves().isEmpty() ? null : findHistoryReason(group);
  }

  private @Nullable String findHistoryReason(CatalogGroup group) {
    GroupResponse.Partitions stalled = context.descriptions().findStalledHistory(group.groupId());
    if (stalled == null) {
      return null;
    }
    String reason =
        stalled.adoptionBlockers().isEmpty()
            ? "an earlier owner has not confirmed the release of moved history"
            : "nodes %s have stopped copying moved history"
                .formatted(NameFormatter.formatList(stalled.adoptionBlockers()));
    List<Integer> leaderlessIds =
        context.getNodeGroupTable().listDataGroups().stream()
            .map(CatalogGroup::groupId)
            .filter(groupId -> context.nodes().findLeader(groupId) == null)
            .toList();
    return leaderlessIds.isEmpty()
        ? reason
        : "%s; groups %s can hold it, and have no leader"
            .formatted(reason, NameFormatter.formatList(leaderlessIds));
  }
}
