package io.flotilla.backup;

import io.flotilla.backup.store.BackupException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Delays the attempts of one thread, and ends them when none has succeeded for too long. */
final class RetryTimer {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_DELAY_MILLIS = 10;
  private static final long MAX_DELAY_MILLIS = 250;

  private long firstFailureNanos;
  private long delayMillis = MIN_DELAY_MILLIS;

  void recordSuccess() {

    delayMillis = MIN_DELAY_MILLIS;
  }

  void waitForRetry(String cause) throws BackupException, InterruptedException {
    if (delayMillis == MIN_DELAY_MILLIS) {
      firstFailureNanos = System.nanoTime();
    } else if (System.nanoTime() - firstFailureNanos > TIMEOUT.toNanos()) {
      throw new BackupException(
          "no progress for %d s: %s. Check 'flotilla status --problems', and run the command again to continue"
              .formatted(TIMEOUT.toSeconds(), cause));
    }
    Thread.sleep(delayMillis);
    delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
  }

  /** After a retry: returns whether the failures have outlasted an ordinary move or election. */
  boolean isStalled() {
    return System.nanoTime() - firstFailureNanos > STALL_NANOS;
  }
}
