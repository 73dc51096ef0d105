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

  /** The partition was created, activated, sealed or deleted, or its Prepare was discarded. */
  void handleOwnershipChange(int partitionId);
}
