package io.flotilla.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One producer's unfinished appends to one partition. Owned by the producer's event loop.
 *
 * <p>After a failed attempt, nothing is sent until all attempts in flight have ended. The batches
 * are then sent again in sequence order, so all attempts in flight use one connection. The producer
 * epoch is kept per partition, as servers keep it, and rises only when batches are given up or the
 * server no longer has the sequence.
 */
final class PartitionQueue {
  /** Servers retain five batches per producer, so every retry in this window is deduplicated. */
  private static final int MAX_WINDOW_BATCHES = 5;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** {@code kind} is the same for all failures of one cause. */
  private record Failure(String kind, String reason, long timeNanos) {}

  private final Producer producer;
  private final Partition partition;
  private final ArrayDeque<PendingAppend> waitingAppends = new ArrayDeque<>(1);

  /** Batches with sequence numbers, starting at the oldest one that is not acknowledged. */
  private final ArrayDeque<ProduceBatch> window = new ArrayDeque<>(1);

  private final Backoff backoff = new Backoff();

  /** Falls when the topic's {@code max.message.bytes} refuses a batch of several records. */
  private int maxBatchBytes = MAX_BATCH_BYTES;

  private int producerEpoch;
  private int nextSequence;
  private int inFlightCount;
  private Partition.@Nullable Route attemptRoute;
  private @Nullable Connection attemptConnection;
  private @Nullable Failure latestFailure;

  /** Up to this leader epoch, appends use no proxy. */
  private int redirectEpoch = -1;

  /** Set from a failed attempt until the window is sent again. */
  private @Nullable String failureReason;

  private boolean failurePermanent;
  private boolean producerExpired;
  private boolean batchTooLarge;
  private boolean retryScheduled;
  private boolean removed;

  /** {@code position} has the producer epoch in its upper half and the sequence in its lower. */
  PartitionQueue(Producer producer, Partition partition, long position) {
    this.producer = producer;
    this.partition = partition;
    this.producerEpoch = (int) (position >>> 32);
    this.nextSequence = (int) position;
  }

  /** Returns true if no other append was waiting, in which case the caller must send. */
  boolean addAppend(PendingAppend append) {
    waitingAppends.add(append);
    return waitingAppends.size() == 1;
  }

  void sendBatches() {
    if (removed || retryScheduled) {
      return;
    }
    if (producerEpoch > Short.MAX_VALUE) {
      failAllAppends(
          "The producer has used all its epochs for %s; create a new one".formatted(partition));
    } else if (window.isEmpty() && waitingAppends.isEmpty()) {
      removeIfIdle();
    } else if (failureReason == null) {
      fillWindow();
    } else if (inFlightCount == 0) {
      recoverFromFailure(failureReason);
    }
  }

  void handleResponse(ProduceBatch batch, ProduceResponseData response) {
    response
        .nodeEndpoints()
        .forEach(node -> producer.metadata.registerBroker(node.nodeId(), node.host(), node.port()));
    ProduceResponseData.PartitionProduceResponse result =
        response.responses().iterator().next().partitionResponses().getFirst();
    Errors error = Errors.forCode(result.errorCode());
    if (error == Errors.NONE) {
      inFlightCount--;
      backoff.recordSuccess();
      long nowNanos = System.nanoTime();
      producer.metadata.proxies.recordAcknowledgment(
          requireNonNull(attemptConnection).getBroker(), batch.getAttemptNanos(), nowNanos);
      recordStall(batch, nowNanos);
      if (result.currentLeader().leaderId() >= 0 && producer.followsLeaderHints) {
        connectToLeader(result.currentLeader());
      }
      batch.acknowledge(result.baseOffset());
      while (!window.isEmpty() && window.getFirst().isAcknowledged()) {
        window.removeFirst();
      }
      sendBatches();
      return;
    }
    if (producer.followsLeaderHints) {
      producer.metadata.updateLeader(
          partition, result.currentLeader().leaderId(), result.currentLeader().leaderEpoch());
      recordRedirect(error, result.currentLeader().leaderEpoch());
    }
    // Behind a failed batch, any error may be a consequence of the gap in the sequence.
    failurePermanent |= !TransientException.isRetriable(error) && batch.equals(window.peekFirst());
    batchTooLarge |= error == Errors.MESSAGE_TOO_LARGE && batch.equals(window.peekFirst());
    // A recreated topic has never had the sequence, and reports a gap.
    producerExpired |=
        (error == Errors.UNKNOWN_PRODUCER_ID || error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER)
            && batch.equals(window.peekFirst());
    handleFailure(
        batch,
        error.name(),
        "Append to %s failed: %s".formatted(partition, TransientException.formatError(error)),
        !isDefiniteRefusal(error));
  }

  /**
   * Follows the hint of an acknowledgment. Its sender forwards until the connection is established.
   */
  private void connectToLeader(ProduceResponseData.LeaderIdAndEpoch hint) {
    Partition.Route previous = partition.getRoute();
    producer.metadata.updateLeader(partition, hint.leaderId(), hint.leaderEpoch());
    if (partition.hasRouteChanged(previous)) {
      // The sender can be switched off before the other partitions that have left it are used.
      producer.metadata.requestRefresh();
    }
    producer.routes.refreshRoutes();
    Partition.Route route = partition.getRoute();
    if (route != null) {
      producer.connections.getConnection(route.leader());
    }
  }

