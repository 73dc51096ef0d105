package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Without faults, every append is acknowledged within two seconds, whatever operations run. */
record PauseIsBounded(LongSupplier clock) implements Checker {
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    long elapsedNanos = clock.getAsLong() - attempt.batch().firstSendNanos();
    if (elapsedNanos > MAX_PAUSE_NANOS) {
      throw new PromiseViolation(
          "Pause is too long",
          "batch=%s elapsedNanos=%d error=%s"
              .formatted(attempt.batch().getId(), elapsedNanos, error));
    }
  }
}
