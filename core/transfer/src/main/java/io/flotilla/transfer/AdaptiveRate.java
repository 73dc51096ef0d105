package io.flotilla.transfer;

import io.flotilla.common.runtime.Scheduler;

/**
 * The rate through one resource. It grows while it is in use and the resource's foreground delay
 * stays near the baseline, and shrinks while that delay is elevated.
 */
final class AdaptiveRate {
  private static final double STARTUP_GROWTH = 1.15;
  static final double GROWTH = 1.02;
  static final double REDUCTION = 0.96;

  /** Only a rate that is in use has shown that there is room for more. */
  private static final double MAX_RATIO_TO_USED_RATE = 1.5;

  /** The weight of one probe interval in the moving average of the used rate. */
  private static final double SAMPLE_WEIGHT = 0.15;

  /** A growing rate that is fully used exceeds that average by up to this factor. */
  private static final double AVERAGE_LAG_RATIO = 1.2;

  private final Scheduler scheduler;
  private final RequestSchedule schedule;
  private double bytesPerSecond;
  private double usedBytesPerSecond;
  private long intervalBytes;
  private long intervalStartNanos;
  private long lastRequestNanos;
  private boolean startingUp = true;

  AdaptiveRate(Scheduler scheduler, double initialBytesPerSecond) {
    this.scheduler = scheduler;
    schedule = new RequestSchedule(scheduler, RequestSchedule.BURST_NANOS);
    bytesPerSecond = initialBytesPerSecond;
    intervalStartNanos = scheduler.getNanoTime();
    lastRequestNanos = intervalStartNanos;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  double getUsedBytesPerSecond() {
    return usedBytesPerSecond;
  }

  boolean hasSeenCongestion() {
    return !startingUp;
  }

  /** Grows as fast as at the start, until the next congestion. */
  void restartGrowth() {
    startingUp = true;
  }

  boolean isInUse() {
    return bytesPerSecond < MAX_RATIO_TO_USED_RATE * usedBytesPerSecond;
  }

  long getWaitNanos() {
    return schedule.getWaitNanos();
  }

  long getIdleNanos() {
    return scheduler.getNanoTime() - lastRequestNanos;
  }

  void recordRequest(int requestBytes) {
    lastRequestNanos = scheduler.getNanoTime();
    intervalBytes += requestBytes;
    schedule.recordRequest(requestBytes, bytesPerSecond);
  }

  /**
   * Ends a probe interval. A rate below {@code fairRate} grows by as much as that one would, so it
   * recovers from reductions that unrelated delays have caused. All are in bytes per second.
   */
  void adjustRate(boolean congested, double minRate, double fairRate, double maxRate) {
    long intervalNanos = Math.max(1, scheduler.getNanoTime() - intervalStartNanos);
    double sample = Math.min(intervalBytes * 1e9 / intervalNanos, maxRate);
    usedBytesPerSecond += SAMPLE_WEIGHT * (sample - usedBytesPerSecond);
    skipInterval();
    if (congested) {
      // Another limit can be lower, and a reduction of an unused rate would have no effect.
      bytesPerSecond = Math.min(bytesPerSecond, AVERAGE_LAG_RATIO * usedBytesPerSecond) * REDUCTION;
      startingUp = false;
    } else if (isInUse()) {
      bytesPerSecond +=
          startingUp
              ? (STARTUP_GROWTH - 1) * bytesPerSecond
              : (GROWTH - 1) * Math.max(bytesPerSecond, fairRate);
    }
    bytesPerSecond = Math.clamp(bytesPerSecond, minRate, maxRate);
  }

  /** Ends a probe interval whose traffic says nothing about the resource. */
  void skipInterval() {
    intervalBytes = 0;
    intervalStartNanos = scheduler.getNanoTime();
  }
}
