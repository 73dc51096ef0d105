package io.flotilla.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Submits one operation and follows it to its end. It may pause, resume or cancel it on the way.
 */
public final class OperationRun {
  private static final int EARLY_CANCELLATION_PERIOD = 6;
  private static final int MAJORITY_SIZE = 2;
  private static final Pattern NODE_SHORTAGE =
      Pattern.compile("^(No node can take the replica|A group needs running nodes)");
  private static final Pattern UNUSABLE_SUCCESSOR =
      Pattern.compile("already has a member of|because it is retiring or retired");
  private static final Pattern MISSING_QUORUM =
      Pattern.compile("^The operation needs .+, which has no quorum: nodes ([0-9 ]+) are down");

  private final SimulatedCluster cluster;
  private final AdminCaller admin;
  private final OperationSpec spec;
  private final List<OperationSpec> overlappingSpecs = new ArrayList<>();

  private AdminResponse.@Nullable Operation latest;
  private boolean finished;

  public OperationRun(SimulatedCluster cluster, OperationSpec spec) {
    this.cluster = cluster;
    this.admin = new AdminCaller(cluster);
    this.spec = spec;
  }

  public boolean isFinished() {
    return finished;
  }

  boolean changesReplicationFactor() {
    return spec instanceof OperationSpec.SetReplicationFactor;
  }

  boolean hasSucceeded() {
    return latest != null && latest.state() == OperationState.SUCCEEDED;
  }

  /** Notes a concurrent operation, which can make the goal unreachable. */
  void markOverlapped(OperationRun other) {
    overlappingSpecs.add(other.spec);
    other.overlappingSpecs.add(spec);
  }

  /** Returns whether a destroyed node or a concurrent operation can have caused {@code reason}. */
  private boolean isFailureExplained(String reason) {
    Matcher missingQuorum = MISSING_QUORUM.matcher(reason);
    if (missingQuorum.find()) {
      return Arrays.stream(missingQuorum.group(1).split(" "))
              .filter(nodeId -> cluster.wasNodeLost(Integer.parseInt(nodeId)))
              .count()
          >= MAJORITY_SIZE;
    }
    if (spec instanceof OperationSpec.Move move) {
      return reason.startsWith("Group %d is not a data group".formatted(move.toGroup()))
          && overlappingSpecs.stream().anyMatch(OperationSpec.Resize.class::isInstance);
    }
    if (NODE_SHORTAGE.matcher(reason).find()) {
      return cluster.hasDestroyedNode()
          || overlappingSpecs.stream()
              .anyMatch(other -> !OperatorWorkload.listRetiredNodes(other).isEmpty());
    }
    return UNUSABLE_SUCCESSOR.matcher(reason).find()
        && (cluster.hasDestroyedNode()
            || !overlappingSpecs.stream().allMatch(OperationSpec.Move.class::isInstance));
  }

  public void start() {
    String requestId = Long.toHexString(cluster.getRandom().nextLong());
    cluster.getLog().recordEvent("Operation requested: spec={}", spec);
    admin.execute(
        new AdminRequest.SubmitOperation(requestId, spec, false),
        response -> {
          if (response instanceof AdminResponse.Submitted submitted) {
            pollOperation(submitted.operationId());
            if (cluster.getRandom().nextInt(EARLY_CANCELLATION_PERIOD) == 0) {
              cancelEarly(submitted.operationId());
            }
          } else {
            cluster.getLog().recordEvent("Operation refused: spec={} response={}", spec, response);
            finished = true;
          }
        });
  }

  @Override
  public String toString() {
    return "Operation: spec=%s latest=%s".formatted(spec, latest);
  }

  /**
   * The first seal follows a submission within milliseconds, and this cancellation races with it.
   */
  private void cancelEarly(long operationId) {
    cluster.scheduleWithin(
        0,
        2 << cluster.getRandom().nextInt(5),
        () -> {
          cluster.getLog().recordEvent("Operation CANCEL: operationId={}", operationId);
          admin.execute(
              new AdminRequest.ControlOperation(operationId, AdminRequest.Action.CANCEL), _ -> {});
        });
  }

  private void pollOperation(long operationId) {
    admin.execute(
        new AdminRequest.GetOperation(operationId),
        response ->
            handleProgress(AdminCaller.requireType(response, AdminResponse.Operation.class)));
  }

  private void handleProgress(AdminResponse.Operation operation) {
    latest = operation;
    if (operation.state().isFinished()) {
      finish(operation);
      return;
    }
    Runnable pollLater =
        () -> cluster.scheduleWithin(10, 400, () -> pollOperation(operation.operationId()));
    AdminRequest.Action action = drawAction(operation.state());
    if (action == null) {
      pollLater.run();
    } else {
      cluster
          .getLog()
          .recordEvent("Operation " + action + ": operationId={}", operation.operationId());
      admin.execute(
          new AdminRequest.ControlOperation(operation.operationId(), action), _ -> pollLater.run());
    }
  }

  private AdminRequest.@Nullable Action drawAction(OperationState state) {
    int draw = cluster.getRandom().nextInt(40);
    if (draw == 0) {
      return AdminRequest.Action.CANCEL;
    }
    if (state == OperationState.PAUSED) {
      return AdminRequest.Action.RESUME;
    }
    return draw == 1 ? AdminRequest.Action.PAUSE : null;
  }

  private void finish(AdminResponse.Operation operation) {
    finished = true;
    cluster
        .getLog()
        .recordEvent(spec.getClass().getSimpleName() + " " + operation.state() + ": {}", operation);
    if (operation.state() == OperationState.FAILED
        && !isFailureExplained(requireNonNull(operation.blockedReason()))) {
      throw new PromiseViolation("Operation failed", "operation=" + operation);
    }
    if (operation.state() == OperationState.SUCCEEDED) {
      OperatorWorkload.listRetiredNodes(spec).forEach(nodeId -> cluster.getNode(nodeId).retire());
    }
  }
}
