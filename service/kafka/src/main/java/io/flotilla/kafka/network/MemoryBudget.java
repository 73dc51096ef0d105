package io.flotilla.kafka.network;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/**
 * Counts bytes of one kind on one event loop. Work is admitted while any capacity is left, so a
 * request larger than the whole budget still proceeds, alone.
 */
public final class MemoryBudget {
  private final Executor eventLoop;
  private final long capacityBytes;
  private final SequencedSet<Runnable> waiters = new LinkedHashSet<>();
  private long usedBytes;
  private boolean wakeUpScheduled;

  MemoryBudget(Executor eventLoop, long capacityBytes) {
    this.eventLoop = eventLoop;
    this.capacityBytes = capacityBytes;
  }

  public boolean isExhausted() {
    return usedBytes >= capacityBytes;
  }

  /** Can be called on any thread. */
  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getAvailableBytes() {
    return Math.max(0, capacityBytes - usedBytes);
  }

  public void charge(long bytes) {
    usedBytes += bytes;
  }

  public void release(long bytes) {
    usedBytes -= bytes;
    if (!waiters.isEmpty() && !isExhausted() && !wakeUpScheduled) {
      wakeUpScheduled = true;
      BurstQueue.submitUnlessStopped(eventLoop, this::runWaiters);
    }
  }

  /** Runs {@code waiter} once, after earlier waiters, when this exhausted budget has capacity. */
  public void addWaiter(Runnable waiter) {
    waiters.add(waiter);
  }

  private void runWaiters() {
    wakeUpScheduled = false;
    while (!waiters.isEmpty() && !isExhausted()) {
      waiters.removeFirst().run();
    }
  }
}
