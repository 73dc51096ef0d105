package io.flotilla.node.data;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.node.context.NodeContext;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The appends of one client that must not be redirected. Each is tried locally, then at the node
 * that the refusal names, and so on until a leader takes it. It is repeated only after a definite
 * refusal, so it is stored at most once.
 */
final class ForwardingAppender implements LogService.Appender {
  /** An earlier release does not answer, which would make each outcome unknown. */
  private static final int MIN_FORMAT_VERSION = 3;

  /** Covers a move or an election. The later responses of the connection wait meanwhile. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(20);

  private final NodeContext context;
  private final PartitionRouter router;
  private final AppendForwarder forwarder;

  /** By partition ID, in the order of their arrival, which is also that of their forwarding. */
  private final Map<Integer, ArrayDeque<Append>> unsentAppends = new HashMap<>();

  /** After a silent leader, the client is redirected, because it may reach that node itself. */
  private long resumptionNanos;

  ForwardingAppender(NodeContext context, PartitionRouter router, AppendForwarder forwarder) {
    this.context = context;
    this.router = router;
    this.forwarder = forwarder;
    resumptionNanos = context.getNanoTime();
  }

  @Override
  public void append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    if (context.getMessenger().getFormatVersion() < MIN_FORMAT_VERSION
        || resumptionNanos - context.getNanoTime() > 0) {
      router.append(partitionId, batch, callback);
    } else {
      var append = new Append(partitionId, batch, callback);
      append.enqueue();
      append.appendLocally();
    }
  }

  /** Forwards the leading appends that the local node has refused. */
  private void forwardAppends(int partitionId) {
    ArrayDeque<Append> queue = requireNonNull(unsentAppends.get(partitionId));
    while (!queue.isEmpty() && queue.getFirst().route != null) {
      queue.removeFirst().forward();
    }
    if (queue.isEmpty()) {
      unsentAppends.remove(partitionId);
    }
  }

  private final class Append implements LogService.AppendCallback {
    private final int partitionId;
    private final byte[] batch;
    private final LogService.AppendCallback callback;
    private final long deadlineNanos = context.getNanoTime() + TIMEOUT_NANOS;

    /** Null until the current local attempt has been refused with a route. */
    private @Nullable Route route;

    Append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
      this.partitionId = partitionId;
      this.batch = batch;
      this.callback = callback;
    }

    void enqueue() {
      route = null;
      unsentAppends.computeIfAbsent(partitionId, _ -> new ArrayDeque<>()).add(this);
    }

    void appendLocally() {
      router.append(partitionId, batch, this);
    }

    @Override
    public void completeAppend(
        LogError error, long baseOffset, long startOffset, @Nullable Route newRoute) {
      if (error != LogError.NOT_LEADER || deadlineNanos - context.getNanoTime() <= 0) {
        requireNonNull(unsentAppends.get(partitionId)).remove(this);
        forwardAppends(partitionId);
        callback.completeAppend(error, baseOffset, startOffset, newRoute);
      } else if (newRoute == null) {
        context.getScheduler().schedule(BACKOFF_NANOS, this::appendLocally);
      } else {
        route = newRoute;
        forwardAppends(partitionId);
      }
    }

    @Override
    public void compareRecords(byte[] retry, byte[] storedBatch, Consumer<Boolean> resultHandler) {
      callback.compareRecords(retry, storedBatch, resultHandler);
    }

    void forward() {
      forwarder.forwardAppend(
          requireNonNull(route).leaderNodeId(), partitionId, batch, this::handleResponse);
    }

    private void handleResponse(AppendForwarder.@Nullable Response response) {
      if (response == null) {
        resumptionNanos = context.getNanoTime() + TIMEOUT_NANOS;
        callback.completeAppend(LogError.OUTCOME_UNKNOWN, -1, -1, null);
        return;
      }
      switch (response.outcome()) {
        case STORED ->
            callback.completeAppend(
                LogError.NONE, response.baseOffset(), response.startOffset(), null);
        case UNKNOWN -> callback.completeAppend(LogError.OUTCOME_UNKNOWN, -1, -1, null);
        // Only a direct request can have its records compared and its sequence gap timed.
        case REFUSED -> callback.completeAppend(LogError.NOT_LEADER, -1, -1, route);
        case NOT_LEADER -> {
          enqueue();
          context.getScheduler().schedule(BACKOFF_NANOS, this::appendLocally);
        }
      }
    }
  }
}
