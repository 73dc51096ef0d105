package io.flotilla.raft;

/**
 * Measures a member's lag in time. A round ends when the member has fsynced what the leader's log
 * held at its start, so the measure is independent of the log's size and of the append rate.
 */
final class LagTracker {
  private long roundTargetIndex;
  private long roundStartNanos;
  private long lagNanos;
  private long previousRoundNanos;
  private long keepingUpSinceNanos;
  private boolean measured;

  LagTracker(long lastIndex, long nowNanos) {
    roundTargetIndex = lastIndex;
    roundStartNanos = nowNanos;
    keepingUpSinceNanos = nowNanos;
  }

  void recordProgress(long matchIndex, long lastIndex, long nowNanos) {
    if (matchIndex >= roundTargetIndex) {
      measured = true;
      previousRoundNanos = matchIndex >= lastIndex ? 0 : nowNanos - roundStartNanos;
      roundTargetIndex = lastIndex;
      roundStartNanos = nowNanos;
    }
    lagNanos = Math.max(previousRoundNanos, nowNanos - roundStartNanos);
  }

  long getLagNanos() {
    return lagNanos;
  }

  /** Until the first round ends, the lag is only a lower bound. */
  boolean isMeasured() {
    return measured;
  }

  void restartKeepingUpInterval(long nowNanos) {
    keepingUpSinceNanos = nowNanos;
  }

  long getKeepingUpNanos(long nowNanos) {
    return nowNanos - keepingUpSinceNanos;
  }
}
