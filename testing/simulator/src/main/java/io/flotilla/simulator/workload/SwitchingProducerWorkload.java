package io.flotilla.simulator.workload;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.node.Node;
import io.flotilla.simulator.checker.AppendAttempt;
import io.flotilla.simulator.checker.Checkers;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A producer without a producer ID, which pipelines batches and repeats none. It refreshes its
 * route at random times, and uses a new leader while the previous one forwards its earlier batches.
 */
public final class SwitchingProducerWorkload implements Workload {
  private static final int MAX_IN_FLIGHT_BATCHES = 12;
  private static final int BATCHES_PER_REFRESH = 10;
  private static final long REQUEST_TIMEOUT_MILLIS = 20_000;

  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final int partitionId;
  private final long clientKey;
  private final Map<Integer, ClientConnection> connectionsByNode = new HashMap<>();

  /** Replaced with a connection, since a broken one can deliver its requests late. */
  private Object orderKey = new Object();

  private @Nullable Route route;
  private int inFlightCount;
  private boolean stopping;
  private boolean finished;

  public SwitchingProducerWorkload(SimulatedCluster cluster, Checkers checkers, int partitionId) {
    this.cluster = cluster;
    this.checkers = checkers;
    this.partitionId = partitionId;
    clientKey = cluster.getRandom().nextLong();
  }

  @Override
  public void start() {
    produceBatches();
  }

  /** Batches follow until one is acknowledged. */
  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return inFlightCount == 0 && (finished || checkers.arePromisesSuspended(partitionId))
        ? null
        : "Switching producer: partitionId=%d inFlightCount=%d"
            .formatted(partitionId, inFlightCount);
  }

  private void produceBatches() {
    if (finished || checkers.arePromisesSuspended(partitionId)) {
      return;
    }
    if (route == null || cluster.getRandom().nextInt(BATCHES_PER_REFRESH) == 0) {
      refreshRoute();
    }
    if (route != null && inFlightCount < MAX_IN_FLIGHT_BATCHES) {
      sendBatch(route);
    }
    cluster.scheduleWithin(0, cluster.getRandom().nextInt(5) == 0 ? 400 : 2, this::produceBatches);
  }

  private void refreshRoute() {
    Node node = cluster.pickNode().findNode();
    Route candidate = node == null ? null : node.getClusterView().findRoute(partitionId);
    if (candidate != null && (route == null || candidate.leaderEpoch() > route.leaderEpoch())) {
      route = candidate;
    }
  }

  private void sendBatch(Route sentRoute) {
    ClientConnection connection =
        connectionsByNode.computeIfAbsent(
            sentRoute.leaderNodeId(), id -> new ClientConnection(cluster, cluster.getNode(id)));
    ProducedBatch batch =
        ProducedBatch.create(
            partitionId,
            RecordBatches.NO_PRODUCER_ID,
            /* baseSequence= */ -1,
            cluster.getNanoTime(),
            cluster.getRandom());
    checkers.handleNewBatch(batch);
    checkers.getForwarding().recordBatch(orderKey, batch);
    inFlightCount++;
    connection.<LogError>call(
        REQUEST_TIMEOUT_MILLIS,
        (node, responder) -> appendBatch(node, connection, sentRoute, batch, responder),
        this::handleResult,
        () -> {
          if (connectionsByNode.remove(sentRoute.leaderNodeId(), connection)) {
            orderKey = new Object();
          }
          handleResult(LogError.OUTCOME_UNKNOWN);
        });
  }

  private void appendBatch(
      Node node,
      ClientConnection connection,
      Route sentRoute,
      ProducedBatch batch,
      Consumer<LogError> responder) {
    AppendAttempt attempt =
        checkers.createAttempt(batch, connection.getTarget(), cluster.getNanoTime());
    checkers.handleAttemptStart(attempt);
    connection
        .getMigratingService(node, clientKey)
        .append(
            partitionId,
            batch.bytes().clone(),
            (error, baseOffset, _, _) -> {
              cluster.getLog().incrementCounter("Switching append result " + error);
              if (mayHaveLedAgain(node, sentRoute)) {
                checkers.getForwarding().excludeFromOrder(batch);
              }
              checkers.handleAttemptEnd(attempt, error, baseOffset);
              responder.accept(error);
            });
  }

  /** A node that leads again takes a delayed request as a new one, as a Kafka broker does. */
  private boolean mayHaveLedAgain(Node node, Route sentRoute) {
    Route current = node.getClusterView().findRoute(partitionId);
    return current == null || current.leaderEpoch() > sentRoute.leaderEpoch() + 1;
  }

  private void handleResult(LogError error) {
    inFlightCount--;
    if (error == LogError.NONE) {
      finished |= stopping;
    } else {
      refreshRoute();
    }
  }
}
