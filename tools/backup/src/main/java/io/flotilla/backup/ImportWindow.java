package io.flotilla.backup;

import java.util.concurrent.TimeUnit;

/**
 * Limits the concurrent imports of a restore. On a slow link, too many would all time out, and be
 * repeated whole. Thread-safe.
 */
final class ImportWindow {
  /** A node closes a connection whose request has made too little progress for this long. */
  private static final long SLOW_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(2);

  private int maxRequestCount = Integer.MAX_VALUE / 2;
  private int requestCount;
  private long lastReductionNanos = System.nanoTime();

  /** Waits for room, and returns the time to pass to {@link #finishRequest}. */
  synchronized long startRequest() throws InterruptedException {
    while (requestCount >= maxRequestCount) {
      wait();
    }
    requestCount++;
    return System.nanoTime();
  }

  synchronized void finishRequest(long startNanos, boolean succeeded) {
    long nowNanos = System.nanoTime();
    boolean isSlow = nowNanos - startNanos >= SLOW_REQUEST_NANOS;
    if (succeeded && !isSlow && requestCount >= maxRequestCount) {
      maxRequestCount++;
    } else if (!succeeded && isSlow && startNanos - lastReductionNanos >= 0) {
      // The requests that began before a reduction say nothing about it.
      maxRequestCount = Math.max(1, requestCount / 2);
      lastReductionNanos = nowNanos;
    }
    requestCount--;
    notifyAll();
  }
}
