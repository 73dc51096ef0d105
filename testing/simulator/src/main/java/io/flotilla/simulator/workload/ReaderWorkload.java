package io.flotilla.simulator.workload;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.simulator.checker.Checker;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.checker.ReadResult;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition from its start to its tail, and asks for its bounds in between. Now and then
 * it starts again, so that history is read during moves. After {@link #stop} it reads to the end.
 */
public final class ReaderWorkload implements Workload {
  private static final long REQUEST_TIMEOUT_MILLIS = 3_000;
  private static final int MEAN_POLLS_PER_REWIND = 150;

  private final SimulatedCluster cluster;
  private final Checker checker;
  private final int partitionId;
  private final PartitionClient client;
  private final List<StoredBatch> batches = new ArrayList<>();
  private Session session = new Session();
  private long startOffset;
  private boolean stopping;
  private boolean finished;

  /** The server side of one connection. */
  private static final class Session {
    @Nullable LogReader reader;
  }

  public ReaderWorkload(SimulatedCluster cluster, Checker checker, int partitionId) {
    this.cluster = cluster;
    this.checker = checker;
    this.partitionId = partitionId;
    this.client = new PartitionClient(cluster, checker, partitionId);
  }

  /** Makes this client send to any node, which forwards its requests. */
  public ReaderWorkload withForwarding() {
    client.enableForwarding();
    return this;
  }

  @Override
  public void start() {
    client.reconnect(null, this::sendNextRequest);
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return finished || checker.arePromisesSuspended(partitionId)
        ? null
        : "Reader: partitionId=%d offset=%d".formatted(partitionId, getOffset());
  }

  public long getStartOffset() {
    return startOffset;
  }

  /** Returns the batches from the start offset to the current position. */
  public List<StoredBatch> getBatches() {
    return List.copyOf(batches);
  }

  private long getOffset() {
    return batches.isEmpty() ? startOffset : batches.getLast().getEndOffset();
  }

  private void sendNextRequest() {
    RandomGenerator random = cluster.getRandom();
    if (!stopping && random.nextInt(MEAN_POLLS_PER_REWIND) == 0) {
      batches.subList(random.nextInt(batches.size() + 1), batches.size()).clear();
    }
    if (stopping ? random.nextBoolean() : random.nextInt(5) == 0) {
      requestOffsets();
    } else {
      pollBatches();
    }
  }

  /** Half of the requests name no epoch, so that only the leadership check protects them. */
  private int drawLeaderEpoch() {
    return cluster.getRandom().nextBoolean()
        ? LogService.ANY_LEADER_EPOCH
        : client.getLeaderEpoch();
  }

  private void requestOffsets() {
    long startNanos = cluster.getNanoTime();
    boolean finalRequest = stopping;
    int leaderEpoch = drawLeaderEpoch();
    ClientConnection connection = client.getConnection();
    connection.<LogService.Offsets>call(
        REQUEST_TIMEOUT_MILLIS,
        (node, responder) ->
            client.getService(node, connection).getOffsets(partitionId, leaderEpoch, responder),
        offsets -> {
          if (acceptResponse(offsets.error(), offsets.route())) {
            checker.handleStartOffset(partitionId, offsets.startOffset());
            checker.handleRead(
                new ReadResult(
                    partitionId, startNanos, getOffset(), offsets.endOffset(), List.of()));
            finished = finalRequest && offsets.endOffset() == getOffset();
            scheduleNextRequest();
          }
        },
        () -> reconnect(null));
  }

  private void pollBatches() {
    long startNanos = cluster.getNanoTime();
    long offset = getOffset();
    int maxBytes = 64 << cluster.getRandom().nextInt(10);
    long maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(cluster.getRandom().nextInt(200));
    int leaderEpoch = drawLeaderEpoch();
    Session current = session;
    ClientConnection connection = client.getConnection();
    connection.<List<LogReader.PartitionData>>call(
        REQUEST_TIMEOUT_MILLIS,
        (node, responder) -> {
          if (current.reader == null) {
            current.reader = client.getService(node, connection).openReader();
          }
          current.reader.setPosition(partitionId, offset, maxBytes, leaderEpoch);
          current.reader.poll(1, maxBytes, maxWaitNanos, responder);
        },
        response -> handlePollResponse(startNanos, response),
        () -> reconnect(null));
  }

  private void handlePollResponse(long startNanos, List<LogReader.PartitionData> response) {
    if (response.isEmpty()) {
      // An empty response means that the position is its end.
      checker.handleRead(
          new ReadResult(partitionId, startNanos, getOffset(), getOffset(), List.of()));
      scheduleNextRequest();
      return;
    }
    LogReader.PartitionData data = response.getFirst();
    if (data.error() == LogError.OFFSET_OUT_OF_RANGE && data.startOffset() > getOffset()) {
      cluster.getLog().incrementCounter("Read of an expired offset");
      checker.handleStartOffset(partitionId, data.startOffset());
      startOffset = data.startOffset();
      batches.clear();
      scheduleNextRequest();
    } else if (acceptResponse(data.error(), data.route())) {
      List<StoredBatch> received = StoredBatch.parseBatches(partitionId, data.batches());
      checker.handleRead(
          new ReadResult(partitionId, startNanos, getOffset(), data.endOffset(), received));
      batches.addAll(received);
      scheduleNextRequest();
    }
  }

  /** Returns whether the request succeeded, and otherwise starts a retry. */
  private boolean acceptResponse(LogError error, @Nullable Route hint) {
    if (checker.arePromisesSuspended(partitionId)) {
      return false;
    }
    cluster.getLog().incrementCounter("Read result " + error);
    switch (error) {
      case NONE -> {}
      case NOT_LEADER, UNAVAILABLE, FENCED_LEADER_EPOCH, UNKNOWN_LEADER_EPOCH -> reconnect(hint);
      default ->
          throw new PromiseViolation(
              "Read gets a fatal error",
              "error=%s partitionId=%d offset=%d".formatted(error, partitionId, getOffset()));
    }
    return error == LogError.NONE;
  }

  private void scheduleNextRequest() {
    if (!finished) {
      cluster.scheduleWithin(0, stopping ? 1 : 60, this::sendNextRequest);
    }
  }

  private void reconnect(@Nullable Route hint) {
    Session closed = session;
    session = new Session();
    client
        .getConnection()
        .sendRequest(
            _ -> {
              if (closed.reader != null) {
                closed.reader.close();
              }
            });
    client.reconnect(hint, this::sendNextRequest);
  }
}
