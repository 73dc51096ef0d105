package io.flotilla.mirror;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Reads the records of a batch in constant memory, since a small batch can decompress to gigabytes.
 * The body of a record is its encoded key, value and headers.
 */
final class RecordStream implements AutoCloseable {
  private static final int CHUNK_BYTES = 8 << 10;
  private static final int MAX_LENGTH_BYTES = 5;

  /**
   * What identifies a record and its key.
   *
   * @param checksum covers the timestamp and the body
   */
  record Summary(long offset, long checksum, boolean hasKey, long keyHash, boolean hasValue) {}

  private final RecordBatch batch;
  private final InputStream input;
  private final long baseOffset;
  private final long baseTimestamp;
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private int remainingCount;
  private long offset;
  private long timestamp;
  private int remainingBodyBytes;

  RecordStream(RecordBatch batch) throws IOException {
    this.batch = batch;
    baseOffset = batch.baseOffset();
    if (batch instanceof DefaultRecordBatch current) {
      input =
          new BufferedInputStream(
              current.recordInputStream(BufferSupplier.NO_CACHING), CHUNK_BYTES);
      baseTimestamp = current.baseTimestamp();
      remainingCount = current.countOrNull();
    } else {
      // Kafka's library decodes the formats before 0.11 only whole.
      var bytes = new ByteArrayOutputStream();
      var output = new DataOutputStream(bytes);
      for (Record record : batch) {
        DefaultRecord.writeTo(
            output,
            Math.toIntExact(record.offset() - baseOffset),
            record.timestamp(),
            record.key(),
            record.value(),
            record.headers());
        remainingCount++;
      }
      input = new ByteArrayInputStream(bytes.toByteArray());
      baseTimestamp = 0;
    }
  }

  /** Passes the records of whole, valid batches to {@code listener}. */
  static void summarizeRecords(List<byte[]> batches, Consumer<Summary> listener) {
    for (byte[] bytes : batches) {
      for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).batches()) {
        try (var records = new RecordStream(batch)) {
          while (records.readNext()) {
            listener.accept(records.summarizeBody());
          }
        } catch (IOException e) {
          throw createInvalidBatch(batch, e);
        }
      }
    }
  }

  static InvalidRecordException createInvalidBatch(RecordBatch batch, IOException cause) {
    return new InvalidRecordException(
        "the batch that ends at offset %d is malformed: %s".formatted(batch.lastOffset(), cause),
        cause);
  }

  /** Moves to the body of the next record, or returns false at the end. */
  boolean readNext() throws IOException {
    input.skipNBytes(remainingBodyBytes);
    remainingBodyBytes = 0;
    if (remainingCount-- <= 0) {
      return false;
    }
    remainingBodyBytes = MAX_LENGTH_BYTES;
    remainingBodyBytes = (int) readVarlong();
    readByte(); // The attributes are unused.
    long timestampDelta = readVarlong();
    offset = baseOffset + readVarlong();
    timestamp =
        batch.timestampType() == TimestampType.LOG_APPEND_TIME
            ? batch.maxTimestamp()
            : baseTimestamp + timestampDelta;
    return true;
  }

  long getOffset() {
    return offset;
  }

  long getTimestamp() {
    return timestamp;
  }

  int getRemainingBodyBytes() {
    return remainingBodyBytes;
  }

  /** Writes the next part of the body. */
  void transferChunk(OutputStream output) throws IOException {
    output.write(chunk, 0, readChunk(remainingBodyBytes));
  }

  private Summary summarizeBody() throws IOException {
    var checksum = new CRC32C();
    var keyChecksum = new CRC32();
    long keyBytes = readVarlong();
    for (long remainingBytes = keyBytes; remainingBytes > 0; ) {
      int sizeBytes = readChunk(remainingBytes);
      checksum.update(chunk, 0, sizeBytes);
      keyChecksum.update(chunk, 0, sizeBytes);
      remainingBytes -= sizeBytes;
    }
    // The two polynomials have no common factor, so together they are a hash of 64 bits.
    long keyHash = checksum.getValue() << Integer.SIZE | keyChecksum.getValue();
    long valueBytes = readVarlong();
    while (remainingBodyBytes > 0) {
      checksum.update(chunk, 0, readChunk(remainingBodyBytes));
    }
    checksum.update(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(timestamp)
            .putLong(keyBytes)
            .putLong(valueBytes)
            .flip());
    return new Summary(offset, checksum.getValue(), keyBytes >= 0, keyHash, valueBytes >= 0);
  }

  private int readChunk(long maxBytes) throws IOException {
    int sizeBytes = (int) Math.min(maxBytes, CHUNK_BYTES);
    consumeBodyBytes(sizeBytes);
    if (input.readNBytes(chunk, 0, sizeBytes) < sizeBytes) {
      throw new EOFException("the batch ends within a record");
    }
    return sizeBytes;
  }

  private long readVarlong() throws IOException {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int part = readByte();
      zigzag |= (long) (part & 0x7f) << shift;
      if (part < 0x80) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new IOException("a number has more than 64 bits");
  }

  private int readByte() throws IOException {
    consumeBodyBytes(1);
    int value = input.read();
    if (value < 0) {
      throw new EOFException("the batch ends within a record");
    }
    return value;
  }

  private void consumeBodyBytes(int sizeBytes) throws IOException {
    if (sizeBytes > remainingBodyBytes) {
      throw new IOException("a field exceeds the length of its record");
    }
    remainingBodyBytes -= sizeBytes;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
