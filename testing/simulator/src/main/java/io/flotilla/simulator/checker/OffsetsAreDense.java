package io.flotilla.simulator.checker;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Acknowledgments and reads agree on one batch per offset and one offset per batch. Reads have no
 * gaps, contain only batches that were sent, and keep the order of each producer.
 */
final class OffsetsAreDense implements Checker {
  private record Location(int partitionId, long baseOffset) {}

  private record Producer(int partitionId, long producerId) {}

  private final Set<Producer> producers = new HashSet<>();
  private final Map<BatchId, ProducedBatch> producedBatches = new HashMap<>();
  private final Map<Location, BatchId> batchesByLocation = new HashMap<>();
  private final Map<BatchId, Long> offsetsByBatch = new HashMap<>();

  /** The producers from before a recovery, whose retries can have been stored twice. */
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
    Map<Long, Long> nextSequences = new HashMap<>();
    for (StoredBatch batch : batches) {
      BatchId id = batch.getId();
      long expectedSequence =
          nextSequences.getOrDefault(id.producerId(), startOffset == 0 ? 0L : id.baseSequence());
      if (id.baseSequence() != expectedSequence && !batch.isGap() && !isOfFormerProducer(id)) {
        throw new PromiseViolation(
            "Producer order is broken",
            "batch=%s expectedSequence=%d".formatted(id, expectedSequence));
      }
      nextSequences.put(
          id.producerId(), expectedSequence + batch.getEndOffset() - batch.getBaseOffset());
    }
  }

  private void recordOffset(BatchId id, long baseOffset) {
    BatchId earlierBatch = batchesByLocation.put(new Location(id.partitionId(), baseOffset), id);
    if (earlierBatch != null && !earlierBatch.equals(id)) {
      throw new PromiseViolation(
          "Offset is reused",
          "baseOffset=%d first=%s second=%s".formatted(baseOffset, earlierBatch, id));
    }
    Long earlierOffset = offsetsByBatch.put(id, baseOffset);
    if (earlierOffset != null
        && earlierOffset != baseOffset
        && id.producerId() != RecordBatches.NO_PRODUCER_ID
        && !isOfFormerProducer(id)) {
      throw new PromiseViolation(
          "Batch is stored twice",
          "batch=%s firstOffset=%d secondOffset=%d".formatted(id, earlierOffset, baseOffset));
    }
  }

  private boolean isOfFormerProducer(BatchId id) {
    return formerProducers.contains(new Producer(id.partitionId(), id.producerId()));
  }
}
