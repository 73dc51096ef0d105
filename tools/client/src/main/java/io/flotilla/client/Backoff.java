package io.flotilla.client;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** Retry delays of one operation: an eighth of the time since it first failed, within bounds. */
final class Backoff {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private long firstFailureNanos;
  private boolean failing;

  @SuppressWarnings("FutureReturnValueIgnored") // Retries are never cancelled.
  void scheduleRetry(EventLoop eventLoop, Runnable retry) {
    long nowNanos = System.nanoTime();
    if (!failing) {
      failing = true;
      firstFailureNanos = nowNanos;
    }
    long delayNanos =
        Math.clamp((nowNanos - firstFailureNanos) / 8, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    eventLoop.schedule(retry, delayNanos, TimeUnit.NANOSECONDS);
  }

  void recordSuccess() {
    failing = false;
  }
}
