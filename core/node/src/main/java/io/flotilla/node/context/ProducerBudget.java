package io.flotilla.node.context;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.ClusterSetting;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Divides a node's memory for producer state among its replicas. The unit is a row: the state of
 * one producer in one partition. Each replica keeps what it has and can take an equal part of the
 * rest, so the sum of the limits never exceeds the budget.
 */
public final class ProducerBudget {
  /**
   * A node's limits on the rows of one group.
   *
   * @param expiryRowCount above this, idle producers expire
   * @param sharedRowCount from this on, only partitions with few producers accept new ones
   * @param maxRowCount from this on, no partition does
   */
  public record Limits(long expiryRowCount, long sharedRowCount, long maxRowCount) {
    /** Returns the lower value of each limit. */
    public Limits intersectLimits(Limits other) {
      return new Limits(
          Math.min(expiryRowCount, other.expiryRowCount),
          Math.min(sharedRowCount, other.sharedRowCount),
          Math.min(maxRowCount, other.maxRowCount));
    }
  }

  /** By then, a replica has applied the move's Prepare, and counts its rows. */
  private static final long MOVE_RESERVATION_NANOS = SECONDS.toNanos(5);

  private record MoveReservation(long rowCount, long startNanos) {}

  private final long maxRowCount;
  private long rowCount;
  private int replicaCount;
  private long minIdleMillis = ClusterSetting.PRODUCER_EXPIRY.getDefaultValue();
  private final Map<Integer, Long> rowCountsByGroup = new HashMap<>();

  /** By group ID, the rows of the snapshot that a catch-up is to install. */
  private final Map<Integer, Long> reservedRowCounts = new HashMap<>();

  /** By group ID. */
  private final Map<Integer, MoveReservation> moveReservations = new HashMap<>();

  /** The groups whose reservation lasts only until their rows are counted again. */
  private final Set<Integer> endedGroupIds = new HashSet<>();

  /** The groups whose catch-up waits for a reservation. */
  private final Set<Integer> waitingGroupIds = new HashSet<>();

  ProducerBudget(long maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  public long getMinIdleMillis() {
    return minIdleMillis;
  }

  /** Takes {@link ClusterSetting#PRODUCER_EXPIRY} from the {@code settings} that are set. */
  public void applySettings(Map<ClusterSetting, Long> settings) {
    long millis =
        settings.getOrDefault(
            ClusterSetting.PRODUCER_EXPIRY, ClusterSetting.PRODUCER_EXPIRY.getDefaultValue());
    minIdleMillis = millis == ClusterSetting.UNLIMITED ? Long.MAX_VALUE : millis;
  }

  /** Returns the number of expired producers that one replica can keep, at 24 bytes each. */
  public long getMaxExpiredCount() {
    return maxRowCount / replicaCount;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getRowCount(int groupId) {
    return rowCountsByGroup.getOrDefault(groupId, 0L);
  }

  /** Returns the node's row count from which a partition with many producers refuses new ones. */
  public long getSharedRowCount() {
    return maxRowCount - maxRowCount / 16;
  }

  /**
   * Returns whether no replica's part of the remaining shared rows amounts to one row, or a
   * catch-up waits for rows.
   */
  public boolean isExhausted() {
    return getSharedRowCount() - rowCount < replicaCount || !waitingGroupIds.isEmpty();
  }

  public void addReplica() {
    replicaCount++;
  }

  public void removeReplica(int groupId, long replicaRowCount) {
    replicaCount--;
    changeRowCount(groupId, -replicaRowCount);
  }

  public void changeRowCount(int groupId, long difference) {
    rowCount += difference;
    if (rowCountsByGroup.merge(groupId, difference, Long::sum) == 0) {
      rowCountsByGroup.remove(groupId);
    }
    if (endedGroupIds.remove(groupId)) {
      reservedRowCounts.remove(groupId);
    }
  }

  /**
   * Snapshots can exceed the budget, so that a full node can still replace a lost one. Those of
   * learners leave room for a voter, which its group's quorum can need.
   */
  public long getMaxSnapshotRowCount(boolean voter) {
    return maxRowCount + (voter ? maxRowCount * 3 / 4 : maxRowCount / 2);
  }

  /** Reserves the rows of a snapshot that replaces the group's local state, or returns false. */
  public boolean tryReserveSnapshot(
      int groupId, long snapshotRowCount, boolean voter, long nowNanos) {
    endedGroupIds.remove(groupId);
    waitingGroupIds.remove(groupId);
    reservedRowCounts.remove(groupId);
    if (snapshotRowCount <= getRowCount(groupId)) {
      return true;
    }
    reservedRowCounts.put(groupId, snapshotRowCount);
    if (countReservedRows(nowNanos) + rowCount <= getMaxSnapshotRowCount(voter)) {
      return true;
    }
    reservedRowCounts.remove(groupId);
    waitingGroupIds.add(groupId);
    return false;
  }

  /** Replaces the group's reservation for a move beyond its limit, or returns false. */
  public boolean tryReserveMove(int groupId, long movedRowCount, long nowNanos) {
    moveReservations.remove(groupId);
    if (countReservedRows(nowNanos) + rowCount + movedRowCount
        > getMaxSnapshotRowCount(/* voter= */ false)) {
      return false;
    }
    moveReservations.put(groupId, new MoveReservation(movedRowCount, nowNanos));
    return true;
  }

  private long countReservedRows(long nowNanos) {
    moveReservations
        .values()
        .removeIf(move -> nowNanos - move.startNanos >= MOVE_RESERVATION_NANOS);
    return moveReservations.values().stream().mapToLong(MoveReservation::rowCount).sum()
        + reservedRowCounts.entrySet().stream()
            .mapToLong(entry -> Math.max(0, entry.getValue() - getRowCount(entry.getKey())))
            .sum();
  }

  /** An installed snapshot stays reserved until the next {@link #changeRowCount} includes it. */
  public void endReservation(int groupId) {
    waitingGroupIds.remove(groupId);
    endedGroupIds.add(groupId);
  }

  /** Returns the limits of a replica whose snapshot, with all its rows, has not arrived yet. */
  public Limits computeInitialLimits() {
    return new Limits(Long.MAX_VALUE, getSharedRowCount() - rowCount, maxRowCount - rowCount);
  }

  public Limits computeLimits(long replicaRowCount) {
    long expiryRowCount = maxRowCount - maxRowCount / 8;
    return new Limits(
        rowCount > expiryRowCount ? replicaRowCount * expiryRowCount / rowCount : Long.MAX_VALUE,
        replicaRowCount + (getSharedRowCount() - rowCount) / replicaCount,
        replicaRowCount + (maxRowCount - rowCount) / replicaCount);
  }
}
