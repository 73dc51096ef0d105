package io.flotilla.node.forward;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Decides when one connection learns the new leaders: at its own point of the migration period, or
 * earlier with a permit of the destination. A decision about a handover is never reversed, so the
 * appends behind a redirected one are redirected too.
 */
final class RedirectSchedule {
  /** A client that follows hints gets an error only for a partition that it has not used since. */
  private static final long MIN_HINT_PERIOD_NANOS = Handovers.RETENTION_NANOS / 2;

  private final boolean followsHints;
  private final long minForwardingNanos;

  /** Uniform in [0, 1). */
  private final double phase;

  /** These cover all earlier handovers, since a redirected client refreshes all its routes. */
  private long permitNanos;

  private long failureNanos;

  /**
   * Nodes that use the same {@code seed} for a client redirect it at the same time, so the rate at
   * a destination does not grow with the number of sources.
   */
  RedirectSchedule(long seed, boolean followsHints, long minForwardingNanos, long nowNanos) {
    this.minForwardingNanos = minForwardingNanos;
    this.followsHints = followsHints;
    // The hash of 0 is 0, which would redirect the first producer at once.
    phase = Math.scalb((double) (HashCommon.murmurHash3(~seed) >>> 11), -53);
    permitNanos = nowNanos - 2 * Handovers.RETENTION_NANOS;
    failureNanos = permitNanos;
  }

  void recordPermit(long nowNanos) {
    permitNanos = nowNanos;
  }

  /** After a failed forwarding, the client may reach the leader better by itself. */
  void recordFailure(long nowNanos) {
    failureNanos = nowNanos;
  }

  /** Returns whether the client may connect to the new leader now. */
  boolean isDue(long handoverNanos, long nowNanos) {
    return permitNanos - handoverNanos >= 0
        || nowNanos - handoverNanos >= (long) (phase * Handovers.MIGRATION_NANOS);
  }

  /** Permits that are not used at once would make their clients connect together. */
  boolean needsPermit(long handoverNanos, long nowNanos) {
    return nowNanos - handoverNanos >= minForwardingNanos && !isDue(handoverNanos, nowNanos);
  }

  /** Returns whether a request gets an error instead of being forwarded. */
  boolean shouldRedirect(long handoverNanos, long nowNanos) {
    if (failureNanos - handoverNanos >= 0) {
      return true;
    }
    if (nowNanos - handoverNanos < minForwardingNanos) {
      return false;
    }
    return followsHints
        ? nowNanos - handoverNanos - MIN_HINT_PERIOD_NANOS
            >= (long) (phase * (Handovers.RETENTION_NANOS - MIN_HINT_PERIOD_NANOS))
        : isDue(handoverNanos, nowNanos);
  }
}
