package io.flotilla.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the producers whose rows expire: the least recent.
 *
 * @param minIdleMillis no row expires earlier
 * @param memoryLow whether a node of the group is short of memory for rows
 * @param maxExpiredCount see {@link GroupCommand.ExpireProducers}
 */
public record ProducerExpiryPolicy(
    long minIdleMillis, boolean memoryLow, @Nullable Integer maxExpiredCount) {
  /** An idle time that no producer reaches, and that a clock can subtract without overflow. */
  private static final long MAX_IDLE_MILLIS = Long.MAX_VALUE / 2;

  /** Every replica scans a command's tables on its node thread. */
  private static final int MAX_SCANNED_ROWS = 16_384;

  /** Returns the next step, which has no partitions if there is nothing to do. */
  public GroupCommand.ExpireProducers planExpiry(GroupState state, long wallClockMillis) {
    long clockMillis = state.getClockMillis();
    List<OwnedPartition> candidates =
        state.getPartitions().stream()
            .filter(owned -> owned.getMaxProducerIdleMillis(clockMillis) > getIdleLimit(owned))
            .toList();
    if (candidates.isEmpty()) {
      return createCommand(
          wallClockMillis,
          MAX_IDLE_MILLIS,
          state.getPartitions().stream().filter(this::needsEntryLimit).toList());
    }
    long maxIdleMillis = 0;
    for (OwnedPartition partition : candidates) {
      maxIdleMillis = Math.max(maxIdleMillis, partition.getMaxProducerIdleMillis(clockMillis));
    }
    long idleMillis = Math.max(minIdleMillis, maxIdleMillis / 4 * 3);
    return createCommand(
        wallClockMillis,
        idleMillis,
        candidates.stream()
            .filter(owned -> owned.getMaxProducerIdleMillis(clockMillis) > idleMillis)
            .toList());
  }

  private long getIdleLimit(OwnedPartition partition) {
    int rowCount = partition.getProducerCount();
    if (memoryLow || rowCount > ProducerTable.TARGET_ROWS) {
      return minIdleMillis;
    }
    return rowCount < ProducerTable.EXPIRY_STEP_ROWS
        ? MAX_IDLE_MILLIS
        : Math.max(minIdleMillis, ProducerTable.EXPIRY_MILLIS);
  }

  private boolean needsEntryLimit(OwnedPartition partition) {
    return maxExpiredCount != null && partition.getProducers().needsEntryLimit(maxExpiredCount);
  }

  private GroupCommand.ExpireProducers createCommand(
      long wallClockMillis, long idleMillis, List<OwnedPartition> partitions) {
    IntArrayList partitionIds = new IntArrayList();
    int rowCount = 0;
    for (OwnedPartition partition : partitions) {
      if (rowCount < MAX_SCANNED_ROWS) {
        partitionIds.add(partition.getPartitionId());
        rowCount += partition.getProducerCount() + partition.getProducers().getExpiredCount();
      }
    }
    return new GroupCommand.ExpireProducers(
        wallClockMillis, idleMillis, partitionIds.toIntArray(), maxExpiredCount);
  }
}
