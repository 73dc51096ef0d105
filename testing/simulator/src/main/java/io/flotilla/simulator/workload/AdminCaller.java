package io.flotilla.simulator.workload;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulatedSender;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends admin requests to random nodes, and repeats them until the answer is definite. */
public final class AdminCaller {
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  private final SimulatedCluster cluster;
  private final Supplier<SimulatedNode> targets;

  public AdminCaller(SimulatedCluster cluster) {
    this(cluster, cluster::pickNode);
  }

  /** Sends each attempt to the next of {@code targets}. */
  public AdminCaller(SimulatedCluster cluster, Supplier<SimulatedNode> targets) {
    this.cluster = cluster;
    this.targets = targets;
  }

  public void execute(AdminRequest request, Consumer<AdminResponse> callback) {
    Runnable retry = () -> cluster.scheduleWithin(50, 200, () -> execute(request, callback));
    var sender = new SimulatedSender(cluster.getSimulation());
    new ClientConnection(cluster, targets.get())
        .<AdminResponse>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getAdminClient().bindSender(sender).execute(request, responder),
            response -> {
              if (isRetriable(response)) {
                retry.run();
              } else {
                callback.accept(response);
              }
            },
            () -> {
              sender.closeConnection();
              retry.run();
            });
  }

  /** Runs the simulation until {@code request} is answered with an {@code expectedType}. */
  public <R extends AdminResponse> R executeAndWait(AdminRequest request, Class<R> expectedType) {
    List<AdminResponse> responses = new ArrayList<>();
    execute(request, responses::add);
    if (!cluster
        .getSimulation()
        .tryRunUntil(() -> !responses.isEmpty(), TimeUnit.MINUTES.toNanos(1))) {
      throw new PromiseViolation("Admin request is never answered", "request=" + request);
    }
    return requireType(responses.getFirst(), expectedType);
  }

  static <R extends AdminResponse> R requireType(AdminResponse response, Class<R> expectedType) {
    if (!expectedType.isInstance(response)) {
      throw new PromiseViolation(
          "Unexpected admin response",
          "expectedType=%s response=%s".formatted(expectedType.getSimpleName(), response));
    }
    return expectedType.cast(response);
  }

  /** A node that has not joined yet answers that the cluster is not initialized. */
  private static boolean isRetriable(AdminResponse response) {
    return switch (response) {
      case AdminResponse.Failure failure ->
          failure.kind() == AdminResponse.FailureKind.UNAVAILABLE
              || failure.kind() == AdminResponse.FailureKind.NOT_INITIALIZED;
      case AdminResponse.Status status -> status.stale();
      default -> false;
    };
  }
}
