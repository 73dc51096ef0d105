package io.flotilla.transfer;

import io.flotilla.common.runtime.Scheduler;

/** Spaces requests evenly at a rate. */
final class RequestSchedule {
  /** The lateness of a timer that an adaptive rate makes up for. */
  static final long BURST_NANOS = 2_000_000;

  private final Scheduler scheduler;
  private final long maxLatenessNanos;
  private long nextRequestNanos;

  RequestSchedule(Scheduler scheduler, long maxLatenessNanos) {
    this.maxLatenessNanos = maxLatenessNanos;
    this.scheduler = scheduler;
    nextRequestNanos = scheduler.getNanoTime();
  }

  /** Returns the time until the next request is due; 0 or less means now. */
  long getWaitNanos() {
    return nextRequestNanos - scheduler.getNanoTime();
  }

  /** A request that was not due yet delays the next one by its own duration only. */
  void recordRequest(int requestBytes, double bytesPerSecond) {
    long durationNanos = (long) (requestBytes * 1e9 / bytesPerSecond);
    nextRequestNanos =
        scheduler.getNanoTime() + Math.clamp(getWaitNanos(), -maxLatenessNanos, 0) + durationNanos;
  }
}
