package io.flotilla.mirror;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The latest time of the source whose state the target is known to have. Thread-safe. */
final class CompletionTime {
  private volatile @Nullable Long timeNanos;

  void setTime(long newTimeNanos) {
    timeNanos = newTimeNanos;
  }

  /** Returns null before the first completion: an earlier run can have ended at any time. */
  @Nullable Long findAgeMillis() {
    Long nanos = timeNanos;
    return nanos == null ? null : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }
}
