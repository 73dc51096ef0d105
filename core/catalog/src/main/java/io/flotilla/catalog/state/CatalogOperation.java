package io.flotilla.catalog.state;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.planner.NameFormatter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation. Times are wall-clock readings of the catalog's leaders, and only for display.
 *
 * @param plan present from the start until the end
 * @param handoff present once every planned partition has taken writes at its destination
 */
public record CatalogOperation(
    long operationId,
    String requestId,
    OperationSpec spec,
    long submittedAtMillis,
    OperationState state,
    @Nullable Plan plan,
    @Nullable Handoff handoff,
    @Nullable Outcome outcome) {

  /** {@code logIndex} is that of the catalog entry that recorded the end of the last handoff. */
  public record Handoff(long logIndex, long atMillis) {}

  /** {@code state} is a finished one. */
  public record Outcome(
      OperationState state, long atMillis, Progress progress, @Nullable String failureReason) {}

  public Plan getPlanOrEmpty() {
    return plan == null ? Plan.EMPTY : plan;
  }

  CatalogOperation withPaused(boolean paused) {
    OperationState resumed = plan == null ? OperationState.PENDING : OperationState.RUNNING;
    return new CatalogOperation(
        operationId,
        requestId,
        spec,
        submittedAtMillis,
        paused ? OperationState.PAUSED : resumed,
        plan,
        handoff,
        outcome);
  }

  CatalogOperation withPlan(Plan newPlan) {
    return new CatalogOperation(
            operationId, requestId, spec, submittedAtMillis, state, newPlan, handoff, outcome)
        .withPaused(state == OperationState.PAUSED);
  }

  CatalogOperation withHandoff(Handoff newHandoff) {
    return new CatalogOperation(
        operationId, requestId, spec, submittedAtMillis, state, plan, newHandoff, outcome);
  }

  /** The names in a finished move are only displayed, so their displayed text replaces them. */
  CatalogOperation withOutcome(Outcome end) {
    OperationSpec summary =
        spec instanceof OperationSpec.Move(List<String> names, int toGroup)
            ? new OperationSpec.Move(List.of(NameFormatter.formatList(names)), toGroup)
            : spec;
    return new CatalogOperation(
        operationId, requestId, summary, submittedAtMillis, end.state(), null, handoff, end);
  }
}
