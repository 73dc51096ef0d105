package io.flotilla.client;

import java.util.List;

/**
 * Consecutive records of a partition, from {@link FlotillaClient#read}. A node that is short of
 * memory can return none although {@link #hasMore} is true.
 *
 * @param nextOffset the offset after the last record, where the next read continues
 * @param endOffset the end of the partition, after every append acknowledged before the read began
 */
public record RecordPage(List<Entry> entries, long nextOffset, long endOffset) {
  /** One record. The caller owns {@code value}. */
  public record Entry(long offset, byte[] value) {}

  /** Returns whether records follow this page. */
  public boolean hasMore() {
    return nextOffset < endOffset;
  }
}
