package io.flotilla.kafka.network;

import io.netty.util.concurrent.EventExecutor;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Tells how long input can have waited for an event loop, which does not read its sockets while it
 * is blocked or the process is paused. Confined to that loop.
 */
public final class StallDetector {
  private static final long TICK_INTERVAL_MILLIS = 100;

  /** After a stall, the loop gets this many ticks to accept and read what has accumulated. */
  private static final int BACKLOG_TICK_COUNT = 5;

  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The oldest is first. */
  private final long[] tickNanos = new long[BACKLOG_TICK_COUNT];

  private long lastStallEndNanos;

  private StallDetector() {
    lastStallEndNanos = System.nanoTime();
    Arrays.fill(tickNanos, lastStallEndNanos);
  }

  public static StallDetector start(EventExecutor eventLoop) {
    var detector = new StallDetector();
    var _ =
        eventLoop.scheduleWithFixedDelay(
            detector::recordTick,
            TICK_INTERVAL_MILLIS,
            TICK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    return detector;
  }

  /** Returns the earliest time at which the bytes that are read now can have arrived. */
  public long getEarliestArrivalNanos() {
    return tickNanos[0];
  }

  boolean hasStalledSince(long nanoTime) {
    return lastStallEndNanos - nanoTime > 0 || isStalled(System.nanoTime());
  }

  private boolean isStalled(long nowNanos) {
    return nowNanos - tickNanos[BACKLOG_TICK_COUNT - 1] > MAX_STALL_NANOS;
  }

  private void recordTick() {
    long nowNanos = System.nanoTime();
    if (isStalled(nowNanos)) {
      lastStallEndNanos = nowNanos;
    }
    System.arraycopy(tickNanos, 1, tickNanos, 0, BACKLOG_TICK_COUNT - 1);
    tickNanos[BACKLOG_TICK_COUNT - 1] = nowNanos;
  }
}
