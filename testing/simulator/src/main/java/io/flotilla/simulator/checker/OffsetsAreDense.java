package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Acknowledgments and reads agree on one offset per batch. Reads skip only the gaps of a recovery,
 * contain only batches that were sent, and keep the order of each producer.
 */
final class OffsetsAreDense implements Checker {
  private record Gap(int partitionId, OffsetRange offsets) {}

  private record Producer(int partitionId, long producerId) {}

  private final Set<Producer> producers = new HashSet<>();
  private final Map<BatchId, ProducedBatch> producedBatches = new HashMap<>();

  private final Map<BatchId, Long> offsetsByBatch = new HashMap<>();

  private final Set<Gap> skippedGaps = new LinkedHashSet<>();

  /** The producers from before a recovery, which can have lost batches in a gap. */
  private final Set<Producer> formerProducers = new HashSet<>();

  private boolean permitsGaps;

  /** Returns a checker for recovered partitions, which knows the batches but not their offsets. */
  OffsetsAreDense createSuccessor() {
    var successor = new OffsetsAreDense();
    successor.producedBatches.putAll(producedBatches);
    successor.producers.addAll(producers);
    successor.formerProducers.addAll(producers);

    successor.permitsGaps = true;
    return successor;
  }

  @Override
  public void handleNewBatch(ProducedBatch batch) {
    producedBatches.put(batch.getId(), batch);
    if (batch.baseSequence() == 0
        && RecordBatches.getProducerEpoch(batch.bytes(), 0) == 0
        && !producers.add(new Producer(batch.partitionId(), batch.producerId()))) {
      throw new PromiseViolation("Producer ID is reused", "batch=" + batch.getId());
    }
  }

  @Override
  public void handleAttemptEnd(AppendAttempt attempt, LogError error, long baseOffset) {
    if (error == LogError.NONE) {
      recordOffset(attempt.batch().getId(), baseOffset);
    }
  }

  @Override
  public void handleRead(ReadResult read) {
    long nextOffset = read.offset();
    for (StoredBatch batch : read.batches()) {
      if (permitsGaps && (batch.getBaseOffset() > nextOffset || batch.isGap())) {
        long gapEndOffset = batch.isGap() ? batch.getEndOffset() : batch.getBaseOffset();
        skippedGaps.add(new Gap(read.partitionId(), new OffsetRange(nextOffset, gapEndOffset)));
        nextOffset = Math.max(nextOffset, batch.getBaseOffset());
      }
      if (batch.getBaseOffset() != nextOffset || batch.getEndOffset() > read.endOffset()) {
        throw new PromiseViolation(
            "Read is not contiguous",
            "batch=%s baseOffset=%d expectedOffset=%d endOffset=%d"
                .formatted(batch.getId(), batch.getBaseOffset(), nextOffset, read.endOffset()));
      }
      ProducedBatch produced = producedBatches.get(batch.getId());
      if (produced == null ? !(permitsGaps && batch.isGap()) : !produced.hasContentOf(batch)) {
        throw new PromiseViolation("Batch was never sent", "batch=" + batch.getId());
      }
      recordOffset(batch.getId(), batch.getBaseOffset());
      nextOffset = batch.getEndOffset();
    }
  }

  @Override
  public void checkFinalLog(int partitionId, long startOffset, List<StoredBatch> batches) {
    handleRead(new ReadResult(partitionId, 0, startOffset, Long.MAX_VALUE, batches));
    Map<Long, StoredBatch> lastBatches = new HashMap<>();
    long nextOffset = 0;
    // No offset is missing from here to nextOffset.
    long denseStartOffset = 0;
    for (StoredBatch batch : batches.stream().filter(stored -> !stored.isGap()).toList()) {
      checkNotSkipped(batch);
      denseStartOffset =
          batch.getBaseOffset() == nextOffset ? denseStartOffset : batch.getBaseOffset();
      nextOffset = batch.getEndOffset();
      BatchId id = batch.getId();
      StoredBatch previous = lastBatches.put(id.producerId(), batch);
      long previousEndOffset = previous == null ? 0 : previous.getEndOffset();
      long expectedSequence =
          previous == null
              ? 0
              : previous.getId().baseSequence() + previousEndOffset - previous.getBaseOffset();
      boolean canLackBatches =
          previousEndOffset < denseStartOffset
              && ((previous == null && startOffset > 0)
                  || formerProducers.contains(new Producer(partitionId, id.producerId())));
      if (id.producerId() != RecordBatches.NO_PRODUCER_ID
          && (id.baseSequence() < expectedSequence
              || (id.baseSequence() > expectedSequence && !canLackBatches))) {
        throw new PromiseViolation(
            "Producer order is broken",
            "batch=%s expectedSequence=%d".formatted(id, expectedSequence));
      }
    }
  }

  private void checkNotSkipped(StoredBatch batch) {
    var offsets = new OffsetRange(batch.getBaseOffset(), batch.getEndOffset());
    for (Gap gap : skippedGaps) {
      if (gap.partitionId == batch.partitionId() && gap.offsets.overlapsRange(offsets)) {
        throw new PromiseViolation(
            "Read skips a stored batch", "batch=%s gap=%s".formatted(batch.getId(), gap));
      }
    }
  }

  private void recordOffset(BatchId id, long baseOffset) {
    Long earlierOffset = offsetsByBatch.put(id, baseOffset);
    if (earlierOffset != null
        && earlierOffset != baseOffset
        && id.producerId() != RecordBatches.NO_PRODUCER_ID) {
      throw new PromiseViolation(
          "Batch is stored twice",
          "batch=%s firstOffset=%d secondOffset=%d".formatted(id, earlierOffset, baseOffset));
    }
  }
}
