package io.flotilla.node.append;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.storage.segment.ReadResult;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Finds the stored batch that has the producer, the epoch and the first sequence of a retry. A
 * producer's sequences rise with the offset, so the search goes back with growing strides and then
 * bisects. Each probe reads on until it meets a batch of that producer.
 */
final class SequenceSearch {
  private static final int STRIDE_FACTOR = 2;
  private static final int FIRST_STRIDE = 16;

  /** Reads from a partition. */
  interface BatchSource {
    /** Passes {@code callback} whole batches, of which the first covers {@code offset}. */
    void readBatches(long offset, Consumer<ReadResult> callback);
  }

  private final BatchSource source;
  private final byte[] retry;
  private final Consumer<ReadResult> callback;

  /** The batch does not begin below this offset. */
  private long lowOffset;

  /** The batch begins below this offset. */
  private long highOffset;

  private long probeOffset;
  private long stride = FIRST_STRIDE;

  private SequenceSearch(
      BatchSource source,
      long startOffset,
      long limitOffset,
      byte[] retry,
      Consumer<ReadResult> callback) {
    this.source = source;
    this.retry = retry;
    this.callback = callback;
    lowOffset = startOffset;
    highOffset = limitOffset;
  }

  /**
   * Passes {@code callback} the batch, or a failure if it is not between {@code startOffset} and
   * {@code limitOffset} or a read fails.
   */
  static void findBatch(
      BatchSource source,
      long startOffset,
      long limitOffset,
      byte[] retry,
      Consumer<ReadResult> callback) {
    new SequenceSearch(source, startOffset, limitOffset, retry, callback).startProbe();
  }

  private void startProbe() {
    if (lowOffset >= highOffset) {
      callback.accept(ReadResult.createFailure(ReadResult.Status.MISSING));
      return;
    }
    long distance = Math.min(stride, Math.ceilDiv(highOffset - lowOffset, 2));
    stride = distance * STRIDE_FACTOR;
    probeOffset = highOffset - distance;
    source.readBatches(probeOffset, this::scanBatches);
  }

  private void scanBatches(ReadResult result) {
    if (result.status() != ReadResult.Status.DATA) {
      callback.accept(result);
      return;
    }
    byte[] bytes = result.batches();
    probeOffset = Math.min(probeOffset, RecordBatches.getBaseOffset(bytes, 0));
    for (int position = 0;
        position < bytes.length && RecordBatches.getBaseOffset(bytes, position) < highOffset;
        position += RecordBatches.getSizeBytes(bytes, position)) {
      if (RecordBatches.getProducerId(bytes, position) != RecordBatches.getProducerId(retry, 0)) {
        continue;
      }
      int order = compareWithRetry(bytes, position);
      long endOffset = RecordBatches.getEndOffset(bytes, position);
      if (order == 0) {
        int endPosition = position + RecordBatches.getSizeBytes(bytes, position);
        byte[] batch = Arrays.copyOfRange(bytes, position, endPosition);
        callback.accept(new ReadResult(ReadResult.Status.DATA, batch, endOffset));
        return;
      } else if (order < 0) {
        lowOffset = endOffset;
      } else {
        highOffset = RecordBatches.getBaseOffset(bytes, position);
      }
    }
    if (result.nextOffset() >= highOffset) {
      highOffset = probeOffset;
      startProbe();
    } else if (lowOffset > probeOffset) {
      lowOffset = result.nextOffset();
      startProbe();
    } else {
      source.readBatches(result.nextOffset(), this::scanBatches);
    }
  }

  /** Returns 0 if the batch has the retry's first sequence, and less if it precedes it. */
  private int compareWithRetry(byte[] bytes, int position) {
    int epochOrder =
        Short.compare(
            RecordBatches.getProducerEpoch(bytes, position),
            RecordBatches.getProducerEpoch(retry, 0));
    if (epochOrder != 0) {
      return epochOrder;
    }
    int distance =
        RecordBatches.subtractSequences(
            RecordBatches.getBaseSequence(retry, 0),
            RecordBatches.getBaseSequence(bytes, position));
    return distance < 0 ? 1 : distance < RecordBatches.getRecordCount(bytes, position) ? 0 : -1;
  }
}
