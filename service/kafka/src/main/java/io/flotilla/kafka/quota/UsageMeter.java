package io.flotilla.kafka.quota;

import io.flotilla.common.quota.ClientIdentity;
import io.flotilla.common.quota.ClientUsage;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The rates of one client over the last 5 to 10 s. It has no timer, and is not thread-safe. */
public final class UsageMeter {
  /** What is counted. */
  public enum Counter {
    REQUESTS,
    PRODUCED_BYTES,
    FETCHED_BYTES,
    THROTTLED_RESPONSES
  }

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int COUNTER_COUNT = Counter.values().length;

  /** The counts of the current window, and then those of the previous one. */
  private final long[] counts = new long[2 * COUNTER_COUNT];

  private long windowStartNanos;
  private boolean hasPreviousWindow;

  public UsageMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box the counts.
  public void addCount(Counter counter, long count, long nowNanos) {
    advanceWindow(nowNanos);
    counts[counter.ordinal()] += count;
  }

  public ClientUsage computeUsage(ClientIdentity client, int connectionCount, long nowNanos) {
    advanceWindow(nowNanos);
    long periodNanos = nowNanos - windowStartNanos + (hasPreviousWindow ? WINDOW_NANOS : 0);
    double seconds = Math.max(MIN_PERIOD_NANOS, periodNanos) / 1e9;
    return new ClientUsage(
        client,
        connectionCount,
        sumCounts(Counter.REQUESTS) / seconds,
        sumCounts(Counter.PRODUCED_BYTES) / seconds,
        sumCounts(Counter.FETCHED_BYTES) / seconds,
        sumCounts(Counter.THROTTLED_RESPONSES) / seconds);
  }

  @SuppressWarnings("EnumOrdinal")
  private long sumCounts(Counter counter) {
    return counts[counter.ordinal()] + counts[COUNTER_COUNT + counter.ordinal()];
  }

  private void advanceWindow(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      long windowCount = (nowNanos - windowStartNanos) / WINDOW_NANOS;
      System.arraycopy(counts, 0, counts, COUNTER_COUNT, COUNTER_COUNT);
      Arrays.fill(counts, 0, windowCount == 1 ? COUNTER_COUNT : counts.length, 0);
      windowStartNanos += windowCount * WINDOW_NANOS;
      hasPreviousWindow = true;
    }
  }
}
