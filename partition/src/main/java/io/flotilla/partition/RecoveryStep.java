package io.flotilla.partition;

import java.util.List;
import java.util.Map;

/** A step of {@link GroupCommand.Reconcile}, in the order in which a recovery takes them. */
public sealed interface RecoveryStep {
  record Fence() implements RecoveryStep {}

  /** No move up to the fence epoch activates afterwards. */
  record CloseMoves() implements RecoveryStep {}

  /**
   * Ends an outdated ownership. Its segments become a held copy, the open one only for {@code
   * continuedIds}.
   */
  record Relinquish(List<Integer> partitionIds, List<Integer> continuedIds)
      implements RecoveryStep {}

  /** Begins read-only ownerships in the fence epoch. */
  record Restore(List<RestoredPartition> partitions) implements RecoveryStep {}

  /** Drops held copies, makes partitions read-only and ends a suspension. */
  record Finish(List<PartitionEpoch> orphans, Map<Integer, Long> lostBelowOffsets)
      implements RecoveryStep {}

  /** {@code leaderEpoch} is the highest that a route of the partition is known to have. */
  record RestoredPartition(int partitionId, int leaderEpoch, List<HistoryRange> history) {}
}
