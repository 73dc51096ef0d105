package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.Failover;
import io.flotilla.node.forward.Handovers.Handover;

/**
 * Decides when one connection learns the new leaders: at its own point of the migration period, or
 * earlier with a permit of the destination. A decision about a handover is never reversed, so the
 * appends behind a redirected one are redirected too.
 */
final class RedirectSchedule {
  /** A client that follows hints gets an error only for a partition that it has not used since. */
  private static final long MIN_HINT_PERIOD_NANOS = Handovers.RETENTION_NANOS / 2;

  /** Replaces that on a node that is about to be switched off, and counts from the first hint. */
  private static final long LEAVING_HINT_PERIOD_NANOS = SECONDS.toNanos(1);

  private final MigrationContext migration;
  private final boolean followsHints;
  private final long minForwardingNanos;

  /** Uniform in [0, 1). */
  private final double phase;

  /** These cover all earlier handovers, since a redirected client refreshes all its routes. */
  private long dueNanos;

  private long forwardingEndNanos;
  private long redirectNanos;

  /**
   * Nodes that use the same {@code seed} and period for a client redirect it at the same time, so
   * the rate at a destination does not grow with the number of sources.
   */
  RedirectSchedule(
      MigrationContext migration, long seed, boolean followsHints, long minForwardingNanos) {
    this.migration = migration;
    this.minForwardingNanos = minForwardingNanos;
    this.followsHints = followsHints;
    phase = Failover.computePhase(seed);
    dueNanos = getNanoTime() - 2 * MigrationClock.MAX_SLOWDOWN * Handovers.RETENTION_NANOS;
    forwardingEndNanos = dueNanos;
    redirectNanos = dueNanos;
  }

  void recordPermit() {
    dueNanos = getNanoTime();
  }

  /** After a failed forwarding, the client may reach the leader better by itself. */
  void endForwarding() {
    forwardingEndNanos = getNanoTime();
  }

  boolean hasEndedForwarding(long changeNanos) {
    return forwardingEndNanos - changeNanos >= 0;
  }

  void recordRedirect() {
    redirectNanos = getNanoTime();
  }

  boolean hasRedirected(long handoverNanos) {
    return redirectNanos - handoverNanos >= 0;
  }

  /** Returns whether the client may connect to the new leader now. */
  boolean isDue(Handover handover) {
    Handovers handovers = migration.handovers();
    // The period grows with the number of clients, so the decision is stored.
    if (dueNanos - handover.timeNanos() < 0
        && handovers.getAgeNanos(handover) >= (long) (phase * handovers.getPeriodNanos())) {
      dueNanos = getNanoTime();
    }
    return dueNanos - handover.timeNanos() >= 0;
  }

  /** Permits that are not used at once would make their clients connect together. */
  boolean needsPermit(Handover handover) {
    return getNanoTime() - handover.timeNanos() >= minForwardingNanos && !isDue(handover);
  }

  /** Returns whether a request gets an error instead of being forwarded. */
  boolean shouldRedirect(Handover handover) {
    long nowNanos = getNanoTime();
    if (followsHints
        && migration.drain().isLeaving()
        && isDue(handover)
        && nowNanos - dueNanos >= LEAVING_HINT_PERIOD_NANOS) {
      endForwarding();
    }
    if (hasEndedForwarding(handover.timeNanos())) {
      return true;
    }
    if (nowNanos - handover.timeNanos() < minForwardingNanos) {
      return false;
    }
    return followsHints
        ? migration.handovers().getAgeNanos(handover) - MIN_HINT_PERIOD_NANOS
            >= (long) (phase * (Handovers.RETENTION_NANOS - MIN_HINT_PERIOD_NANOS))
        : isDue(handover);
  }

  private long getNanoTime() {
    return migration.forwarding().getNanoTime();
  }
}
