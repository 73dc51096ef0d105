package io.flotilla.node.forward;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The time by which clients become due for their redirects. It runs slower while a move has more
 * clients than the destination should accept in {@link Handovers#MIGRATION_NANOS}, and nobody waits
 * for this node. It never jumps, so a change of its rate causes no burst of connections. See
 * journal/decisions/period-of-a-migration.md.
 */
final class MigrationClock {
  static final int MAX_SLOWDOWN = 3;

  private final LongSupplier clock;
  private final BooleanSupplier leaving;

  private long timeNanos;
  private long updateNanos;
  private long transferEndNanos;
  private double slowdown = 1;

  /** {@code leaving} tells whether the node waits for its clients in order to be switched off. */
  MigrationClock(LongSupplier clock, BooleanSupplier leaving) {
    this.clock = clock;
    this.leaving = leaving;
    updateNanos = clock.getAsLong();
    transferEndNanos = updateNanos;
  }

  long getNanoTime() {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = nowNanos - updateNanos;
    boolean urgent = leaving.getAsBoolean() || updateNanos - transferEndNanos < 0;
    timeNanos += urgent ? elapsedNanos : (long) (elapsedNanos / slowdown);
    updateNanos = nowNanos;
    return timeNanos;
  }

  /** A leadership leaves a node that is slow or about to stop, so its clients must not linger. */
  void recordTransfer() {
    var _ = getNanoTime();
    transferEndNanos = updateNanos + Handovers.RETENTION_NANOS;
  }

  /** {@code periodNanos} is the time that the known clients need at the lowest rate. */
  void setRequiredPeriod(long periodNanos) {
    var _ = getNanoTime();
    slowdown = Math.clamp((double) periodNanos / Handovers.MIGRATION_NANOS, 1, MAX_SLOWDOWN);
  }
}
