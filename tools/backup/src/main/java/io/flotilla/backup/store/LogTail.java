package io.flotilla.backup.store;

/**
 * How far a target has the records of a partition. The last batch exposes a cluster that has
 * assigned its offsets again.
 *
 * @param startOffset the highest start offset that the partition has had
 * @param endOffset the offset after the last saved record, or 0 without any
 * @param generation a restore takes only the chunks of the latest one. A new one begins from the
 *     start offset, when the cleaner can have removed a tombstone of a saved record
 */
public record LogTail(
    long startOffset, long endOffset, int lastBatchCrc, int lastBatchBytes, int generation) {
  public static final LogTail EMPTY = new LogTail(0, 0, 0, 0, 0);

  public LogTail raiseStartOffset(long offset) {
    return new LogTail(
        Math.max(startOffset, offset), endOffset, lastBatchCrc, lastBatchBytes, generation);
  }

  public LogTail beginGeneration() {
    return new LogTail(startOffset, 0, 0, 0, generation + 1);
  }

  /** Returns the offset at which the next chunk of {@code chunkGeneration} continues. */
  long getEndOffset(int chunkGeneration) {
    return chunkGeneration == generation ? endOffset : 0;
  }

  /** Returns whether the log with this tail has records of {@code chunk}. */
  public boolean includesChunk(Chunk chunk) {
    return chunk.tail().generation == generation && chunk.tail().endOffset > startOffset;
  }
}
