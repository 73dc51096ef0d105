package io.flotilla.storage.segment;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.runtime.Disk;
import io.flotilla.storage.wal.WalLocations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The batches of a segment that are stored in the WAL only. A restart does not recover them. */
final class WalReferences {
  private static final int FIELD_COUNT = 6;
  private static final int EPOCH_POSITION = 12;

  private long[] fields = new long[0];
  private int count;
  private long endPosition;

  synchronized void addBatch(long position, byte[] batch, long sequence, int distanceFromEnd) {
    if (count * FIELD_COUNT == fields.length) {
      fields = Arrays.copyOf(fields, 2 * (count + 1) * FIELD_COUNT);
    }
    int start = count++ * FIELD_COUNT;
    endPosition = position + RecordBatches.getSizeBytes(batch, 0);
    fields[start] = position;
    fields[start + 1] = endPosition;
    fields[start + 2] = sequence;
    fields[start + 3] = distanceFromEnd;
    fields[start + 4] = RecordBatches.getBaseOffset(batch, 0);
    fields[start + 5] = ByteBuffer.wrap(batch).getInt(EPOCH_POSITION);
  }

  synchronized long getEndPosition() {
    return endPosition;
  }

  /** Writes the referenced bytes from {@code position} over {@code target}. */
  void overlayBatches(Disk disk, long position, ByteBuffer target) throws IOException {
    long[] snapshot;
    int snapshotCount;
    synchronized (this) {
      snapshot = fields;
      snapshotCount = count;
    }
    int low = 0;
    for (int high = snapshotCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (snapshot[middle * FIELD_COUNT + 1] <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    long limit = position + target.limit();
    for (int i = low * FIELD_COUNT;
        i < snapshotCount * FIELD_COUNT && snapshot[i] < limit;
        i += FIELD_COUNT) {
      byte[] batch = new byte[(int) (snapshot[i + 1] - snapshot[i])];
      WalLocations.readRecord(disk, snapshot[i + 2], snapshot[i + 3], ByteBuffer.wrap(batch));
      RecordBatches.setOffsetAndEpoch(batch, 0, snapshot[i + 4], (int) snapshot[i + 5]);
      long first = Math.max(position, snapshot[i]);
      int length = (int) (Math.min(limit, snapshot[i + 1]) - first);
      target.put((int) (first - position), batch, (int) (first - snapshot[i]), length);
    }
  }
}
