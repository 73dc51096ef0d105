package io.flotilla.backup.store;

/**
 * How far a target has the records of a partition. The last batch exposes a cluster that has
 * assigned its offsets again.
 *
 * @param startOffset the highest start offset that the partition has had
 * @param endOffset the offset after the last saved record, or 0 without any
 */
public record LogTail(long startOffset, long endOffset, int lastBatchCrc, int lastBatchBytes) {
  public static final LogTail EMPTY = new LogTail(0, 0, 0, 0);

  public LogTail raiseStartOffset(long offset) {
    return new LogTail(Math.max(startOffset, offset), endOffset, lastBatchCrc, lastBatchBytes);
  }
}
