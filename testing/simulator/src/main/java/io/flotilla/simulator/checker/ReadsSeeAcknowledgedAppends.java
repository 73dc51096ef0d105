package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Each partition is linearizable: a read or an append that starts after an acknowledgment, or after
 * another read has ended, comes after it in the log.
 */
final class ReadsSeeAcknowledgedAppends implements Checker {
  private final LongSupplier clock;

  /** By partition ID: the highest end offset that had been reported at each time. */
  private final Map<Integer, NavigableMap<Long, Long>> endOffsetHistories = new HashMap<>();

  ReadsSeeAcknowledgedAppends(LongSupplier clock) {
    this.clock = clock;
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (error == LogError.NONE) {
      ProducedBatch batch = attempt.batch();
      checkOffset(
          "Append precedes an earlier one",
          batch.partitionId(),
          batch.firstSendNanos(),
          baseOffset);
      recordEndOffset(batch.partitionId(), baseOffset + batch.recordCount());
    }
  }

  @Override
  public void handleRead(ReadResult read) {
    checkOffset("Read is stale", read.partitionId(), read.startNanos(), read.endOffset());
    recordEndOffset(read.partitionId(), read.endOffset());
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    checkOffset(
        "Final log is short",
        partitionId,
        Long.MAX_VALUE,
        batches.isEmpty() ? startOffset : batches.getLast().getEndOffset());
  }

  private void checkOffset(String kind, int partitionId, long startNanos, long offset) {
    long minOffset = findEndOffsetBefore(partitionId, startNanos);
    if (offset < minOffset) {
      throw new PromiseViolation(
          kind,
          "partitionId=%d startNanos=%d offset=%d minOffset=%d"
              .formatted(partitionId, startNanos, offset, minOffset));
    }
  }

  private void recordEndOffset(int partitionId, long endOffset) {
    if (endOffset > findEndOffsetBefore(partitionId, Long.MAX_VALUE)) {
      getHistory(partitionId).put(clock.getAsLong(), endOffset);
    }
  }

  private long findEndOffsetBefore(int partitionId, long timeNanos) {
    Map.Entry<Long, Long> entry = getHistory(partitionId).lowerEntry(timeNanos);
    return entry == null ? 0 : entry.getValue();
  }

  private NavigableMap<Long, Long> getHistory(int partitionId) {
    return endOffsetHistories.computeIfAbsent(partitionId, _ -> new TreeMap<>());
  }
}
