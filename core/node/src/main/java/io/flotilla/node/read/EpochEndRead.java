package io.flotilla.node.read;

import io.flotilla.common.log.EpochEndSearch;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Route;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.OwnedPartition;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Runs an {@link EpochEndSearch} on the segments of a partition that {@code group} serves. */
record EpochEndRead(SegmentReads segmentReads, ServingGroup group, OwnedPartition partition) {
  /** See {@link LogService#findEpochEnd}. */
  void findEpochEnd(int leaderEpoch, Consumer<LogService.Offsets> callback) {
    Route route = group.getRoute(partition.getPartitionId());
    long startOffset = partition.getStartOffset();
    Consumer<OptionalLong> resultHandler =
        endOffset ->
            callback.accept(
                endOffset.isPresent()
                    ? new LogService.Offsets(
                        LogError.NONE,
                        startOffset,
                        Math.max(startOffset, endOffset.getAsLong()),
                        route)
                    : new LogService.Offsets(LogError.UNAVAILABLE, -1, -1, route));
    if (leaderEpoch >= route.leaderEpoch()) {
      resultHandler.accept(OptionalLong.of(partition.getEndOffset()));
    } else {
      EpochEndSearch.findEndOffset(
          this::readBatch,
          startOffset,
          partition.getEndOffset(),
          leaderEpoch,
          partition.listResumeGapOffsets(),
          resultHandler);
    }
  }

  private void readBatch(long offset, EpochEndSearch.BatchCallback callback) {
    // Retention can advance the start offset between two reads.
    if (offset < partition.getStartOffset()) {
      callback.acceptBatch(new byte[0], -1);
      return;
    }
    segmentReads.readBatches(
        group.getReplica(),
        partition,
        offset,
        /* maxBytes= */ 1,
        result -> callback.acceptBatch(result.batches(), result.nextOffset()));
  }
}