  /** Decides whether the next attempt can use a proxy. {@code hintEpoch} is -1 without a hint. */
  private void recordRedirect(Errors error, int hintEpoch) {
    Partition.Route route = requireNonNull(attemptRoute);
    boolean timedOut = error == Errors.REQUEST_TIMED_OUT;
    boolean unrouted =
        error == Errors.NOT_LEADER_OR_FOLLOWER || error == Errors.LEADER_NOT_AVAILABLE;
    if (unrouted) {
      requireNonNull(attemptConnection).recordRedirect();
    }
    if (hintEpoch >= route.leaderEpoch()) {
      redirectEpoch = Math.max(redirectEpoch, hintEpoch);
    } else if (isUsingProxy() && (timedOut || unrouted) && !ProxySelector.isPropagating(route)) {
      redirectEpoch = Math.max(redirectEpoch, route.leaderEpoch());
    } else if (timedOut) {
      producer.metadata.recordFailure();
    }
  }

  /** Returns whether the latest attempts went to another node than the leader of their route. */
  private boolean isUsingProxy() {
    return attemptRoute != null
        && attemptConnection != null
        && !attemptConnection.getBroker().equals(attemptRoute.leader());
  }

  private boolean isRedirectedByProxy() {
    return isUsingProxy() && requireNonNull(attemptRoute).leaderEpoch() <= redirectEpoch;
  }

  void handleFailure(ProduceBatch batch, String kind, String reason, boolean possiblyStored) {
    inFlightCount--;
    batch.recordFailedAttempt(possiblyStored);
    if (failureReason == null) {
      failureReason = reason;
      latestFailure = new Failure(kind, reason, System.nanoTime());
    }
    sendBatches();
  }

  void failAllAppends(String reason) {
    failWindow(reason);
    while (!waitingAppends.isEmpty()) {
      waitingAppends.remove().complete(new AppendResult.Refused(reason));
    }
    removeIfIdle();
  }

  private void recordStall(ProduceBatch batch, long nowNanos) {
    long startNanos =
        batch.getAppends().getFirst().deadlineNanos() - producer.operationTimeoutNanos;
    long latencyNanos = nowNanos - startNanos;
    if (!producer.stallMonitor.isStall(latencyNanos)) {
      return;
    }
    List<String> causes = new ArrayList<>();
    var description = new StringBuilder("partition=" + partition);
    if (latestFailure != null && latestFailure.timeNanos - startNanos >= 0) {
      causes.add(latestFailure.kind);
      description.append(
          " failureMs=" + NANOSECONDS.toMillis(latestFailure.timeNanos - startNanos));
      description.append(" (" + latestFailure.reason + ")");
    }
    Connection connection = requireNonNull(attemptConnection);
    long readyNanos = connection.getReadyNanos() - startNanos;
    if (readyNanos >= 0) {
      causes.add("new connection");
      description.append(" connectedMs=" + NANOSECONDS.toMillis(readyNanos));
    }
    producer.stallMonitor.recordStalls(
        new StallMonitor.Stalls(
            connection.getBroker().toString(),
            causes.isEmpty() ? "response" : String.join(", ", causes),
            batch.getAppends().size(),
            NANOSECONDS.toMillis(latencyNanos),
            description.toString()));
  }

  /** Codes that are not listed, such as a timeout or a storage error, leave the outcome open. */
  private static boolean isDefiniteRefusal(Errors error) {
    return switch (error) {
      case NOT_LEADER_OR_FOLLOWER,
          LEADER_NOT_AVAILABLE,
          NOT_ENOUGH_REPLICAS,
          UNKNOWN_TOPIC_OR_PARTITION,
          OUT_OF_ORDER_SEQUENCE_NUMBER,
          INVALID_PRODUCER_EPOCH,
          UNKNOWN_PRODUCER_ID,
          MESSAGE_TOO_LARGE,
          RECORD_LIST_TOO_LARGE,
          CORRUPT_MESSAGE,
          INVALID_RECORD,
          INVALID_TIMESTAMP,
          TOPIC_AUTHORIZATION_FAILED,
          CLUSTER_AUTHORIZATION_FAILED ->
          true;
      default -> false;
    };
  }

  private void recoverFromFailure(String reason) {
    producer.routes.refreshRoutes();
    if (producerExpired && window.stream().allMatch(ProduceBatch::isRefused)) {
      dissolveRefusedBatches();
      startNextEpoch();
      resumeSending();
    } else if (batchTooLarge && window.stream().allMatch(ProduceBatch::isRefused)) {
      ProduceBatch oversized = window.getFirst();
      dissolveRefusedBatches();
      if (oversized.getAppends().size() > 1) {
        maxBatchBytes = oversized.getRecordBytes() / 2;
      } else {
        waitingAppends.remove().complete(new AppendResult.Refused(reason));
      }
      resumeSending();
    } else if (failurePermanent) {
      failWindow(reason);
      resumeSending();
    } else if (isRedirectedByProxy() || producer.routes.hasRouteChanged(partition, attemptRoute)) {
      resumeSending();
    } else {
      producer.metadata.requestRefresh();
      retryScheduled = true;
      backoff.scheduleRetry(producer.eventLoop, this::resumeSending);
    }
  }

