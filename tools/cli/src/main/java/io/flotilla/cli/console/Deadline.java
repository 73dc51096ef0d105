package io.flotilla.cli.console;

import java.time.Duration;

/** A point in monotonic time. */
public record Deadline(long nanoTime) {
  public static Deadline createAfter(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  public boolean isExpired() {
    return System.nanoTime() - nanoTime >= 0;
  }
}
