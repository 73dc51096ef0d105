package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Lets other nodes redirect clients to this one ahead of their schedule. The rate counts all
 * sources together, and also the connections that arrive without a permit.
 */
final class RedirectPermits {
  /** A tenth of the TLS handshakes that a cold node with four cores completes. */
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1) / 150;

  private static final long BURST_NANOS = 8 * INTERVAL_NANOS;

  /** Bounds the pause after a burst of connections. */
  private static final long MAX_DEBT_NANOS = SECONDS.toNanos(1);

  /** The times at which the permits, and the connections, so far are paid off. */
  private long permitHorizonNanos;

  private long connectionHorizonNanos;

  RedirectPermits(long nowNanos) {
    permitHorizonNanos = nowNanos;
    connectionHorizonNanos = nowNanos;
  }

  void recordConnection(long nowNanos) {
    connectionHorizonNanos = advanceHorizon(connectionHorizonNanos, nowNanos);
  }

  boolean tryAcquirePermit(long nowNanos) {
    if (permitHorizonNanos - nowNanos >= BURST_NANOS
        || connectionHorizonNanos - nowNanos >= BURST_NANOS) {
      return false;
    }
    permitHorizonNanos = advanceHorizon(permitHorizonNanos, nowNanos);
    return true;
  }

  private static long advanceHorizon(long horizonNanos, long nowNanos) {
    return nowNanos + Math.clamp(horizonNanos - nowNanos, 0, MAX_DEBT_NANOS) + INTERVAL_NANOS;
  }
}
