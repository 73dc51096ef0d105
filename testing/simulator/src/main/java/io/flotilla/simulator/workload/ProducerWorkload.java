package io.flotilla.simulator.workload;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.simulator.checker.AppendAttempt;
import io.flotilla.simulator.checker.Checkers;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer of one partition. It pipelines batches, and after an error or a timeout
 * resends all unacknowledged ones in order. Now and then it continues under a new producer ID.
 *
 * <p>After an unknown outcome it sometimes rebuilds the batches, with other record counts and bytes
 * under the same sequences, as Sarama and kafkajs do. Only a stored version may be acknowledged.
 * Before it changes its ID, it repeats a stored batch under a new epoch, as librdkafka can.
 */
public final class ProducerWorkload implements Workload {
  /** The number of batches for which a node retains offsets. */
  private static final int MAX_IN_FLIGHT_BATCHES = 5;

  /** One batch in this many has a wrong timestamp. */
  private static final int WRONG_TIMESTAMP_PERIOD = 4;

  private static final long REQUEST_TIMEOUT_MILLIS = 1_200;
  private static final int MEAN_BATCHES_PER_PRODUCER_ID = 200;
  private static final int UNKNOWN_OUTCOMES_PER_REBUILD = 3;

  private record AppendResult(LogError error, long startOffset, @Nullable Route route) {}

  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final int partitionId;
  private final int maxIntervalMillis;
  private final PartitionClient client;

  /** From the oldest unacknowledged batch on. */
  private final Deque<ProducedBatch> window = new ArrayDeque<>();

  /** The latest acknowledged batches of the producer ID. */
  private final List<ProducedBatch> repeatableBatches = new ArrayList<>();

  /** A deleted batch can be stored again, which breaks the order unless it is the last one. */
  private final int maxRepeatableCount;

  private final Set<Integer> acknowledgedSequences = new HashSet<>();

  /** The last batches under {@link #producerId}, including acknowledged ones. */
  private final Deque<ProducedBatch> latestBatches = new ArrayDeque<>();

  /** The ID that this producer had before a recovery, which can have lost its batches. */
  private long inheritedProducerId = RecordBatches.NO_PRODUCER_ID;

  private long producerId = RecordBatches.NO_PRODUCER_ID;
  private int nextSequence;

  /** The IDs under which two different batches have shared a sequence. */
  private final Set<Long> rebuildingProducerIds = new HashSet<>();

  /** Rises with each reconnection, so that one failure causes one round of retries. */
  private int connectionNumber;

  private boolean connected;
  private boolean stopping;
  private boolean finalBatchSent;

  public ProducerWorkload(
      SimulatedCluster cluster,
      Checkers checkers,
      int partitionId,
      int maxIntervalMillis,
      boolean retainsRecords) {
    maxRepeatableCount = retainsRecords ? MAX_IN_FLIGHT_BATCHES : 1;
    this.cluster = cluster;
    this.checkers = checkers;
    this.partitionId = partitionId;
    this.maxIntervalMillis = maxIntervalMillis;
    this.client = new PartitionClient(cluster, checkers, partitionId);
    client.enableProxies();
  }

  /**
   * Returns the same producer after a recovery of its partition. It first repeats its latest
   * batches, as if their acknowledgments had been lost.
   */
  public ProducerWorkload createSuccessor(Checkers successorCheckers) {
    var successor =
        new ProducerWorkload(
            cluster,
            successorCheckers,
            partitionId,
            maxIntervalMillis,
            /* retainsRecords= */ maxRepeatableCount > 1);
    if (producerId != RecordBatches.NO_PRODUCER_ID) {
      successor.producerId = producerId;
      successor.inheritedProducerId = producerId;
      // The retry of a batch in a gap has no original with the same records.
      successor.rebuildingProducerIds.add(producerId);
      successor.nextSequence = nextSequence;
      successor.window.addAll(latestBatches);
    }
    return successor;
  }

  /** Makes this client send to any node, which forwards its requests. */
  public ProducerWorkload withForwarding() {
    client.enableForwarding();
    return this;
  }

