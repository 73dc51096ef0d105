package io.flotilla.backup;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.RetriableException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Delays the attempts of one thread, and ends them when none has succeeded for too long. */
public final class RetryTimer {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_DELAY_MILLIS = 10;
  private static final long MAX_DELAY_MILLIS = 250;

  /** An attempt counts for at most this long, because the process can be paused during it. */
  private static final long MAX_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LongSupplier nanoClock;
  private long lastFailureNanos;
  private long failingNanos;
  private long delayMillis = MIN_DELAY_MILLIS;

  RetryTimer() {
    this(System::nanoTime);
  }

  RetryTimer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void recordSuccess() {
    delayMillis = MIN_DELAY_MILLIS;
    failingNanos = 0;
  }

  void waitForRetry(String cause) throws BackupException, InterruptedException {
    long nowNanos = nanoClock.getAsLong();
    if (delayMillis > MIN_DELAY_MILLIS) {
      failingNanos += Math.min(nowNanos - lastFailureNanos, MAX_ATTEMPT_NANOS);
    }
    lastFailureNanos = nowNanos;
    if (failingNanos > TIMEOUT.toNanos()) {
      throw new RetriableException(
          "no progress for %d s: %s. Check 'flotilla status --problems', and run the command again to continue"
              .formatted(TIMEOUT.toSeconds(), cause));
    }
    Thread.sleep(delayMillis);
    delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
  }

  /** After a retry: returns whether the failures have outlasted an ordinary move or election. */
  boolean isStalled() {
    return failingNanos > STALL_NANOS;
  }
}
