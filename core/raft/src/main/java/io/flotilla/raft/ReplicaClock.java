package io.flotilla.raft;

/**
 * The time during which the replica was running. A pause of the process counts as one short step,
 * so that the replica reads its queued messages before it concludes that its peers are silent.
 */
final class ReplicaClock {
  private final long maxStepNanos;
  private long lastHostNanos;
  private long elapsedNanos;

  ReplicaClock(long maxStepNanos, long hostNanos) {
    this.maxStepNanos = maxStepNanos;
    this.lastHostNanos = hostNanos;
  }

  void advanceTo(long hostNanos) {
    long stepNanos = hostNanos - lastHostNanos;
    if (stepNanos > 0) {
      elapsedNanos += Math.min(stepNanos, maxStepNanos);
      lastHostNanos = hostNanos;
    }
  }

  long getElapsedNanos() {
    return elapsedNanos;
  }
}
