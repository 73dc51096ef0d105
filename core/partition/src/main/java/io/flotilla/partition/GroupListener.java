package io.flotilla.partition;

import io.flotilla.common.log.LogError;
import org.jspecify.annotations.Nullable;

/** Observes a {@link GroupState} while it applies a command. */
public interface GroupListener {
  /**
   * Reports each batch of an {@link AppendCommand}, in order.
   *
   * @param partition null, with the error NOT_LEADER, if the group does not own it
   */
  void handleAppend(
      int batchIndex, LogError error, long baseOffset, @Nullable OwnedPartition partition);

  /**
   * Replaces {@link #handleAppend} for a batch that is not stored because it has the sequences of
   * the one at {@code baseOffset}. The state has no records, so they have not been compared.
   */
  default void handleRetry(int batchIndex, long baseOffset, OwnedPartition partition) {
    handleAppend(batchIndex, LogError.NONE, baseOffset, partition);
  }

  /**
   * Replaces {@link #handleAppend} for a batch that is not stored because its first sequence was
   * used below {@code limitOffset}, by a batch with other sequences or one that the producer state
   * no longer has.
   */
  default void handleLateRetry(int batchIndex, long limitOffset, OwnedPartition partition) {
    handleAppend(batchIndex, LogError.OUTCOME_UNKNOWN, -1, partition);
  }

  /** The partition was created, activated, sealed or deleted, or its Prepare was discarded. */
  void handleOwnershipChange(int partitionId);

  /** Reports a {@link GroupCommand.AdvanceAges}. */
  default void handleAgeStep() {}
}
