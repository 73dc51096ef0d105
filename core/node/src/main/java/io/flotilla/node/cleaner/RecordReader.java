package io.flotilla.node.cleaner;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the records of one stored batch in order, and holds only one of them in memory. */
final class RecordReader implements Closeable {
  /**
   * A record.
   *
   * @param prefix its encoded attributes and timestamp delta
   * @param suffix its encoded key, value and headers
   */
  record StoredRecord(
      long offset,
      long timestamp,
      @Nullable ByteBuffer key,
      boolean tombstone,
      ByteBuffer prefix,
      ByteBuffer suffix) {}

  private static final int MAX_VARINT_BYTES = 10;

  private final byte[] batch;
  private final InputStream stream;
  private int remainingCount;

  RecordReader(byte[] batch, RecordCompressor compressor) throws IOException {
    this.batch = batch;
    stream =
        RecordBatches.isCompressed(batch, 0)
            ? compressor.openRecords(batch)
            : new ByteArrayInputStream(
                batch, RecordBatches.HEADER_BYTES, batch.length - RecordBatches.HEADER_BYTES);
    remainingCount = RecordBatches.getRecordCount(batch, 0);
  }

  /** Returns null after the last record. */
  @Nullable StoredRecord readRecord() throws IOException {
    if (remainingCount == 0) {
      return null;
    }
    remainingCount--;
    try {
      return parseRecord(ByteBuffer.wrap(stream.readNBytes((int) readVarint(stream::read))));
    } catch (RuntimeException e) {
      // Buffers and the codec libraries report invalid input with unchecked exceptions.
      throw new IOException(
          "A record is malformed: baseOffset=" + RecordBatches.getBaseOffset(batch, 0), e);
    }
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  private StoredRecord parseRecord(ByteBuffer bytes) throws IOException {
    ByteSource source = () -> Byte.toUnsignedInt(bytes.get());
    bytes.position(1);
    long timestamp = RecordBatches.getBaseTimestamp(batch, 0) + readVarint(source);
    ByteBuffer prefix = bytes.slice(0, bytes.position());
    long offset = RecordBatches.getBaseOffset(batch, 0) + readVarint(source);
    ByteBuffer suffix = bytes.slice();
    int keyLength = (int) readVarint(source);
    ByteBuffer key = keyLength < 0 ? null : bytes.slice(bytes.position(), keyLength);
    bytes.position(bytes.position() + Math.max(0, keyLength));
    return new StoredRecord(offset, timestamp, key, readVarint(source) < 0, prefix, suffix);
  }

  private interface ByteSource {
    /** Returns -1 at the end. */
    int readByte() throws IOException;
  }

  private static long readVarint(ByteSource source) throws IOException {
    long zigzag = 0;
    for (int index = 0; index < MAX_VARINT_BYTES; index++) {
      int next = source.readByte();
      if (next < 0) {
        throw new EOFException("A batch ends inside a record");
      }
      zigzag |= (next & 0x7fL) << (7 * index);
      if (next < 0x80) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new IOException("A varint is longer than %d bytes".formatted(MAX_VARINT_BYTES));
  }
}
