package io.flotilla.common.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A change of a group's leader, after which other nodes forward idempotent appends until their
 * producer is due to connect to the successor. The nodes agree on that time without messages,
 * because it follows from the producer ID, and because all leaders have about the same clients.
 *
 * @param timeNanos when the local node learned of the successor
 */
public record Failover(long timeNanos) {
  /** Every producer is due by then. */
  public static final long MAX_PERIOD_NANOS = SECONDS.toNanos(20);

  /** About five times the CPU time of a TLS connection at a cold node. */
  private static final long PERIOD_NANOS_PER_CONNECTION = MILLISECONDS.toNanos(4);

  /**
   * No producer is due in this first part of the period, in which the successor completes the
   * handshakes of all readers, and compiles the code of a leader.
   */
  private static final double INITIAL_FRACTION = 0.25;

  /** Returns a value in [0, 1) that is uniform over consecutive values of {@code seed}. */
  public static double computePhase(long seed) {
    // The hash of 0 is 0, which would redirect the first producer at once.
    return Math.scalb((double) (HashCommon.murmurHash3(~seed) >>> 11), -53);
  }

  /** {@code connectionCount} is the number of the local node's client connections. */
  public boolean isDue(long producerId, int connectionCount, long nowNanos) {
    long periodNanos = Math.min(connectionCount * PERIOD_NANOS_PER_CONNECTION, MAX_PERIOD_NANOS);
    double fraction = INITIAL_FRACTION + (1 - INITIAL_FRACTION) * computePhase(producerId);
    return nowNanos - timeNanos >= (long) (fraction * periodNanos);
  }
}
