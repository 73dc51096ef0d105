package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The common ticks of a node's paced event loops, and which loop has finished which. Thread-safe.
 */
final class TickSchedule {
  /**
   * The interval exceeds the duration of an fsync by this. Without pacing a request waits for the
   * running fsync, so the added delay is about half of this. See
   * journal/decisions/paced-event-loops.md.
   */
  static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(500);

  /**
   * A slow local disk must not delay appends much, because the followers commit them without it.
   */
  static final long MAX_INTERVAL_NANOS = MICROSECONDS.toNanos(2_000);

  /** The least time between two ticks that start the polls of tail readers. */
  static final long TAIL_INTERVAL_NANOS = MICROSECONDS.toNanos(3_000);

  private static final long NO_TICK = -1;

  /** By the index of the loop. */
  private final LongList finishedTicks = new LongArrayList();

  private volatile long intervalNanos = MIN_INTERVAL_NANOS;
  private long currentTick;
  private long releasedTick;
  private long nextTickNanos;
  private long tailTick;
  private long tailTickNanos;

  TickSchedule(long nowNanos) {
    nextTickNanos = nowNanos;
    tailTickNanos = nowNanos;
  }

  /** Returns the index of the new loop. */
  synchronized int addLoop() {
    finishedTicks.add(NO_TICK);
    return finishedTicks.size() - 1;
  }

  void setSyncLatency(long latencyNanos) {
    intervalNanos = Math.min(MIN_INTERVAL_NANOS + latencyNanos, MAX_INTERVAL_NANOS);
  }

  /** Returns the time until the loop has a tick to finish, or 0 if it has one now. */
  synchronized long getRemainingNanos(int loopIndex, long nowNanos) {
    long lateNanos = nowNanos - nextTickNanos;
    if (lateNanos >= 0) {
      currentTick++;
      nextTickNanos = (lateNanos < intervalNanos ? nextTickNanos : nowNanos) + intervalNanos;
      if (nowNanos - tailTickNanos >= TAIL_INTERVAL_NANOS) {
        tailTick = currentTick;
        tailTickNanos = nowNanos;
      }
    }
    return finishedTicks.getLong(loopIndex) < currentTick ? 0 : nextTickNanos - nowNanos;
  }

  /** Returns whether the loop has not finished the latest tick for tail readers. */
  synchronized boolean isTailTickDue(int loopIndex) {
    return finishedTicks.getLong(loopIndex) < tailTick;
  }

  /**
   * Records that the loop has read its sockets in the current tick, and returns whether to release
   * the requests of all loops. They wait for the loops that finished the previous tick, but never
   * beyond the next one, so a busy or blocked loop delays the others by one tick at most.
   */
  synchronized boolean finishTick(int loopIndex) {
    finishedTicks.set(loopIndex, currentTick);
    if (releasedTick == currentTick - 1 && finishedTicks.contains(releasedTick)) {
      return false;
    }
    releasedTick = currentTick;
    return true;
  }
}