  @Override
  public void start() {
    client.reconnect(null, this::resendWindow);
    produceBatches();
  }

  /** One more batch follows, which shows that the partition still takes writes. */
  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return (finalBatchSent && window.isEmpty()) || checkers.arePromisesSuspended(partitionId)
        ? null
        : "Producer: partitionId=%d producerId=%d batchCount=%d"
            .formatted(partitionId, producerId, window.size());
  }

  private void allocateProducerId() {
    producerId = RecordBatches.NO_PRODUCER_ID;
    Runnable retry = () -> cluster.scheduleWithin(10, 100, this::allocateProducerId);
    new ClientConnection(cluster, cluster.pickNode())
        .<OptionalLong>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) -> node.getLogService().allocateProducerId(responder),
            answer -> answer.ifPresentOrElse(this::useProducerId, retry),
            retry);
  }

  private void useProducerId(long newProducerId) {
    producerId = newProducerId;
    latestBatches.clear();
    nextSequence = 0;
    repeatableBatches.clear();
    produceBatches();
  }

  private void produceBatches() {
    if (checkers.arePromisesSuspended(partitionId)) {
      return;
    }
    RandomGenerator random = cluster.getRandom();
    if (producerId == RecordBatches.NO_PRODUCER_ID
        || (window.isEmpty() && random.nextInt(MEAN_BATCHES_PER_PRODUCER_ID) == 0)) {
      sendRenumberedBatch();
      allocateProducerId();
      return;
    }
    for (int count = random.nextInt(10) == 0 ? MAX_IN_FLIGHT_BATCHES : 1;
        count > 0 && window.size() < MAX_IN_FLIGHT_BATCHES;
        count--) {
      ProducedBatch batch = addBatch();
      finalBatchSent = stopping;
      if (connected) {
        sendBatch(batch);
      }
    }
    if (!finalBatchSent) {
      cluster.scheduleWithin(0, maxIntervalMillis, this::produceBatches);
    }
  }

  /** The checkers fail the run if the batch is stored. */
  private void sendRenumberedBatch() {
    if (producerId != RecordBatches.NO_PRODUCER_ID
        && !repeatableBatches.isEmpty()
        && !rebuildingProducerIds.contains(producerId)) {
      ProducedBatch original = cluster.pickElement(repeatableBatches);
      byte[] bytes = original.withEpoch(cluster.getRandom().nextInt(1, 100), 0).bytes();
      var batch =
          new ProducedBatch(
              partitionId, producerId, 0, original.recordCount(), cluster.getNanoTime(), bytes);
      checkers.handleNewBatch(batch);
      sendBatch(batch);
    }
  }

  /** Returns no timestamp, or {@code trueMillis} in another unit or from a wrong clock. */
  private long drawWrongTimestamp(long trueMillis) {
    return cluster.pickElement(
        List.of(
            -1L,
            trueMillis / 1000,
            trueMillis * 1000,
            cluster.getRandom().nextLong(2 * trueMillis)));
  }

  private ProducedBatch addBatch() {
    ProducedBatch batch =
        ProducedBatch.create(
            partitionId, producerId, nextSequence, cluster.getNanoTime(), cluster.getRandom());
    if (cluster.getRandom().nextInt(WRONG_TIMESTAMP_PERIOD) == 0) {
      batch =
          batch.withTimestamp(drawWrongTimestamp(RecordBatches.getMaxTimestamp(batch.bytes(), 0)));
    }
    nextSequence += batch.recordCount();
    checkers.handleNewBatch(batch);
    window.addLast(batch);
    int baseSequence = batch.baseSequence();
    latestBatches.removeIf(replaced -> replaced.baseSequence() >= baseSequence);
    latestBatches.addLast(batch);
    if (latestBatches.size() > MAX_IN_FLIGHT_BATCHES) {
      latestBatches.removeFirst();
    }
    return batch;
  }

  /** The batch at sequence 0 is never rebuilt, so that a second one shows a reissued ID. */
  private boolean canRebuildWindow() {
    return !window.isEmpty()
        && window.getFirst().baseSequence() > 0
        && acknowledgedSequences.isEmpty();
  }

  private void rebuildWindow() {
    cluster.getLog().incrementCounter("Producer rebuilds its batches");
    rebuildingProducerIds.add(producerId);
    nextSequence = window.getFirst().baseSequence();
    for (int count = window.size(); count > 0; count--) {
      window.removeFirst();
      addBatch();
    }
  }

  /** Gives up the window. {@link #produceBatches} continues under a new ID. */
  private void abandonProducerId() {
    window.clear();
    acknowledgedSequences.clear();
    producerId = RecordBatches.NO_PRODUCER_ID;
    if (finalBatchSent) {
      finalBatchSent = false;
      produceBatches();
    }
  }

  private void resendWindow() {
    connected = true;
    window.forEach(this::sendBatch);
  }

  private void sendBatch(ProducedBatch batch) {
    ClientConnection connection = client.getConnection();
    int number = connectionNumber;
    connection.<AppendResult>call(
        REQUEST_TIMEOUT_MILLIS,
        (node, responder) ->
            appendBatch(
                client.getService(node, connection), connection.getTarget(), batch, responder),
        result -> handleResult(batch, number, result),
        () -> handleFailure(number, new AppendResult(LogError.OUTCOME_UNKNOWN, -1, null)));
  }

  private void appendBatch(
      PartitionService service,
      SimulatedNode target,
      ProducedBatch batch,
      Consumer<AppendResult> responder) {
    AppendAttempt attempt = checkers.createAttempt(batch, target, cluster.getNanoTime());
    checkers.handleAttemptStart(attempt);
    service.append(
        partitionId,
        batch.bytes().clone(),
        (error, baseOffset, startOffset, route) -> {
          cluster.getLog().incrementCounter("Append result " + error);
          checkers.handleAttemptEnd(attempt, error, baseOffset);
          responder.accept(new AppendResult(error, startOffset, route));
        });
  }

  private void handleResult(ProducedBatch batch, int number, AppendResult result) {
    if (!window.contains(batch) || checkers.arePromisesSuspended(partitionId)) {
      return;
    }
    if (result.error == LogError.SEQUENCE_CONFLICT && rebuildingProducerIds.contains(producerId)) {
      abandonProducerId();
      return;
    }
    if (producerId == inheritedProducerId
        && batch.equals(window.getFirst())
        && result.error == LogError.SEQUENCE_GAP) {
      cluster.getLog().incrementCounter("Producer has lost batches in a recovery");
      abandonProducerId();
      return;
    }
    if (result.error == LogError.OUTCOME_UNKNOWN && result.startOffset > 0) {
      // Retention has deleted the original, so a client retries until its delivery timeout.
      cluster.getLog().incrementCounter("Retry of a deleted batch");
      abandonProducerId();
      return;
    }
    switch (result.error) {
      case NONE -> {
        acknowledgedSequences.add(batch.baseSequence());
        while (!window.isEmpty()
            && acknowledgedSequences.remove(window.getFirst().baseSequence())) {
          repeatableBatches.add(window.removeFirst());
          if (repeatableBatches.size() > maxRepeatableCount) {
            repeatableBatches.removeFirst();
          }
        }
      }
      case NOT_LEADER, UNAVAILABLE, OUTCOME_UNKNOWN, SEQUENCE_GAP -> handleFailure(number, result);
      default ->
          throw new PromiseViolation(
              "Append gets a fatal error",
              "error=%s partitionId=%d producerId=%d baseSequence=%d"
                  .formatted(result.error, partitionId, producerId, batch.baseSequence()));
    }
  }

  private void handleFailure(int number, AppendResult result) {
    if (number == connectionNumber) {
      connectionNumber++;
      connected = false;
      if (result.error == LogError.OUTCOME_UNKNOWN
          && canRebuildWindow()
          && cluster.getRandom().nextInt(UNKNOWN_OUTCOMES_PER_REBUILD) == 0) {
        rebuildWindow();
      }
      client.reconnect(result.route, this::resendWindow);
    }
  }
}
