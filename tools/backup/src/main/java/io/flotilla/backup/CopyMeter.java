package io.flotilla.backup;

/** Counts what the workers of a backup have saved. Thread-safe. */
final class CopyMeter {
  private long recordCount;
  private long sizeBytes;

  synchronized void addRecords(long addedCount, long addedBytes) {
    recordCount += addedCount;
    sizeBytes += addedBytes;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  synchronized long estimateBytes(long otherRecordCount) {
    return (long) ((double) sizeBytes / Math.max(1, recordCount) * otherRecordCount);
  }
}
