package io.flotilla.simulated;

import java.util.random.RandomGenerator;

/** A uniform distribution of delays. Both bounds are inclusive. */
public record Latency(long minNanos, long maxNanos) {
  public Latency {
    if (minNanos < 0 || maxNanos < minNanos) {
      throw new IllegalArgumentException(
          "Invalid latency: minNanos=%d maxNanos=%d".formatted(minNanos, maxNanos));
    }
  }

  long drawNanos(RandomGenerator random) {
    return random.nextLong(minNanos, maxNanos + 1);
  }
}
