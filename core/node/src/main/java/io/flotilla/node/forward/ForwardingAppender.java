package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.node.append.AppendService;
import io.flotilla.node.append.ForwardedAppendCallback;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.data.PartitionRouter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  /** Longer, because each attempt sends the whole batch to a leader that is overloaded. */
  private static final long MEMORY_BACKOFF_NANOS = MILLISECONDS.toNanos(200);

  private final NodeContext context;
  private final PartitionRouter router;
  private final AppendService appendService;
  private final AppendForwarder forwarder;

  /** By partition ID. Has only the partitions with open appends. */
  private final Map<Integer, Pipeline> pipelines = new HashMap<>();

  /** Whether the client has had an error since the local node last led a partition. */
  private boolean refreshRequested;

  /** After a silent leader, the client is redirected, because it may reach that node itself. */
  private long resumptionNanos;

  ForwardingAppender(
      NodeContext context,
      PartitionRouter router,
      AppendService appendService,
      AppendForwarder forwarder) {
    this.context = context;
    this.router = router;
    this.appendService = appendService;
    this.forwarder = forwarder;
    resumptionNanos = context.getNanoTime();
  }

  @Override
  public void append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    if (!canForward() || resumptionNanos - context.getNanoTime() > 0) {
      appendService.append(partitionId, batch, callback);
    } else {
      pipelines.computeIfAbsent(partitionId, Pipeline::new).addAppend(batch, callback);
    }
  }

  @Override
  public boolean canForward() {
    return context.getMessenger().getFormatVersion() >= MIN_FORMAT_VERSION;
  }

  /**
   * Returns whether to report a stored batch as unknown, which makes kafkajs refresh its metadata
   * and can lose nothing. A node that leads no partition may be about to go away. An idempotent
   * kafkajs would reuse the batch's sequences after the error.
   */
  private boolean tryRequestRefresh(byte[] batch) {
    if (router.servesAnyPartition()) {
      refreshRequested = false;
      return false;
    }
    if (refreshRequested || RecordBatches.getProducerId(batch, 0) > RecordBatches.NO_PRODUCER_ID) {
      return false;
    }
    refreshRequested = true;
    return true;
  }

  /**
   * The open appends of one partition. All that are in flight went to the same node. After a
   * refusal none is sent until they all have an outcome, so that none overtakes another.
   */
  private final class Pipeline {
    private final int partitionId;

    /** By number, which is the order of their arrival. */
    private final TreeMap<Long, Append> waitingAppends = new TreeMap<>();

    /** Where the appends in flight went, or the next ones go. Null for the local node. */
    private @Nullable Route route;

    private int inFlightCount;
    private long nextNumber;
    private long runId = forwarder.allocateRunId();
    private long backoffNanos = BACKOFF_NANOS;

    Pipeline(int partitionId) {
      this.partitionId = partitionId;
    }

    void addAppend(byte[] batch, LogService.AppendCallback callback) {
      var append = new Append(this, nextNumber++, batch, callback);
      if (waitingAppends.isEmpty()) {
        inFlightCount++;
        append.sendTo(route);
      } else {
        waitingAppends.put(append.number, append);
      }
    }

    void handleRefusal(Append append, @Nullable Route nextRoute) {
      waitingAppends.put(append.number, append);
      route = nextRoute;
      finishAttempt();
    }

    void finishAttempt() {
      if (--inFlightCount > 0) {
        return;
      }
      if (waitingAppends.isEmpty()) {
        pipelines.remove(partitionId);
      } else if (route == null) {
        context.getScheduler().schedule(backoffNanos, this::sendWaitingAppends);
      } else {
        sendWaitingAppends();
      }
    }

    private void sendWaitingAppends() {
      List<Append> appends = List.copyOf(waitingAppends.values());
      Route target = route;
      waitingAppends.clear();
      runId = forwarder.allocateRunId();
      backoffNanos = BACKOFF_NANOS;
      inFlightCount = appends.size();
      for (Append append : appends) {
        if (append.deadlineNanos - context.getNanoTime() <= 0) {
          append.finishAppend(LogError.NOT_LEADER, -1, -1, target);
        } else {
          append.sendTo(target);
        }
      }
    }
  }

  private final class Append implements ForwardedAppendCallback {
    private final Pipeline pipeline;
    private final long number;
    private final byte[] batch;
    private final LogService.AppendCallback callback;
    private final long deadlineNanos = context.getNanoTime() + TIMEOUT_NANOS;

    Append(Pipeline pipeline, long number, byte[] batch, LogService.AppendCallback callback) {
      this.pipeline = pipeline;
      this.number = number;
      this.batch = batch;
      this.callback = callback;
    }

    void sendTo(@Nullable Route route) {
      if (route == null) {
        appendService.append(pipeline.partitionId, batch, this);
      } else {
        forwarder.forwardAppend(
            route.leaderNodeId(),
            pipeline.runId,
            pipeline.partitionId,
            batch,
            response -> handleResponse(route, response));
      }
    }

    /** Takes the outcome of a local attempt. */
    @Override
    public void completeAppend(
        LogError error, long baseOffset, long startOffset, @Nullable Route route) {
      if (error == LogError.NOT_LEADER) {
        pipeline.handleRefusal(this, route);
      } else {
        finishAppend(error, baseOffset, startOffset, route);
      }
    }

    @Override
    public void compareRecords(byte[] retry, byte[] storedBatch, Consumer<Boolean> resultHandler) {
      callback.compareRecords(retry, storedBatch, resultHandler);
    }

    void finishAppend(LogError error, long baseOffset, long startOffset, @Nullable Route route) {
      callback.completeAppend(error, baseOffset, startOffset, route);
      pipeline.finishAttempt();
    }

    private void handleResponse(Route route, AppendForwarder.@Nullable Response response) {
      if (response == null) {
        resumptionNanos = context.getNanoTime() + TIMEOUT_NANOS;
        finishAppend(LogError.OUTCOME_UNKNOWN, -1, -1, null);
        return;
      }
      switch (response.outcome()) {
        case STORED -> {
          LogError error = tryRequestRefresh(batch) ? LogError.OUTCOME_UNKNOWN : LogError.NONE;
          finishAppend(error, response.baseOffset(), response.startOffset(), null);
        }
        case UNKNOWN -> finishAppend(LogError.OUTCOME_UNKNOWN, -1, -1, null);
        // Only a direct request can have its records compared and its sequence gap timed.
        case REFUSED -> finishAppend(LogError.NOT_LEADER, -1, -1, route);
        case NOT_LEADER -> pipeline.handleRefusal(this, /* nextRoute= */ null);
        case NO_MEMORY -> {
          pipeline.backoffNanos = MEMORY_BACKOFF_NANOS;
          pipeline.handleRefusal(this, /* nextRoute= */ null);
        }
      }
    }
  }
}
