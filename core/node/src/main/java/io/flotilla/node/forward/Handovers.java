package io.flotilla.node.forward;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.node.data.PartitionRouter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The partitions that this node has recently given up in a leadership transfer or a move. */
final class Handovers {
  /** Every client has been told the new leader by then, if it has sent a request. */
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

  /** The times of the handovers by partition ID, oldest first. */
  private final SequencedMap<Integer, Long> handoverNanos = new LinkedHashMap<>();

  private boolean requestReceived;
  private long idleDeadlineNanos;

  /** A migration consists of the handovers until no client is migrating. */
  private long migrationIndex;

  private long clientCount;

  private Handovers(LongSupplier clock) {
    this.clock = clock;
    idleDeadlineNanos = clock.getAsLong();
  }

  static Handovers create(PartitionRouter router, LongSupplier clock) {
    var handovers = new Handovers(clock);
    router.addHandoverListener(handovers::recordHandover);
    return handovers;
  }

  private void recordHandover(int partitionId) {
    long nowNanos = clock.getAsLong();
    if (!hasMigratingClients()) {
      migrationIndex++;
      clientCount = 0;
    }
    handoverNanos.putLast(partitionId, nowNanos);
    while (nowNanos - handoverNanos.firstEntry().getValue() >= RETENTION_NANOS) {
      handoverNanos.pollFirstEntry();
    }
    if (requestReceived) {
      requestReceived = false;
      idleDeadlineNanos = nowNanos + IDLE_NANOS;
    }
  }

  /** Returns the time of the handover of {@code partitionId}, if that is recent. */
  @Nullable Long findHandoverNanos(int partitionId) {
    Long nanos = handoverNanos.isEmpty() ? null : handoverNanos.get(partitionId);
    return nanos == null || clock.getAsLong() - nanos >= RETENTION_NANOS ? null : nanos;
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
      clientCount++;
    }
    return migrationIndex;
  }

  /** Returns the time after a handover by which each client is due, also without a permit. */
  long getPeriodNanos() {
    return Math.clamp(clientCount * CLIENT_INTERVAL_NANOS, MIN_MIGRATION_NANOS, MIGRATION_NANOS);
  }

  boolean hasMigratingClients() {
    return clock.getAsLong() - idleDeadlineNanos < 0;
  }
}
