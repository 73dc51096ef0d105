package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.Retention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The start offset passes only batches that the topic's limit, of age or of size, has expired. An
 * age is the simulated time since the first attempt, so the check reads no clock of a node and no
 * record timestamp.
 */
final class ExpiryKeepsLimits implements Checker {
  /** The size limit counts index footers too. This is the most that one batch adds to them. */
  private static final int MAX_FOOTER_BYTES_PER_BATCH = 40;

  private final Retention retention;
  private final LongSupplier simulatedNanoTime;

  /**
   * By partition ID: the first send times of the acknowledged batches that have not expired, by
   * offset.
   */
  private final Map<Integer, NavigableMap<Long, Long>> sendTimesNanos = new HashMap<>();

  ExpiryKeepsLimits(Retention retention, LongSupplier simulatedNanoTime) {
    this.retention = retention;
    this.simulatedNanoTime = simulatedNanoTime;
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (error == LogError.NONE) {
      getSendTimesNanos(attempt.batch().partitionId())
          .put(baseOffset, attempt.batch().firstSendNanos());
    }
  }

  @Override
  public void handleStartOffset(int partitionId, long startOffset) {
    Map<Long, Long> deleted = getSendTimesNanos(partitionId).headMap(startOffset);
    deleted.forEach(
        (offset, firstSendNanos) -> {
          long ageMillis =
              TimeUnit.NANOSECONDS.toMillis(simulatedNanoTime.getAsLong() - firstSendNanos);
          if (retention.maxBytes() == Retention.UNLIMITED
              && (retention.maxAgeMillis() == Retention.UNLIMITED
                  || ageMillis <= retention.maxAgeMillis())) {
            throw new PromiseViolation(
                "Batch is deleted early",
                "partitionId=%d offset=%d ageMillis=%d retention=%s"
                    .formatted(partitionId, offset, ageMillis, retention));
          }
        });
    deleted.clear();
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    long retainedBytes =
        batches.stream()
            .mapToLong(batch -> batch.bytes().length + (long) MAX_FOOTER_BYTES_PER_BATCH)
            .sum();
    if (startOffset > 0 && retainedBytes < retention.maxBytes()) {
      throw new PromiseViolation(
          "Batch is deleted early",
          "partitionId=%d retainedBytes=%d retention=%s"
              .formatted(partitionId, retainedBytes, retention));
    }
  }

  private NavigableMap<Long, Long> getSendTimesNanos(int partitionId) {
    return sendTimesNanos.computeIfAbsent(partitionId, _ -> new TreeMap<>());
  }
}
