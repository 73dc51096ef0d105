package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides from the recent Produce requests of a node whether its event loops are paced. Pacing
 * delays a request by half an interval on average. That saves CPU only if several requests share an
 * interval, and it lowers the throughput of a client that sends its next request as soon as it has
 * a response. So it requires a minimum rate, most of it from connections that send infrequently.
 * Thread-safe.
 */
final class PacingPolicy implements BurstPacer.Policy {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(50);

  /** The infrequent requests per {@link #WINDOW_NANOS} at which pacing starts: 2,000 per second. */
  private static final int MIN_REQUEST_COUNT = 100;

  /**
   * A request is infrequent if its connection has had no Produce request or response for this long.
   */
  private static final long MIN_REQUEST_GAP_NANOS = MILLISECONDS.toNanos(5);

  private long windowStartNanos;
  private int infrequentCount;
  private int frequentCount;
  private volatile long pacingEndNanos;

  PacingPolicy(long nowNanos) {
    windowStartNanos = nowNanos;
    pacingEndNanos = nowNanos;
  }

  @Override
  public synchronized void recordRequest(long nowNanos, long gapNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      boolean paced =
          infrequentCount > frequentCount
              && infrequentCount * WINDOW_NANOS >= MIN_REQUEST_COUNT * elapsedNanos;
      pacingEndNanos = paced ? nowNanos + 2 * WINDOW_NANOS : nowNanos;
      windowStartNanos = nowNanos;
      infrequentCount = 0;
      frequentCount = 0;
    }
    if (gapNanos >= MIN_REQUEST_GAP_NANOS) {
      infrequentCount++;
    } else {
      frequentCount++;
    }
  }

  @Override
  public boolean isPaced(long nowNanos) {
    return nowNanos - pacingEndNanos < 0;
  }
}
