package io.flotilla.storage.wal;

import java.util.function.LongSupplier;

/**
 * Times the slowest step of a batch: the write of one buffer, or the last write with the sync. The
 * time of the whole batch grows with its size and with the wait for the previous one, so it would
 * make a busy leader's disk seem slower than those of its followers. Confined to the WAL thread.
 */
final class WriteTimer {
  private final LongSupplier nanoClock;
  private long stepStartNanos;
  private long maxStepNanos;

  WriteTimer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    stepStartNanos = nanoClock.getAsLong();
  }

  /** The first step begins at {@code submitNanos}, or at the end of the previous batch. */
  void startBatch(long submitNanos) {
    maxStepNanos = 0;
    if (submitNanos - stepStartNanos > 0) {
      stepStartNanos = submitNanos;
    }
  }

  void finishStep() {
    long nowNanos = nanoClock.getAsLong();
    maxStepNanos = Math.max(maxStepNanos, nowNanos - stepStartNanos);
    stepStartNanos = nowNanos;
  }

  /** Ends the last step, and returns the duration of the slowest. */
  long finishBatch() {
    finishStep();
    return maxStepNanos;
  }
}
