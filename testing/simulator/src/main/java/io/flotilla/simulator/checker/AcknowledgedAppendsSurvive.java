package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Every acknowledged append that has not expired is in the final log, at its offset and with its
 * bytes.
 */
final class AcknowledgedAppendsSurvive implements Checker {
  private record Acknowledgment(ProducedBatch batch, long baseOffset) {}

  private final List<Acknowledgment> acknowledgments = new ArrayList<>();

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (error == LogError.NONE) {
      acknowledgments.add(new Acknowledgment(attempt.batch(), baseOffset));
    }
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    Map<Long, StoredBatch> batchesByOffset = new HashMap<>();
    batches.forEach(batch -> batchesByOffset.put(batch.getBaseOffset(), batch));
    for (Acknowledgment expected : acknowledgments) {
      StoredBatch stored = batchesByOffset.get(expected.baseOffset);
      if (expected.batch.partitionId() == partitionId
          && expected.baseOffset >= startOffset
          && (stored == null || !expected.batch.hasContentOf(stored))) {
        throw new PromiseViolation(
            "Acknowledged append is lost",
            "batch=%s baseOffset=%d".formatted(expected.batch.getId(), expected.baseOffset));
      }
    }
  }
}
