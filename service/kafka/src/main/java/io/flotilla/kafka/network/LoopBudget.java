package io.flotilla.kafka.network;

import java.util.concurrent.Executor;

/**
 * Counts bytes of one kind on one event loop, for the {@link MemoryBudget}s of all its clients. A
 * client may hold as much as is still free, so one client gets half of the capacity, two get a
 * third each, and some is left for the next.
 */
final class LoopBudget {
  private final Executor eventLoop;
  private final long capacityBytes;
  private final FairWaiters<MemoryBudget> waiters = new FairWaiters<>();
  private long usedBytes;
  private boolean wakeUpScheduled;

  LoopBudget(Executor eventLoop, long capacityBytes) {
    this.eventLoop = eventLoop;
    this.capacityBytes = capacityBytes;
  }

  long getFreeBytes() {
    return capacityBytes - usedBytes;
  }

  /** Returns whether a client can be short of memory. */
  boolean isContended() {
    return usedBytes >= capacityBytes / 2;
  }

  void charge(long bytes) {
    usedBytes += bytes;
  }

  void release(long bytes) {
    usedBytes -= bytes;
    if (!waiters.isEmpty() && bytes > 0 && getFreeBytes() > 0 && !wakeUpScheduled) {
      wakeUpScheduled = true;
      BurstQueue.submitUnlessStopped(eventLoop, this::runWaiters);
    }
  }

  void addWaiter(MemoryBudget share, Runnable waiter) {
    waiters.addWaiter(share, waiter);
  }

  private void runWaiters() {
    wakeUpScheduled = false;
    waiters.runWaiters(() -> getFreeBytes() > 0, share -> !share.isExhausted());
  }
}
