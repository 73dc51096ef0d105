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
    private static final byte[] NO_BATCHES = {};

    /**
     * Returns the size that counts toward the limits of a poll. That is 0 for the empty batch of a
     * gap, which some consumers fetch repeatedly: it must neither end a wait nor displace records.
     */
    public int getRecordBytes() {
      return batches.length == RecordBatches.HEADER_BYTES
              && RecordBatches.getRecordCount(batches, 0) == 0
          ? 0
          : batches.length;
    }

    public PartitionData withoutBatches() {
      return new PartitionData(partitionId, error, startOffset, endOffset, NO_BATCHES, route);
    }
  }

  /** Adds a partition or changes its position. A poll does not advance positions. */
  void setPosition(int partitionId, long offset, int maxBytes, int expectedLeaderEpoch);

  /**
   * For a client that copies all of an added partition, and discards its copy at
   * OFFSET_OUT_OF_RANGE. A position in (0, end] of the leading gap of a recreated topic gets that
   * error, and no poll advances the client to such a position. Position 0 stays valid when the
   * start offset passes the gap. The topic must not be a mirror's. A forwarding reader ignores
   * this.
   */
  default void rejectPredecessorPositions(int partitionId) {}

  void removePartition(int partitionId);

  /**
   * Waits until {@code minBytes} are available, a partition has an error or {@code maxWaitNanos}
   * have passed. Reports the partitions with data or an error, and those added since the last poll.
   * The first batch is returned even if it exceeds both byte limits. End offsets include every
   * append acknowledged before this call. A poll without records outlasts {@code maxWaitNanos}
   * while the leader of a partition is in doubt, so that an empty response means that every
   * position is at its end. It also does so while {@code memory} has no room for its first batch.
   * Until the callback, only {@link #close} may be called, which releases {@code memory}. The
   * callback must call {@link PollMemory#takeReservation}.
   */
  void poll(
      int minBytes,
      int maxBytes,
      long maxWaitNanos,
      PollMemory memory,
      Consumer<List<PartitionData>> callback);

  /** Polls with {@link PollMemory#createUnlimited}. */
  default void poll(
      int minBytes, int maxBytes, long maxWaitNanos, Consumer<List<PartitionData>> callback) {
    poll(minBytes, maxBytes, maxWaitNanos, PollMemory.createUnlimited(), callback);
  }

  /** Frees the reader. A pending poll is dropped without a callback. */
  void close();
}
