package io.flotilla.kafka.network;

import io.netty.channel.IoHandlerFactory;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Passes the requests of a group of event loops to the node thread. While they are paced, it passes
 * all that the loops have read up to a tick together. The appends then share one log entry, one
 * fsync on each node and one frame per follower, which also carries the ReadIndex round of the
 * reads. Thread-safe.
 */
public final class BurstPacer {
  /** Decides when the loops are paced. Called on all of them, with {@link System#nanoTime}. */
  interface Policy {
    boolean isPaced(long nowNanos);

    /**
     * {@code gapNanos} is the time since the last Produce request or response of the connection.
     */
    default void recordRequest(long nowNanos, long gapNanos) {}
  }

  final Policy policy;
  final TickSchedule ticks = new TickSchedule(System.nanoTime());
  private final Executor nodeThread;
  private final LongSupplier syncLatencyNanos;
  private final Map<Executor, PacedIoHandler> handlersByLoop = new ConcurrentHashMap<>();
  private final Queue<Runnable> bursts = new ConcurrentLinkedQueue<>();
  private final Runnable releaseTask = this::runBursts;
  private volatile long lastSyncLatencyNanos;

  /** {@code syncLatencyNanos} is called on the node thread. */
  public BurstPacer(Executor nodeThread, LongSupplier syncLatencyNanos) {
    this(nodeThread, syncLatencyNanos, new PacingPolicy(System.nanoTime()));
  }

  BurstPacer(Executor nodeThread, LongSupplier syncLatencyNanos, Policy policy) {
    this.policy = policy;
    this.nodeThread = nodeThread;
    this.syncLatencyNanos = syncLatencyNanos;
  }

  /** Returns a factory whose event loops follow this pacer. */
  public IoHandlerFactory createFactory(IoHandlerFactory delegateFactory) {
    return eventLoop -> {
      var handler = new PacedIoHandler(delegateFactory.newHandler(eventLoop), eventLoop, this);
      handlersByLoop.put(eventLoop, handler);
      return handler;
    };
  }

  /**
   * Returns the only queue from {@code eventLoop} to the node thread. It is never paced unless the
   * loop uses {@link #createFactory}.
   */
  BurstQueue createQueue(Executor eventLoop) {
    PacedIoHandler handler = handlersByLoop.get(eventLoop);
    return handler == null
        ? new BurstQueue(eventLoop, nodeThread)
        : new BurstQueue(handler::scheduleHandOver, bursts::add);
  }

  /** Returns the executor for the polls of tail readers, which is confined to {@code eventLoop}. */
  Executor createTailPollExecutor(Executor eventLoop) {
    PacedIoHandler handler = handlersByLoop.get(eventLoop);
    return handler == null ? Runnable::run : handler::scheduleTailPoll;
  }

  /** Returns the WAL's latency at the last burst. */
  long getSyncLatencyNanos() {
    return lastSyncLatencyNanos;
  }

  void releaseBursts() {
    if (!bursts.isEmpty()) {
      BurstQueue.submitUnlessStopped(nodeThread, releaseTask);
    }
  }

  /** Bursts that arrive meanwhile wait for their own release, so that the task is bounded. */
  private void runBursts() {
    lastSyncLatencyNanos = syncLatencyNanos.getAsLong();
    ticks.setSyncLatency(lastSyncLatencyNanos);
    for (int remainingCount = bursts.size(); remainingCount > 0; remainingCount--) {
      bursts.remove().run();
    }
  }
}
