package io.flotilla.common.log;

import java.util.function.Consumer;

/** The requests that a partition's leader serves. The rules of {@link LogService} apply. */
public interface PartitionService {
  /**
   * Appends one validated record batch. Appends to a partition take offsets in the order of the
   * calls. The service owns {@code batch} afterwards.
   */
  void append(int partitionId, byte[] batch, LogService.AppendCallback callback);

  /** Returns bounds that include every append acknowledged before this call. */
  void getOffsets(int partitionId, int expectedLeaderEpoch, Consumer<LogService.Offsets> callback);

  /**
   * Finds the first batch with a record whose timestamp is at least {@code timestamp}. The search
   * includes every append acknowledged before this call, and history that another group still
   * holds.
   *
   * @param timestamp at least 0, or {@link LogService#MAX_TIMESTAMP}
   */
  void findBatch(
      int partitionId,
      int expectedLeaderEpoch,
      long timestamp,
      LogService.TimestampParser parser,
      Consumer<LogService.FoundBatch> callback);

  LogReader openReader();
}
