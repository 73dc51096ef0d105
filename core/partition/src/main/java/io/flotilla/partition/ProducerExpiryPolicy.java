package io.flotilla.partition;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Selects the producers that expire early when a node is short of memory: the least recent. */
public final class ProducerExpiryPolicy {
  /** Every replica scans a command's tables on its node thread. */
  private static final int MAX_SCANNED_ROWS = 16_384;

  private ProducerExpiryPolicy() {}

  /** Returns the next step, which has no partitions if all producers are recent. */
  public static GroupCommand.ExpireProducers planExpiry(GroupState state, long wallClockMillis) {
    long clockMillis = state.getClockMillis();
    long maxIdleMillis = 0;
    for (OwnedPartition partition : state.getPartitions()) {
      maxIdleMillis = Math.max(maxIdleMillis, partition.getMaxProducerIdleMillis(clockMillis));
    }
    long idleMillis = Math.max(ProducerTable.EARLY_EXPIRY_MILLIS, maxIdleMillis / 4 * 3);
    IntArrayList partitionIds = new IntArrayList();
    int rowCount = 0;
    for (OwnedPartition partition : state.getPartitions()) {
      if (rowCount < MAX_SCANNED_ROWS
          && partition.getMaxProducerIdleMillis(clockMillis) > idleMillis) {
        partitionIds.add(partition.getPartitionId());
        rowCount += partition.getProducerCount();
      }
    }
    return new GroupCommand.ExpireProducers(wallClockMillis, idleMillis, partitionIds.toIntArray());
  }
}
