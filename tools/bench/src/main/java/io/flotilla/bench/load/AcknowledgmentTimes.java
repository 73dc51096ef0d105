package io.flotilla.bench.load;

/**
 * When the latest appends were acknowledged, in a ring that is indexed by sequence. The delay of a
 * reader that is more than {@link #CAPACITY} appends behind is underestimated.
 */
final class AcknowledgmentTimes {
  private static final int CAPACITY = 1 << 21;

  private final long[] timesMicros = new long[CAPACITY];

  void recordTime(long sequence, long nowMicros) {
    timesMicros[Math.floorMod(sequence, CAPACITY)] = nowMicros;
  }

  /** Returns the time since the acknowledgment, or 0 if the producer has not received it yet. */
  long computeDelayMicros(long sequence, long scheduledMicros, long nowMicros) {
    long acknowledgedMicros = timesMicros[Math.floorMod(sequence, CAPACITY)];
    return acknowledgedMicros < scheduledMicros ? 0 : Math.max(0, nowMicros - acknowledgedMicros);
  }
}
