package io.flotilla.partition;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;

/** A step of {@link GroupCommand.Reconcile}, in the order in which a recovery takes them. */
public sealed interface RecoveryStep {
  @Tag(0x040a0011)
  record Fence() implements RecoveryStep {}

  /** No move up to the fence epoch activates afterwards. */
  @Tag(0xfaf147ca)
  record CloseMoves() implements RecoveryStep {}

  /** Raises the leader epochs of owned partitions to {@code minLeaderEpochs}, by partition ID. */
  @Tag(2)
  @Since(3)
  record RaiseLeaderEpochs(Map<Integer, Integer> minLeaderEpochs) implements RecoveryStep {}

  /**
   * Ends an outdated ownership. Its segments become a held copy, the open one only for {@code
   * continuedIds}.
   *
   * @param unmatchedIds the partitions that can have records which their later owner lacks
   */
  @Tag(0x06177f3c)
  record Relinquish(
      List<Integer> partitionIds, List<Integer> continuedIds, @Since(5) List<Integer> unmatchedIds)
      implements RecoveryStep {}

  /**
   * Begins read-only ownerships in the fence epoch.
   *
   * @param skipsOffsets whether they continue at their resume offsets; false before version 4
   */
  @Tag(0xa4a36a6e)
  record Restore(List<RestoredPartition> partitions, @Since(4) boolean skipsOffsets)
      implements RecoveryStep {}

  /**
   * Replaces remote histories by what has survived of them, and makes the partitions whose segments
   * change read-only. The group comes to hold the ranges that name it as their holder.
   */
  @Tag(1)
  @Since(2)
  record ReplaceHistories(Map<PartitionEpoch, List<HistoryRange>> histories)
      implements RecoveryStep {}

  /**
   * Drops held copies, makes partitions read-only and ends a suspension.
   *
   * @param lostBelowOffsets empty after version 1
   * @param skipsOffsets as in {@link Restore}, for the partitions of a suspended group
   */
  @Tag(0x7d6e78b3)
  record Finish(
      List<PartitionEpoch> orphans,
      Map<Integer, Long> lostBelowOffsets,
      @Since(4) boolean skipsOffsets)
      implements RecoveryStep {}

  /**
   * {@code leaderEpoch} is the highest that the partition is known to have had. It continues at
   * {@code minEndOffset} if its history ends below that. {@code maxStartOffset} is its last known
   * start offset, so that a consumer in lost history is not out of range.
   */
  record RestoredPartition(
      int partitionId,
      int leaderEpoch,
      List<HistoryRange> history,
      @Since(2) long minEndOffset,
      @Since(4) long maxStartOffset) {}
}
