package io.flotilla.cli.admin;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The attempts of one request that can have taken effect. A retry is dated back to the first of
 * them, so that it undoes no change that has followed. Used by one thread at a time.
 */
final class RetryTimer {
  /** A node presumes that every caller waits this long, and ignores the changes of that time. */
  private static final long PRESUMED_WAIT_MILLIS = 1500;

  private final Deque<Long> attemptNanos = new ArrayDeque<>();

  void recordAttempt() {
    attemptNanos.addLast(System.nanoTime());
  }

  void discardLastAttempt() {
    attemptNanos.pollLast();
  }

  OptionalLong findAgeMillis() {
    return attemptNanos.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - attemptNanos.getFirst())
                + PRESUMED_WAIT_MILLIS);
  }
}
