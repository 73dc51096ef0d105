package io.flotilla.storage.segment;

import io.flotilla.common.log.RecordBatches;
import java.util.function.LongFunction;

/** Finds the batches that answer a read, in any sequence of intact batches. */
final class BatchSelector {
  /** Whole batches from {@code position}, whose last record is before {@code nextOffset}. */
  record Selection(long position, long endPosition, long nextOffset) {}

  private BatchSelector() {}

  /**
   * Selects from the first batch that ends above {@code offset} and has a timestamp of at least
   * {@code timestamp}. Such a batch must exist.
   *
   * @param position a batch boundary at or before that batch
   * @param headerReader returns an array that starts with the header of the batch at a position
   */
  static Selection selectBatches(
      LongFunction<byte[]> headerReader,
      long position,
      long limit,
      long offset,
      long timestamp,
      int maxBytes) {
    long start = position;
    byte[] header = headerReader.apply(start);
    while (getNextOffset(header) <= offset
        || RecordBatches.getMaxTimestamp(header, 0) < timestamp) {
      start += RecordBatches.getSizeBytes(header, 0);
      header = headerReader.apply(start);
    }
    long end = start + RecordBatches.getSizeBytes(header, 0);
    long nextOffset = getNextOffset(header);
    while (end < limit) {
      header = headerReader.apply(end);
      if (end + RecordBatches.getSizeBytes(header, 0) - start > maxBytes) {
        break;
      }
      end += RecordBatches.getSizeBytes(header, 0);
      nextOffset = getNextOffset(header);
    }
    return new Selection(start, end, nextOffset);
  }

  private static long getNextOffset(byte[] header) {
    return RecordBatches.getEndOffset(header, 0);
  }
}
