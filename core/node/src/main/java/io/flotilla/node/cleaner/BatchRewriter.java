package io.flotilla.node.cleaner;

import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import io.flotilla.node.cleaner.RecordReader.StoredRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the kept records of one batch. Each resulting batch begins and ends with a record,
 * because old consumers fail or stall on a response without one at their position.
 */
final class BatchRewriter {
  /** No codec expands this much beyond the size limit of a batch. */
  private static final int MAX_UNCOMPRESSED_BYTES = RecordBatches.MAX_BATCH_BYTES / 4 * 3;

  private final byte[] original;
  private final RecordCompressor compressor;
  private final ByteArrayOutputStream batches = new ByteArrayOutputStream();

  /** The records of the next batch. */
  private final List<StoredRecord> records = new ArrayList<>();

  private long recordBytes;

  BatchRewriter(byte[] original, RecordCompressor compressor) {
    this.original = original;
    this.compressor = compressor;
  }

  void addRecord(StoredRecord record) throws IOException {
    // Includes the longest encodings of the length and the offset delta.
    long sizeBytes = 10L + record.prefix().remaining() + record.suffix().remaining();
    if (recordBytes + sizeBytes > MAX_UNCOMPRESSED_BYTES) {
      encodeBatch();
    }
    records.add(record);
    recordBytes += sizeBytes;
  }

  /** Returns whole batches, or no bytes without records. */
  byte[] finishBatches() throws IOException {
    encodeBatch();
    byte[] result = batches.toByteArray();
    for (int position = 0;
        position < result.length;
        position += RecordBatches.getSizeBytes(result, position)) {
      if (RecordBatches.getSizeBytes(result, position) > RecordBatches.MAX_BATCH_BYTES) {
        throw new IOException(
            "A record does not compress to the size limit of a batch again: offset="
                + RecordBatches.getBaseOffset(result, position));
      }
    }
    return result;
  }

  private void encodeBatch() throws IOException {
    if (records.isEmpty()) {
      return;
    }
    var offsets = new OffsetRange(records.getFirst().offset(), records.getLast().offset() + 1);
    ByteBuffer encoded = ByteBuffer.allocate(Math.toIntExact(recordBytes));
    long maxTimestamp = Long.MIN_VALUE;
    for (StoredRecord record : records) {
      int offsetDelta = (int) (record.offset() - offsets.startOffset());
      putVarint(
          encoded,
          record.prefix().remaining()
              + countVarintBytes(offsetDelta)
              + record.suffix().remaining());
      encoded.put(record.prefix());
      putVarint(encoded, offsetDelta);
      encoded.put(record.suffix());
      maxTimestamp = Math.max(maxTimestamp, record.timestamp());
    }
    byte[] bytes = Arrays.copyOf(encoded.array(), encoded.position());
    batches.writeBytes(
        RecordBatches.replaceRecords(
            original,
            offsets,
            records.size(),
            maxTimestamp,
            RecordBatches.isCompressed(original, 0)
                ? compressor.compressRecords(original, bytes)
                : bytes));
    records.clear();
    recordBytes = 0;
  }

  /** {@code value} is not negative. */
  private static void putVarint(ByteBuffer target, int value) {
    long zigzag = 2L * value;
    for (; zigzag >= 0x80; zigzag >>>= 7) {
      target.put((byte) (zigzag | 0x80));
    }
    target.put((byte) zigzag);
  }

  private static int countVarintBytes(int value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(2L * value | 1), 7);
  }
}
