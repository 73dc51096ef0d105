package io.flotilla.common.log;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of read positions, polled together. The cost of a poll depends on the number of partitions
 * with new data, not on the size of the set. Confined to the node thread.
 */
public interface LogReader {
  /**
   * The state of one partition.
   *
   * @param batches whole consecutive batches; the first contains the position. Not to be modified.
   */
  record PartitionData(
      int partitionId,
      LogError error,
      long startOffset,
      long endOffset,
      byte[] batches,
      @Nullable Route route) {
    /**
     * Returns 0 for the empty batch of a final gap. Some consumers fetch that repeatedly, so it
     * must neither end a wait nor displace an oversized batch.
     */
    public int getRecordBytes() {
      return batches.length > 0 && RecordBatches.getRecordCount(batches, 0) == 0
          ? 0
          : batches.length;
    }
  }

  /** Adds a partition or changes its position. A poll does not advance positions. */
  void setPosition(int partitionId, long offset, int maxBytes, int expectedLeaderEpoch);

  void removePartition(int partitionId);

  /**
   * Waits until {@code minBytes} are available, a partition has an error or {@code maxWaitNanos}
   * have passed. Reports the partitions with data or an error, and those added since the last poll.
   * The first batch is returned even if it exceeds both byte limits. End offsets include every
   * append acknowledged before this call. A poll without records outlasts {@code maxWaitNanos}
   * while the leader of a partition is in doubt, so that an empty response means that every
   * position is at its end. Until the callback, only {@link #close} may be called.
   */
  void poll(int minBytes, int maxBytes, long maxWaitNanos, Consumer<List<PartitionData>> callback);

  /** Frees the reader. A pending poll is dropped without a callback. */
  void close();
}
