package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Route;
import java.util.List;

/** Observes a run and throws {@link PromiseViolation}. */
public interface Checker {
  default void handleNewBatch(ProducedBatch batch) {}

  /** Called on the node thread before the node gets the append. */
  default void handleAttemptStart(AppendAttempt attempt) {}

  /** Called on the node thread when the node answers, whether or not the client gets the answer. */
  default void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {}

  default void handleRoute(Route route) {}

  default void handleRead(ReadResult read) {}

  default void handleStartOffset(int partitionId, long startOffset) {}

  /** Called for each partition after all appends have ended, with all its retained batches. */
  default void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {}

  /**
   * Returns whether a recovery has ended the promises to this checker's clients of the partition.
   */
  default boolean arePromisesSuspended(int partitionId) {
    return false;
  }
}
