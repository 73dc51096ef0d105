package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.planner.SpecChecks;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.OpenMove;
import io.flotilla.catalog.state.Plan;
import io.flotilla.catalog.state.Progress;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans and starts each pending operation when its turn has come. */
final class OperationStarter {
  /** An accepted operation outlasts an outage, and a restart of a node that its plan needs. */
  private static final int REFUSAL_TIMEOUT_FACTOR = 3;

  private record Refusal(String reason, long firstNanos, long lastNanos) {}

  private final ControllerContext context;
  private final BackgroundPlanner planner;
  private final Map<Long, Refusal> refusals = new HashMap<>();

  OperationStarter(ControllerContext context, BackgroundPlanner planner) {
    this.planner = planner;
    this.context = context;
  }

  void reconcile() {
    refusals.keySet().removeIf(operationId -> !isPending(operationId));
    for (CatalogOperation operation : context.getOperations().listUnfinished()) {
      Refusal refusal = refusals.get(operation.operationId());
      if (canStart(operation)
          && (refusal == null
              || context.scheduler().getNanoTime() - refusal.lastNanos()
                  >= context.tuning().downTimeoutNanos())) {
        // One key for all operations, so that each plan sees the effect of the previous one.
        context
            .steps()
            .runStep(
                List.of("start"),
                onComplete ->
                    measureCluster(operation.spec(), () -> startOperation(operation, onComplete)));
      }
    }
  }

  /** Runs {@code onComplete} when the planner has what it needs for {@code spec}. */
  void measureCluster(OperationSpec spec, Runnable onComplete) {
    if (!context.hasNodeStates()) {
      context
          .scheduler()
          .schedule(
              context.tuning().reconcileIntervalNanos(), () -> measureCluster(spec, onComplete));
    } else if (OperationOrder.movesPartitions(spec)) {
      context.descriptions().surveyGroups(onComplete);
    } else {
      onComplete.run();
    }
  }

  /** Returns why an operation that has not started waits, or null. */
  @Nullable String findBlockedReason(CatalogOperation operation) {
    String reason = findOrderingReason(operation);
    Refusal refusal = refusals.get(operation.operationId());
    return reason == null && refusal != null ? refusal.reason() : reason;
  }

  private boolean isPending(long operationId) {
    CatalogOperation operation = context.getOperations().findUnfinished(operationId);
    return operation != null && operation.state() == OperationState.PENDING;
  }

  private boolean canStart(CatalogOperation operation) {
    return isPending(operation.operationId()) && findOrderingReason(operation) == null;
  }

  /** See {@link OperationOrder#findPredecessor}. */
  @Nullable CatalogOperation findPredecessor(long operationId, OperationSpec spec) {
    return OperationOrder.findPredecessor(operationId, spec, refusals.keySet(), context);
  }

  private @Nullable String findOrderingReason(CatalogOperation operation) {
    CatalogOperation predecessor = findPredecessor(operation.operationId(), operation.spec());
    if (predecessor != null) {
      return "Waiting for operation %d, which is %s"
          .formatted(
              predecessor.operationId(), predecessor.state().name().toLowerCase(Locale.ROOT));
    }
    return context.getPartitions().listOpenMoves().stream()
        .filter(move -> needsOutcome(operation.spec(), move))
        .findFirst()
        .map(
            move ->
                "Waiting for the outcome of a%s move from group %d to group %d"
                    .formatted(
                        context.getOperations().findUnfinished(move.operationId()) == null
                            ? " cancelled"
                            : "",
                        move.sourceGroupId(),
                        move.destinationGroupId()))
        .orElse(null);
  }

  /** A plan needs the owners of its partitions. That of a rebalance omits the blocked ones. */
  private boolean needsOutcome(OperationSpec spec, OpenMove move) {
    return OperationOrder.movesPartitions(spec)
        && (spec instanceof OperationSpec.Resize || !context.stoppedGroups().blocksMove(move));
  }

  private void startOperation(CatalogOperation operation, Runnable onComplete) {
    if (!canStart(operation)) {
      onComplete.run();
      return;
    }
    OperationSpec spec = adaptSpec(operation.spec());
    if (spec instanceof OperationSpec.Move move && move.partitions().isEmpty()) {
      context
          .steps()
          .commitIfPresent(
              new CatalogCommand.StartOperation(operation.operationId(), Plan.EMPTY), onComplete);
      return;
    }
    // The next pass plans again if the result is stale.
    planner.createPlan(
        spec,
        result ->
            context
                .steps()
                .commitIfPresent(
                    canStart(operation) && !result.isStale(context.state())
                        ? createCommand(operation, result)
                        : null,
                    onComplete));
  }

  /**
   * As after the start, other nodes stand in for a successor that has timed out, and a group's
   * substitute for that group. Deleted partitions are skipped.
   */
  private OperationSpec adaptSpec(OperationSpec spec) {
    if (spec instanceof OperationSpec.Move move) {
      return new OperationSpec.Move(
          SpecChecks.listExistingPartitions(context.state(), move),
          context.getNodeGroupTable().resolveSubstitute(move.toGroup()));
    }
    if (spec instanceof OperationSpec.ReplaceNode replace
        && context.hasTimedOut(replace.withNode())
        && !context.getMaintenance().isInMaintenance(replace.withNode())) {
      return new OperationSpec.RetireNodes(List.of(replace.node()));
    }
    return spec;
  }

  private @Nullable CatalogCommand createCommand(
      CatalogOperation operation, BackgroundPlanner.Result result) {
    long operationId = operation.operationId();
    try {
      BackgroundPlanner.Proposal proposal = result.getProposal();
      planner.recordStart(operationId, proposal);
      return new CatalogCommand.StartOperation(operationId, proposal.plan());
    } catch (RefusalException e) {
      AdminResponse.Failure failure = e.toFailure();
      long now = context.scheduler().getNanoTime();
      Refusal last = refusals.get(operationId);
      long firstNanos = last == null || context.outages().isOutage() ? now : last.firstNanos();
      refusals.put(operationId, new Refusal(failure.message(), firstNanos, now));
      if (failure.kind() == AdminResponse.FailureKind.REFUSED
          && now - firstNanos < REFUSAL_TIMEOUT_FACTOR * context.tuning().blockingTimeoutNanos()) {
        return null;
      }
      return new CatalogCommand.FinishOperation(
          operationId,
          new CatalogOperation.Outcome(
              OperationState.FAILED,
              context.scheduler().getWallClockMillis(),
              Progress.NONE,
              failure.message()));
    }
  }
}
