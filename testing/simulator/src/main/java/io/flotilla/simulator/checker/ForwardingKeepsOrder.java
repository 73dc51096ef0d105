package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A forwarded batch without a producer ID is stored at most once, and not at all after a refusal.
 * The acknowledged batches of one client have the order in which they were sent.
 */
public final class ForwardingKeepsOrder implements Checker {
  /** {@code offsetsByIndex} has the acknowledged batches of the client. */
  private record Origin(TreeMap<Integer, Long> offsetsByIndex, int index) {}

  private final Map<Object, TreeMap<Integer, Long>> offsetsByClient = new HashMap<>();
  private final Map<BatchId, Origin> origins = new HashMap<>();
  private final Set<BatchId> refusedBatches = new HashSet<>();
  private final Map<BatchId, Long> storedOffsets = new HashMap<>();

  /** Called before the only attempt of {@code batch}. {@code client} has one partition. */
  public void recordBatch(Object client, ProducedBatch batch) {
    origins.put(
        batch.getId(),
        new Origin(offsetsByClient.computeIfAbsent(client, _ -> new TreeMap<>()), origins.size()));
  }

  /** Called before the end of the attempt. The other rules still apply to {@code batch}. */
  public void excludeFromOrder(ProducedBatch batch) {
    origins.put(batch.getId(), new Origin(new TreeMap<>(), 0));
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    BatchId id = attempt.batch().getId();
    Origin origin = origins.get(id);
    if (origin == null || error == LogError.OUTCOME_UNKNOWN) {
      return;
    }
    if (error != LogError.NONE) {
      refusedBatches.add(id);
      return;
    }
    recordOffset(id, baseOffset);
    Map.Entry<Integer, Long> earlier = origin.offsetsByIndex.lowerEntry(origin.index);
    Map.Entry<Integer, Long> later = origin.offsetsByIndex.higherEntry(origin.index);
    if ((earlier != null && earlier.getValue() > baseOffset)
        || (later != null && later.getValue() < baseOffset)) {
      throw new PromiseViolation(
          "Forwarded appends are reordered",
          "batch=%s baseOffset=%d earlier=%s later=%s".formatted(id, baseOffset, earlier, later));
    }
    origin.offsetsByIndex.put(origin.index, baseOffset);
  }

  @Override
  public void handleRead(ReadResult read) {
    checkBatches(read.batches());
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    checkBatches(batches);
  }

  private void checkBatches(List<StoredBatch> batches) {
    batches.stream()
        .filter(batch -> origins.containsKey(batch.getId()))
        .forEach(batch -> recordOffset(batch.getId(), batch.getBaseOffset()));
  }

  private void recordOffset(BatchId id, long baseOffset) {
    Long earlierOffset = storedOffsets.put(id, baseOffset);
    if (earlierOffset != null && earlierOffset != baseOffset) {
      throw new PromiseViolation(
          "Forwarded append is stored twice",
          "batch=%s firstOffset=%d secondOffset=%d".formatted(id, earlierOffset, baseOffset));
    }
    if (refusedBatches.contains(id)) {
      throw new PromiseViolation(
          "Refused append is stored", "batch=%s baseOffset=%d".formatted(id, baseOffset));
    }
  }
}
