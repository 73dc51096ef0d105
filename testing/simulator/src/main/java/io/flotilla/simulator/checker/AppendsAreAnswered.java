package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** No append is dropped silently: a process that stays alive answers each one exactly once. */
final class AppendsAreAnswered implements Checker {
  private final Map<Long, AppendAttempt> openAttempts = new LinkedHashMap<>();

  @Override
  public void handleAttemptStart(AppendAttempt attempt) {
    openAttempts.put(attempt.attemptId(), attempt);
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (openAttempts.remove(attempt.attemptId()) == null) {
      throw new PromiseViolation("Append is answered twice", "batch=" + attempt.batch().getId());
    }
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    for (AppendAttempt attempt : openAttempts.values()) {
      SimulatedNode node = attempt.node();
      if (node.findNode() != null && node.getStartNanos() < attempt.arrivalNanos()) {
        throw new PromiseViolation(
            "Append is never answered",
            "batch=%s nodeId=%d arrivalNanos=%d"
                .formatted(attempt.batch().getId(), node.getNodeId(), attempt.arrivalNanos()));
      }
    }
  }
}
