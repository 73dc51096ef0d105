package io.flotilla.transfer;

import io.flotilla.common.runtime.Scheduler;

/**
 * The rate through one resource. It grows while it is in use and the resource's foreground delay
 * stays near the baseline, and shrinks while that delay is elevated. The growth accelerates once
 * the rate has passed that of the last congestion, so a false alarm costs little.
 */
final class AdaptiveRate {
  static final double GROWTH = 1.02;
  static final double REDUCTION = 0.96;
  private static final double MAX_GROWTH = 1.15;
  private static final double GROWTH_INCREMENT = 0.005;

  /** These steps of {@link #GROWTH} undo the reductions that a real queue usually causes. */
  private static final int SLOW_STEP_COUNT = 20;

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
  private boolean congestionSeen;
  private double growth = MAX_GROWTH;
  private int stepCount = SLOW_STEP_COUNT;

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
    return congestionSeen;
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
      congestionSeen = true;
      growth = GROWTH;
      stepCount = 0;
    } else if (isInUse()) {
      bytesPerSecond +=
          (growth - 1) * bytesPerSecond
              + (congestionSeen ? (GROWTH - 1) * Math.max(0, fairRate - bytesPerSecond) : 0);
      if (stepCount < SLOW_STEP_COUNT) {
        stepCount++;
      } else {
        growth = Math.min(MAX_GROWTH, growth + GROWTH_INCREMENT);
      }
    }
    bytesPerSecond = Math.clamp(bytesPerSecond, minRate, maxRate);
  }

  /** Ends a probe interval whose traffic says nothing about the resource. */
  void skipInterval() {
    intervalBytes = 0;
    intervalStartNanos = scheduler.getNanoTime();
  }
}
