package io.flotilla.common.log;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Finds the first record with a leader epoch above a given one. The epochs in the batch headers
 * never decrease, so the log is its own index. The search begins at the end of the log with growing
 * strides, because the result is usually near it and in memory, and then bisects.
 */
public final class EpochEndSearch {
  private static final int STRIDE_FACTOR = 4;

  /** Reads from a partition. */
  public interface BatchSource {
    /** Passes the batch that covers {@code offset} to {@code callback}, or no bytes on failure. */
    void readBatch(long offset, BatchCallback callback);
  }

  /** Receives a batch, which has no records if it covers a gap, and the offset after it. */
  public interface BatchCallback {
    void acceptBatch(byte[] batch, long nextOffset);
  }

  private final BatchSource source;
  private final int leaderEpoch;
  private final List<Long> resumeGapOffsets;
  private final Consumer<OptionalLong> callback;

  /** No record below this offset has a higher epoch. */
  private long lowOffset;

  /** All records from this offset on have a higher epoch. */
  private long highOffset;

  /** The offset of the first record from {@link #highOffset} on, or the end offset. */
  private long epochEndOffset;

  /** The batch that is being read can begin above this offset, in a cleaned segment. */
  private long probeOffset;

  private long stride = 1;

  private EpochEndSearch(
      BatchSource source,
      long startOffset,
      long endOffset,
      int leaderEpoch,
      List<Long> resumeGapOffsets,
      Consumer<OptionalLong> callback) {
    this.source = source;
    this.leaderEpoch = leaderEpoch;
    this.resumeGapOffsets = resumeGapOffsets;
    this.callback = callback;
    lowOffset = startOffset;
    highOffset = endOffset;
    epochEndOffset = endOffset;
  }

  /**
   * Passes {@code callback} the offset of the first record with an epoch above {@code leaderEpoch},
   * {@code endOffset} if there is none, or no value if a read fails. If one of the ascending {@code
   * resumeGapOffsets} precedes that record, it is the result.
   */
  public static void findEndOffset(
      BatchSource source,
      long startOffset,
      long endOffset,
      int leaderEpoch,
      List<Long> resumeGapOffsets,
      Consumer<OptionalLong> callback) {
    new EpochEndSearch(source, startOffset, endOffset, leaderEpoch, resumeGapOffsets, callback)
        .continueSearch();
  }

  private void continueSearch() {
    if (lowOffset >= highOffset) {
      // A consumer whose position a recovery has skipped learns that it has read lost records.
      boolean truncated =
          ResumeOffsets.endsAtResumeOffset(new OffsetRange(lowOffset, epochEndOffset));
      callback.accept(OptionalLong.of(truncated ? findGapOffset() : epochEndOffset));
      return;
    }
    long distance = Math.min(stride, Math.ceilDiv(highOffset - lowOffset, 2));
    stride = distance * STRIDE_FACTOR;
    readBatch(highOffset - distance);
  }

  /** The cleaner can have removed the last records before the gap. */
  private long findGapOffset() {
    return resumeGapOffsets.stream()
        .filter(offset -> offset >= lowOffset && offset < epochEndOffset)
        .findFirst()
        .orElse(lowOffset);
  }

  private void readBatch(long offset) {
    probeOffset = offset;
    source.readBatch(offset, this::handleBatch);
  }

  private void handleBatch(byte[] batch, long nextOffset) {
    if (batch.length == 0) {
      callback.accept(OptionalLong.empty());
      return;
    }
    if (RecordBatches.getRecordCount(batch, 0) == 0) {
      if (nextOffset < highOffset) {
        readBatch(nextOffset);
        return;
      }
      highOffset = RecordBatches.getBaseOffset(batch, 0);
    } else if (RecordBatches.getLeaderEpoch(batch, 0) > leaderEpoch) {
      epochEndOffset = RecordBatches.getBaseOffset(batch, 0);
      highOffset = Math.min(probeOffset, epochEndOffset);
    } else {
      lowOffset = nextOffset;
    }
    continueSearch();
  }
}
