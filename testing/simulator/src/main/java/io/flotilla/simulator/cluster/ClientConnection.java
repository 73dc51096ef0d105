package io.flotilla.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.log.LogService;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.node.Node;
import io.flotilla.simulated.SimulatedProcess;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to one process. Like TCP, it keeps messages in order and loses all later
 * ones after a loss. Partitions do not affect it, so clients keep reaching a deposed leader.
 */
public final class ClientConnection {
  private static final long MAX_LATENCY_NANOS = 2_000_000;

  /** Nodes then forward appends for 0.5 to 2 s after a failover. */
  private static final int CONNECTION_COUNT = 500;

  private final SimulatedCluster cluster;
  private final SimulatedNode target;
  private final @Nullable SimulatedProcess process;
  private long lastRequestArrivalNanos;
  private long lastResponseArrivalNanos;
  private boolean broken;
  private @Nullable PartitionService forwardingService;
  private @Nullable PartitionService migratingService;

  public ClientConnection(SimulatedCluster cluster, SimulatedNode target) {
    this.cluster = cluster;
    this.target = target;
    this.process = target.getMachine().findProcess();
  }

  public SimulatedNode getTarget() {
    return target;
  }

  /**
   * Returns the service that forwards the requests of this connection. Called on the node thread.
   */
  public PartitionService getForwardingService(Node node, RedirectPolicy policy) {
    if (forwardingService == null) {
      forwardingService = node.getLogService().createForwardingService(policy);
    }
    return forwardingService;
  }

  /** Returns the service of a client that follows the leaders. Called on the node thread. */
  public PartitionService getMigratingService(Node node, long clientKey) {
    if (node.getClusterView().getFormatVersion() < LogService.FORWARDING_FORMAT_VERSION) {
      return node.getLogService();
    }
    if (migratingService == null) {
      migratingService =
          node.getLogService()
              .createMigratingService(
                  new MigratingClient(
                      clientKey,
                      /* followsHints= */ clientKey % 2 == 0,
                      /* refreshesOnlyWithoutHint= */ clientKey % 4 == 0,
                      () -> CONNECTION_COUNT,
                      () -> {}));
    }
    return migratingService;
  }

  /** Returns whether the client has seen a reset: the process is dead or a message was lost. */
  public boolean isBroken() {
    return broken || process == null || !process.isAlive();
  }

  /** Runs {@code request} on the node thread, unless the connection breaks. */
  public void sendRequest(Consumer<Node> request) {
    if (process != null && canTransmit()) {
      lastRequestArrivalNanos = drawArrivalNanos(lastRequestArrivalNanos);
      process.schedule(
          lastRequestArrivalNanos - cluster.getNanoTime(),
          () -> request.accept(requireNonNull(target.findNode())));
    }
  }

  /** Runs {@code response} at the client, unless the connection breaks. */
  public void sendResponse(Runnable response) {
    if (canTransmit()) {
      lastResponseArrivalNanos = drawArrivalNanos(lastResponseArrivalNanos);
      cluster.getSimulation().schedule(lastResponseArrivalNanos - cluster.getNanoTime(), response);
    }
  }

  /** Sends {@code request}, and runs exactly one of {@code onResponse} and {@code onFailure}. */
  public <R> void call(
      long timeoutMillis,
      BiConsumer<Node, Consumer<R>> request,
      Consumer<R> onResponse,
      Runnable onFailure) {
    new Call<>(timeoutMillis, onResponse, onFailure).start(request);
  }

  private boolean canTransmit() {
    broken |= cluster.getRandom().nextDouble() < cluster.getClientLossProbability();
    broken |= cluster.getRecoveries().isInLostMajority(target);
    return !isBroken();
  }

  private long drawArrivalNanos(long previousArrivalNanos) {
    return Math.max(
        previousArrivalNanos,
        cluster.getNanoTime() + cluster.getRandom().nextLong(MAX_LATENCY_NANOS));
  }

  private final class Call<R> {
    private static final long CHECK_INTERVAL_NANOS = 50_000_000;

    private final long deadlineNanos;
    private final Consumer<R> onResponse;
    private final Runnable onFailure;
    private boolean finished;

    Call(long timeoutMillis, Consumer<R> onResponse, Runnable onFailure) {
      this.deadlineNanos = cluster.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
      this.onResponse = onResponse;
      this.onFailure = onFailure;
    }

    void start(BiConsumer<Node, Consumer<R>> request) {
      sendRequest(node -> request.accept(node, response -> sendResponse(() -> complete(response))));
      cluster.getSimulation().schedule(CHECK_INTERVAL_NANOS, this::checkFailure);
    }

    private void complete(R response) {
      if (!finished) {
        finished = true;
        onResponse.accept(response);
      }
    }

    private void checkFailure() {
      if (finished) {
        return;
      }
      if (isBroken() || cluster.getNanoTime() >= deadlineNanos) {
        finished = true;
        onFailure.run();
      } else {
        cluster.getSimulation().schedule(CHECK_INTERVAL_NANOS, this::checkFailure);
      }
    }
  }
}
