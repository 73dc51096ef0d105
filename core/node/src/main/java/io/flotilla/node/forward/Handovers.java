package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.PartitionRouter.HandoverCause;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The partitions that this node has recently given up in a leadership transfer or a move. */
final class Handovers {
  /** {@code migrationNanos} is the time of the {@link MigrationClock}. */
  record Handover(long timeNanos, long migrationNanos) {}

  /** Every client has been told the new leader at this age, if it has sent a request. */
  static final long MIGRATION_NANOS = SECONDS.toNanos(20);

  private static final long MIN_MIGRATION_NANOS = SECONDS.toNanos(1);

  /**
   * Without permits, a source redirects ten clients per second, or all within the longest period.
   */
  private static final long CLIENT_INTERVAL_NANOS = SECONDS.toNanos(1) / 10;

  /** From this age on, no request is forwarded. */
  static final long RETENTION_NANOS = SECONDS.toNanos(24);

  /** Without a request for this long, the clients count as migrated. */
  static final long IDLE_NANOS = SECONDS.toNanos(1);

  private final LongSupplier clock;
  private final MigrationClock migrationClock;

  /** By partition ID, oldest first. */
  private final SequencedMap<Integer, Handover> handovers = new LinkedHashMap<>();

  private boolean requestReceived;
  private long idleDeadlineNanos;

  /** A migration consists of the handovers until no client is migrating. */
  private long migrationIndex;

  private long clientCount;

  private Handovers(LongSupplier clock, BooleanSupplier leaving) {
    this.clock = clock;
    migrationClock = new MigrationClock(clock, leaving);
    idleDeadlineNanos = clock.getAsLong();
  }

  static Handovers create(PartitionRouter router, LongSupplier clock, BooleanSupplier leaving) {
    var handovers = new Handovers(clock, leaving);
    router.addHandoverListener(handovers::recordHandover);
    return handovers;
  }

  private void recordHandover(HandoverCause cause, int partitionId) {
    long nowNanos = clock.getAsLong();
    if (!hasMigratingClients()) {
      migrationIndex++;
      setClientCount(0);
    }
    if (cause == HandoverCause.LEADERSHIP_TRANSFER) {
      migrationClock.recordTransfer();
    }
    handovers.putLast(partitionId, new Handover(nowNanos, migrationClock.getNanoTime()));
    while (getAgeNanos(handovers.firstEntry().getValue()) >= RETENTION_NANOS) {
      handovers.pollFirstEntry();
    }
    if (requestReceived) {
      requestReceived = false;
      idleDeadlineNanos = nowNanos + IDLE_NANOS;
    }
  }

  /** Returns the handover of {@code partitionId}, if that is recent. */
  @Nullable Handover findHandover(int partitionId) {
    Handover handover = handovers.isEmpty() ? null : handovers.get(partitionId);
    return handover == null || getAgeNanos(handover) >= RETENTION_NANOS ? null : handover;
  }

  /** Returns the age on the {@link MigrationClock}. */
  long getAgeNanos(Handover handover) {
    return migrationClock.getNanoTime() - handover.migrationNanos();
  }

  /** A node that has had no client request since its previous handover waits for none. */
  void recordRequest() {
    requestReceived = true;
  }

  /**
   * Records a request of a client that does not know of a handover yet. Returns the {@code
   * previousIndex} for its next call, which is -1 for the first one.
   */
  long recordMigratingClient(long previousIndex) {
    idleDeadlineNanos = clock.getAsLong() + IDLE_NANOS;
    if (previousIndex != migrationIndex) {
      setClientCount(clientCount + 1);
    }
    return migrationIndex;
  }

  private void setClientCount(long count) {
    clientCount = count;
    migrationClock.setRequiredPeriod(count * CLIENT_INTERVAL_NANOS);
  }

  /** Returns the age of a handover by which each client is due, also without a permit. */
  long getPeriodNanos() {
    return Math.clamp(clientCount * CLIENT_INTERVAL_NANOS, MIN_MIGRATION_NANOS, MIGRATION_NANOS);
  }

  boolean hasMigratingClients() {
    return clock.getAsLong() - idleDeadlineNanos < 0;
  }
}
