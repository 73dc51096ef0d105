package io.flotilla.common.log;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Batches that keep the offsets of another log. They are stored only if the partition ends at
 * {@code expectedEndOffset}, so a repeated or delayed import has no effect. Offsets that no batch
 * covers become gaps.
 *
 * @param startOffset the offset below which the partition deletes its records, as far as it has
 *     them afterwards. If the partition still ends at 0, it can be inside the first batch
 * @param endOffset the partition's end offset afterwards
 * @param batches whole batches without a producer, in offset order, between those offsets
 */
public record BatchImport(
    int partitionId, long expectedEndOffset, long startOffset, long endOffset, byte[] batches) {
  /** Leaves room for appends and for the gaps of recoveries. */
  private static final long MAX_OFFSET = 1L << 62;

  /** The state of the partition after an import. */
  public enum Outcome {
    /** The partition takes imports. Its end offset shows whether it has this one. */
    @Tag(4400)
    @Since(4)
    OPEN,
    /** This node does not lead the partition, or is overloaded. The import may have been stored. */
    @Tag(4401)
    @Since(4)
    UNAVAILABLE,
    /** The partition takes appends, or a recovery has changed it. It never takes imports again. */
    @Tag(4402)
    @Since(4)
    CLOSED,
    @Tag(4403)
    @Since(4)
    DISK_FULL
  }

  /** {@code endOffset} is -1 unless the outcome is OPEN. */
  public record Result(Outcome outcome, long endOffset) {
    public static Result createFailure(Outcome outcome) {
      return new Result(outcome, -1);
    }
  }

  /** Returns an import that changes nothing, and whose result has the partition's end offset. */
  public static BatchImport createQuery(int partitionId) {
    return new BatchImport(partitionId, 0, 0, 0, new byte[0]);
  }

  /** Returns why the offsets are invalid, or null. The batches must be intact. */
  public @Nullable String findOffsetError() {
    long nextOffset = expectedEndOffset == 0 ? startOffset : expectedEndOffset;
    boolean ordered = nextOffset >= 0;
    for (int position = 0;
        ordered && position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      long baseOffset = RecordBatches.getBaseOffset(batches, position);
      long batchEndOffset = RecordBatches.getEndOffset(batches, position);
      boolean coversStart =
          expectedEndOffset == 0
              && position == 0
              && baseOffset >= 0
              && batchEndOffset > startOffset;
      ordered = (baseOffset >= nextOffset || coversStart) && baseOffset <= MAX_OFFSET;
      nextOffset = batchEndOffset;
    }
    return ordered && nextOffset <= endOffset && endOffset <= MAX_OFFSET
        ? null
        : "The offsets of an import must ascend from 0 to at most %d: partitionId=%d expectedEndOffset=%d startOffset=%d batchEndOffset=%d endOffset=%d"
            .formatted(
                MAX_OFFSET, partitionId, expectedEndOffset, startOffset, nextOffset, endOffset);
  }
}
