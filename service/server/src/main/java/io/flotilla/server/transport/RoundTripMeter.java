package io.flotilla.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * The moving average of the round trip to the nearest peer that gets replication frames. The
 * samples are the kernel's, so they include no queue of either process. One thread records them,
 * and any can read the average.
 */
final class RoundTripMeter {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int AVERAGED_INTERVAL_COUNT = 16;

  private long intervalIndex;
  private long intervalMinNanos;
  private volatile long averageNanos;

  /** A connection in use contributes one sample to each interval. */
  static long getIntervalIndex(long nowNanos) {
    return Math.floorDiv(nowNanos, INTERVAL_NANOS);
  }

  void recordSample(long sampleIntervalIndex, long roundTripNanos) {
    if (sampleIntervalIndex == intervalIndex) {
      intervalMinNanos = Math.min(intervalMinNanos, roundTripNanos);
      return;
    }
    long previousNanos = averageNanos;
    averageNanos = previousNanos + (intervalMinNanos - previousNanos) / AVERAGED_INTERVAL_COUNT;
    intervalIndex = sampleIntervalIndex;
    intervalMinNanos = roundTripNanos;
  }

  long getAverageNanos() {
    return averageNanos;
  }
}
