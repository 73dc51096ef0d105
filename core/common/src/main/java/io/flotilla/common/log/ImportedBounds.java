package io.flotilla.common.log;

/**
 * What an importing partition keeps of its imports after their records are deleted. Kafka can
 * forget a deletion in a crash, and a mirror tells that from a lost log by these values.
 *
 * @param startOffset the highest start offset that an import has set. The partition's own is higher
 *     only if the retention of release 0.4 has raised it
 * @param lastBatchOffset the base offset of the last imported batch, or -1 if that is unknown
 */
public record ImportedBounds(long startOffset, long lastBatchOffset, int lastBatchCrc) {
  public static final int MIN_FORMAT_VERSION = 5;
  public static final ImportedBounds NONE = new ImportedBounds(0, -1, 0);

  /** Returns the bounds after {@code batchImport} is stored. */
  public ImportedBounds addImport(BatchImport batchImport) {
    long batchOffset = lastBatchOffset;
    int batchCrc = lastBatchCrc;
    byte[] batches = batchImport.batches();
    for (int position = 0;
        position < batches.length;
        position += RecordBatches.getSizeBytes(batches, position)) {
      batchOffset = RecordBatches.getBaseOffset(batches, position);
      batchCrc = RecordBatches.getCrc(batches, position);
    }
    return new ImportedBounds(
        Math.max(startOffset, Math.min(batchImport.startOffset(), batchImport.endOffset())),
        batchOffset,
        batchCrc);
  }

  /** Returns whether {@code batch} equals the last imported one. */
  public boolean isLastBatch(byte[] batch) {
    return RecordBatches.getBaseOffset(batch, 0) == lastBatchOffset
        && RecordBatches.getCrc(batch, 0) == lastBatchCrc;
  }
}
