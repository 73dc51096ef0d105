package io.flotilla.kafka.network;

/**
 * One client's share of a {@link LoopBudget}. Work is admitted while any of it is left, so a
 * request larger than the whole budget still proceeds, alone.
 */
public final class MemoryBudget {
  private final LoopBudget total;
  private long usedBytes;

  MemoryBudget(LoopBudget total) {
    this.total = total;
  }

  public boolean isExhausted() {
    return usedBytes >= total.getFreeBytes();
  }

  public void charge(long bytes) {
    usedBytes += bytes;
    total.charge(bytes);
  }

  public void release(long bytes) {
    usedBytes -= bytes;
    total.release(bytes);
  }

  /** Runs {@code waiter} once, after earlier waiters, when this exhausted share has capacity. */
  public void addWaiter(Runnable waiter) {
    total.addWaiter(this, waiter);
  }
}
