package io.flotilla.storage.wal;

/**
 * The mean of latencies, each weighted by its own duration: the latency of the write that is
 * running at a random busy moment. One slow write among hundreds barely raises it, whereas a
 * throttled disk spends most of its time in its few slow writes.
 */
final class TimeWeightedLatency {
  private long totalNanos;
  private double totalSquaredNanos;

  void recordLatency(long latencyNanos) {
    totalNanos += latencyNanos;
    totalSquaredNanos += (double) latencyNanos * latencyNanos;
  }

  /** Returns the mean since the previous call, or 0 without a sample. */
  long takeMeanNanos() {
    long meanNanos = totalNanos == 0 ? 0 : Math.round(totalSquaredNanos / totalNanos);
    totalNanos = 0;
    totalSquaredNanos = 0;
    return meanNanos;
  }
}
