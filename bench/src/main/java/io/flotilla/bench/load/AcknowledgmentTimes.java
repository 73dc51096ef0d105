package io.flotilla.bench.load;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * When the latest appends were acknowledged, in a ring that is indexed by sequence. The delay of a
 * reader that is more than {@link #CAPACITY} appends behind is underestimated. Thread-safe.
 */
final class AcknowledgmentTimes {
  private static final int CAPACITY = 1 << 21;

  private final AtomicLongArray timesMicros = new AtomicLongArray(CAPACITY);

  void recordTime(long sequence, long nowMicros) {
    timesMicros.lazySet(Math.floorMod(sequence, CAPACITY), nowMicros);
  }

  /** Returns the time since the acknowledgment, or 0 if the producer has not received it yet. */
  long computeDelayMicros(long sequence, long scheduledMicros, long nowMicros) {
    long acknowledgedMicros = timesMicros.get(Math.floorMod(sequence, CAPACITY));
    return acknowledgedMicros < scheduledMicros ? 0 : Math.max(0, nowMicros - acknowledgedMicros);
  }
}
