package io.flotilla.node.append;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ProducerBudget;
import io.flotilla.node.context.ProducerBudget.Limits;
import io.flotilla.node.context.SteadyClock;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.MoveTable;
import io.flotilla.partition.OwnedPartition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a group's producer state within the {@link ProducerBudget} of each of its nodes. Every
 * replica sends its limits to the others, and the leader enforces the lowest before it proposes, so
 * applying an entry does not depend on them.
 */
public final class ProducerLimiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerLimiter.class);
  private static final Endpoint<GroupLimits, ?> LIMITS =
      Endpoint.createOneWay("producer-limits", Lane.REPLICATION, GroupLimits.class);

  private static final Endpoint<MovedRows, Reservation> RESERVE_MOVE =
      Endpoint.create("reserve-moved-producers", Lane.CONTROL, MovedRows.class, Reservation.class);

  private static final long RESERVATION_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  /** A partition with fewer producers can use the rows above {@link Limits#sharedRowCount}. */
  private static final int RESERVED_PRODUCER_COUNT = 16;

  private static final long RESEND_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long WARNING_INTERVAL_NANOS = MINUTES.toNanos(1);

  /** A new producer of a full table can make every replica scan it for expired rows. */
  private static final long FULL_TABLE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A larger group counts its rows at every second call, and so on. */
  private static final int PARTITIONS_PER_CALL = 10_000;

  private static final int MAX_SKIPPED_CALL_COUNT = 9;

  private record GroupLimits(int groupId, Limits limits) {}

  private record MovedRows(int groupId, long rowCount) {}

  private record Reservation(boolean granted) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final ProducerBudget producerBudget;
  private final Replica replica;
  private final Supplier<GroupState> state;
  private final ProducerExpiryDriver expiry;

  /** By node ID. The limits of an unreachable member stay, because it catches up later. */
  private final Map<Integer, Limits> peerLimits = new TreeMap<>();

  private Limits localLimits;
  private Limits limits;
  private long rowCount;

  /** The rows that were admitted and that {@link #rowCount} does not include yet. */
  private long admittedRowCount;

  private long unappliedMovedRowCount;
  private long nextSendNanos;
  private long nextWarningNanos;
  private long nextFullTableNanos;
  private int skippedCallCount;
  private boolean closed;

  ProducerLimiter(
      Scheduler scheduler,
      SteadyClock steadyClock,
      Messenger messenger,
      ProducerBudget producerBudget,
      Replica replica,
      Supplier<GroupState> state) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.producerBudget = producerBudget;
    this.replica = replica;
    this.state = state;
    expiry = new ProducerExpiryDriver(scheduler, steadyClock, messenger, producerBudget, replica);
    producerBudget.addReplica();
    localLimits = producerBudget.computeInitialLimits();
    limits = localLimits;
    nextSendNanos = scheduler.getNanoTime();
    nextWarningNanos = nextSendNanos;
    nextFullTableNanos = nextSendNanos;
  }

  public static void serveEndpoint(
      Scheduler scheduler,
      Messenger messenger,
      ProducerBudget producerBudget,
      IntFunction<@Nullable ProducerLimiter> limitersByGroupId) {
    messenger.serve(
        RESERVE_MOVE,
        (_, request, responder) ->
            responder.accept(
                new Reservation(
                    producerBudget.tryReserveMove(
                        request.groupId, request.rowCount, scheduler.getNanoTime()))));
    messenger.serve(
        LIMITS,
        (senderNodeId, message, _) -> {
          ProducerLimiter limiter = limitersByGroupId.apply(message.groupId);
          if (limiter != null) {
            limiter.peerLimits.put(senderNodeId, message.limits);
          }
        });
  }

  /** Returns whether storing {@code batch} would add a row. */
  boolean isNewProducer(int partitionId, byte[] batch) {
    long producerId = RecordBatches.getProducerId(batch, 0);
    if (producerId == RecordBatches.NO_PRODUCER_ID) {
      return false;
    }
    OwnedPartition partition = state.get().findPartition(partitionId);
    return partition != null
        && (RecordBatches.getBaseSequence(batch, 0) == 0
            ? !partition.hasProducer(producerId)
            : partition.isProducerExpired(producerId));
  }

  /** Reserves a row in an owned partition, or returns false. */
  boolean admitProducer(int partitionId) {
    OwnedPartition partition = requireNonNull(state.get().findPartition(partitionId));
    long maxRowCount =
        partition.getProducerCount() < RESERVED_PRODUCER_COUNT
            ? limits.maxRowCount()
            : limits.sharedRowCount();
    if (rowCount + admittedRowCount >= maxRowCount
        || (partition.isProducerTableFull() && !admitToFullTable())) {
      logRefusal(partition, maxRowCount);
      return false;
    }
    admittedRowCount++;
    return true;
  }

  /** A repeated Prepare adds no rows, so that its own ones cannot block it. */
  public long countAddedRows(GroupCommand.Prepare prepare) {
    MoveTable moveTable = state.get().getMoveTable();
    return prepare.bases().stream()
        .filter(base -> moveTable.findBase(base.move().partitionId()) == null)
        .mapToLong(base -> base.producers().rowCount())
        .sum();
  }

  /**
   * Reserves the rows of partitions that move here, until {@link #releaseMovedRows}. They can
   * exceed the limit, because nothing would make room for them while the group is below it. Other
   * groups can do so at the same time, so each node that answers must then reserve them too.
   */
  public void admitMovedRows(long movedRowCount, Runnable onAdmitted, Runnable onRefused) {
    if (movedRowCount > 0 && rowCount + admittedRowCount >= limits.sharedRowCount()) {
      onRefused.run();
      return;
    }
    admittedRowCount += movedRowCount;
    unappliedMovedRowCount += movedRowCount;
    if (movedRowCount == 0 || rowCount + admittedRowCount <= limits.maxRowCount()) {
      onAdmitted.run();
      return;
    }
    List<Integer> nodeIds =
        Stream.concat(Stream.of(messenger.getLocalNodeId()), replica.listPeerNodes().stream())
            .distinct()
            .toList();
    messenger.callAll(
        nodeIds,
        RESERVE_MOVE,
        new MovedRows(replica.getGroupId(), movedRowCount),
        RESERVATION_TIMEOUT_NANOS,
        responses -> {
          if (responses.values().stream().allMatch(Reservation::granted)) {
            onAdmitted.run();
            return;
          }
          var cancellation = new MovedRows(replica.getGroupId(), 0);
          nodeIds.forEach(nodeId -> messenger.send(nodeId, RESERVE_MOVE, cancellation));
          releaseMovedRows(movedRowCount);
          onRefused.run();
        });
  }

  public void releaseMovedRows(long movedRowCount) {
    unappliedMovedRowCount -= movedRowCount;
  }

  /** {@code pendingRowCount} admitted producers are in appends that have not been applied. */
  public void runMaintenance(int pendingRowCount) {
    if (closed) {
      return;
    }
    // Meanwhile, admittedRowCount keeps each admitted row.
    if (skippedCallCount++
        < Math.min(
            state.get().getPartitions().size() / PARTITIONS_PER_CALL, MAX_SKIPPED_CALL_COUNT)) {
      return;
    }
    skippedCallCount = 0;
    long currentRowCount = state.get().getMoveTable().countPreparedRows();
    for (OwnedPartition partition : state.get().getPartitions()) {
      currentRowCount += partition.getProducerCount();
    }
    producerBudget.changeRowCount(replica.getGroupId(), currentRowCount - rowCount);
    rowCount = currentRowCount;
    admittedRowCount = pendingRowCount + unappliedMovedRowCount;
    publishLimits(
        replica.getAppliedIndex() == 0
            ? producerBudget.computeInitialLimits()
            : producerBudget.computeLimits(rowCount));
    limits = peerLimits.values().stream().reduce(localLimits, Limits::intersectLimits);
    expiry.expireProducers(
        state.get(),
        rowCount > 0
            && (rowCount > limits.expiryRowCount() || rowCount >= limits.sharedRowCount()));
  }

  void close() {
    if (!closed) {
      closed = true;
      producerBudget.removeReplica(replica.getGroupId(), rowCount);
    }
  }

  private void publishLimits(Limits current) {
    if (current.equals(localLimits) && scheduler.getNanoTime() - nextSendNanos < 0) {
      return;
    }
    localLimits = current;
    nextSendNanos = scheduler.getNanoTime() + RESEND_INTERVAL_NANOS;
    var message = new GroupLimits(replica.getGroupId(), current);
    List<Integer> peerNodeIds = replica.listPeerNodes();
    peerLimits.keySet().retainAll(peerNodeIds);
    peerNodeIds.forEach(nodeId -> messenger.send(nodeId, LIMITS, message));
  }

  private boolean admitToFullTable() {
    if (scheduler.getNanoTime() - nextFullTableNanos < 0) {
      return false;
    }
    nextFullTableNanos = scheduler.getNanoTime() + FULL_TABLE_INTERVAL_NANOS;
    return true;
  }

  private void logRefusal(OwnedPartition partition, long maxRowCount) {
    if (scheduler.getNanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = scheduler.getNanoTime() + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "Refusing new producers until others expire: groupId={} rowCount={} maxRowCount={} partitionId={} producerCount={}",
          replica.getGroupId(),
          rowCount + admittedRowCount,
          maxRowCount,
          partition.getPartitionId(),
          partition.getProducerCount());
    }
  }
}
