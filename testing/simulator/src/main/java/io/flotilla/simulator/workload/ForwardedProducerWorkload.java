package io.flotilla.simulator.workload;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.node.Node;
import io.flotilla.simulator.checker.AppendAttempt;
import io.flotilla.simulator.checker.Checkers;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A producer without a producer ID, which pipelines batches through any node and repeats none. Only
 * the forwarding keeps them in order. The node redirects a few of them, as in a migration.
 */
public final class ForwardedProducerWorkload implements Workload {
  private static final int MAX_IN_FLIGHT_BATCHES = 12;
  private static final int BATCHES_PER_REDIRECT = 200;
  private static final long REQUEST_TIMEOUT_MILLIS = 20_000;

  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final int partitionId;

  private ClientConnection connection;
  private int inFlightCount;
  private boolean stopping;
  private boolean finished;

  public ForwardedProducerWorkload(SimulatedCluster cluster, Checkers checkers, int partitionId) {
    this.cluster = cluster;
    this.checkers = checkers;
    this.partitionId = partitionId;
    connection = new ClientConnection(cluster, cluster.pickNode());
  }

  @Override
  public void start() {
    produceBatches();
  }

  /** Batches follow until one is acknowledged, which shows that forwarding has recovered. */
  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return inFlightCount == 0 && (finished || checkers.arePromisesSuspended(partitionId))
        ? null
        : "Forwarded producer: partitionId=%d inFlightCount=%d"
            .formatted(partitionId, inFlightCount);
  }

  private void produceBatches() {
    if (finished || checkers.arePromisesSuspended(partitionId)) {
      return;
    }
    Node node = connection.getTarget().findNode();
    if (node == null
        || node.getClusterView().getFormatVersion() < LogService.FORWARDING_FORMAT_VERSION) {
      // The protocol of release 0.3 relies on TCP, which delivers no frame to a later process.
      finished = stopping && node != null;
      connection = new ClientConnection(cluster, cluster.pickNode());
    } else if (inFlightCount < MAX_IN_FLIGHT_BATCHES) {
      sendBatch(connection);
    }
    cluster.scheduleWithin(0, cluster.getRandom().nextInt(5) == 0 ? 400 : 2, this::produceBatches);
  }

  private void sendBatch(ClientConnection current) {
    ProducedBatch batch =
        ProducedBatch.create(
            partitionId,
            RecordBatches.NO_PRODUCER_ID,
            /* baseSequence= */ -1,
            cluster.getNanoTime(),
            cluster.getRandom());
    checkers.handleNewBatch(batch);
    checkers.getForwarding().recordBatch(current, batch);
    inFlightCount++;
    current.<LogError>call(
        REQUEST_TIMEOUT_MILLIS,
        (node, responder) -> appendBatch(node, current, batch, responder),
        error -> handleResult(current, error),
        () -> handleResult(current, LogError.OUTCOME_UNKNOWN));
  }

  private void appendBatch(
      Node node, ClientConnection current, ProducedBatch batch, Consumer<LogError> responder) {

    AppendAttempt attempt =
        checkers.createAttempt(batch, current.getTarget(), cluster.getNanoTime());
    checkers.handleAttemptStart(attempt);
    current
        .getForwardingService(node, _ -> cluster.getRandom().nextInt(BATCHES_PER_REDIRECT) == 0)
        .append(
            partitionId,
            batch.bytes().clone(),
            (error, baseOffset, _, _) -> {
              cluster.getLog().incrementCounter("Forwarded append result " + error);
              checkers.handleAttemptEnd(attempt, error, baseOffset);
              responder.accept(error);
            });
  }

  private void handleResult(ClientConnection current, LogError error) {
    inFlightCount--;
    if (error == LogError.NONE) {
      finished = stopping;
    } else if (current.equals(connection)) {
      connection = new ClientConnection(cluster, cluster.pickNode());
    }
  }
}