  private void resumeSending() {
    if (failureReason != null) {
      producer.routes.refreshRoutes();
      failExpiredAppends(failureReason);
    }
    retryScheduled = false;
    failurePermanent = false;
    producerExpired = false;
    batchTooLarge = false;
    failureReason = null;
    sendBatches();
  }

  private void failExpiredAppends(String lastFailure) {
    long nowNanos = System.nanoTime();
    if (window.stream().anyMatch(batch -> batch.hasExpiredAppend(nowNanos))) {
      dissolveRefusedBatches();
      window.forEach(batch -> batch.failExpiredAppends(nowNanos, "Timed out. " + lastFailure));
    }
    if (!window.isEmpty() && window.stream().allMatch(ProduceBatch::isFinished)) {
      startNextEpoch();
    }
    while (!waitingAppends.isEmpty() && nowNanos - waitingAppends.getFirst().deadlineNanos() >= 0) {
      waitingAppends.remove().complete(new AppendResult.Refused("Timed out. " + lastFailure));
    }
  }

  /** Returns the appends of the refused batches at the end of the window to the waiting ones. */
  private void dissolveRefusedBatches() {
    while (!window.isEmpty() && window.getLast().isRefused()) {
      ProduceBatch batch = window.removeLast();
      batch.getAppends().reversed().forEach(waitingAppends::addFirst);
      nextSequence = batch.getBaseSequence();
    }
  }

  private void failWindow(String reason) {
    if (window.isEmpty()) {
      return;
    }
    window.forEach(batch -> batch.fail(reason));
    startNextEpoch();
  }

  /** The new epoch closes the gap in the sequence, and fences delayed copies of the window. */
  private void startNextEpoch() {
    window.clear();
    producerEpoch++;
    nextSequence = 0;
  }

  private void fillWindow() {
    if (inFlightCount == 0) {
      attemptRoute = producer.routes.getRoute(partition);
    } else if (producer.routes.hasRouteChanged(partition, attemptRoute) || canLeaveProxy()) {
      return;
    }
    Connection connection = attemptRoute == null ? null : selectConnection(attemptRoute);
    if (connection == null) {
      if (inFlightCount == 0) {
        attemptConnection = null;
      }
      failureReason = "No reachable leader for " + partition;
      latestFailure = new Failure("no leader", failureReason, System.nanoTime());
      sendBatches();
      return;
    }
    attemptConnection = connection;
    if (inFlightCount == 0) {
      for (ProduceBatch batch : window) {
        sendBatch(connection, batch);
      }
    }
    while (window.size() < MAX_WINDOW_BATCHES && !waitingAppends.isEmpty()) {
      window.add(createBatch());
      sendBatch(connection, window.getLast());
    }
  }

  private boolean canLeaveProxy() {
    return isUsingProxy()
        && producer.connections.findEstablishedConnection(requireNonNull(attemptRoute).leader())
            != null;
  }

  private @Nullable Connection selectConnection(Partition.Route route) {
    if (inFlightCount > 0 && isUsingProxy()) {
      return requireNonNull(attemptConnection).isClosed() ? null : attemptConnection;
    }
    Connection proxy =
        inFlightCount == 0 && producer.followsLeaderHints && route.leaderEpoch() > redirectEpoch
            ? producer.metadata.proxies.findProxy(route, producer.connections)
            : null;
    return proxy == null ? producer.connections.getConnection(route.leader()) : proxy;
  }

  private void sendBatch(Connection connection, ProduceBatch batch) {
    if (!batch.isAcknowledged()) {
      inFlightCount++;
      batch.recordAttempt();
      connection.send(batch);
    }
  }

  private ProduceBatch createBatch() {
    List<PendingAppend> appends = new ArrayList<>(1);
    int recordBytes = 0;
    do {
      appends.add(waitingAppends.remove());
      recordBytes += ProduceEncoder.computeMaxRecordBytes(appends.getLast().value());
    } while (!waitingAppends.isEmpty()
        && recordBytes + ProduceEncoder.computeMaxRecordBytes(waitingAppends.getFirst().value())
            <= maxBatchBytes);
    var contents =
        new ProduceEncoder.Contents(
            producer.getProducerId(),
            (short) producerEpoch,
            nextSequence,
            System.currentTimeMillis(),
            appends);
    nextSequence = (nextSequence + appends.size()) & Integer.MAX_VALUE;
    return new ProduceBatch(this, contents, recordBytes);
  }

  private void removeIfIdle() {
    if (!removed && window.isEmpty() && waitingAppends.isEmpty()) {
      removed = true;
      producer.removeIdleQueue(partition, (long) producerEpoch << 32 | nextSequence);
    }
  }
}
