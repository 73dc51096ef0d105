package io.flotilla.partition;

import io.flotilla.common.log.RecordBatches;
import java.util.List;
import java.util.stream.Stream;

/** The latest batches of a producer's latest epoch in one partition, newest first. */
public record ProducerWindow(List<Batch> batches) {
  /** The number of batches that an idempotent producer can have in flight. */
  public static final int MAX_BATCH_COUNT = 5;

  public static final ProducerWindow EMPTY = new ProducerWindow(List.of());

  /** The identity and the offset of a stored batch. */
  public record Batch(int epoch, int baseSequence, int recordCount, long baseOffset) {
    public static Batch readHeader(byte[] bytes, int position) {
      return new Batch(
          RecordBatches.getProducerEpoch(bytes, position),
          RecordBatches.getBaseSequence(bytes, position),
          RecordBatches.getRecordCount(bytes, position),
          RecordBatches.getBaseOffset(bytes, position));
    }
  }

  /** Returns -1 without batches. */
  public int getEpoch() {
    return batches.isEmpty() ? -1 : batches.getFirst().epoch;
  }

  /** Returns whether no earlier batch belongs to the window. */
  public boolean isComplete() {
    return batches.size() == MAX_BATCH_COUNT
        || (!batches.isEmpty() && batches.getLast().baseSequence == 0);
  }

  /** Returns whether the epoch of the window has stored the first sequence of {@code batch}. */
  public boolean hasUsedSequence(Batch batch) {
    return !batches.isEmpty()
        && batch.epoch == getEpoch()
        && getDistance(batches.getFirst(), batch) < 0;
  }

  /** Returns whether the window is empty, or {@code batch} directly precedes its oldest one. */
  public boolean canAddEarlierBatch(Batch batch) {
    return batches.isEmpty()
        || (batch.epoch == getEpoch() && getDistance(batch, batches.getLast()) == 0);
  }

  public ProducerWindow addEarlierBatch(Batch batch) {
    return new ProducerWindow(Stream.concat(batches.stream(), Stream.of(batch)).toList());
  }

  /** Returns the number of sequences from the end of {@code first} to {@code second}. */
  private static int getDistance(Batch first, Batch second) {
    return RecordBatches.subtractSequences(
        second.baseSequence, first.baseSequence + first.recordCount);
  }
}
