package io.flotilla.node.cleaner;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordCompressor;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * Streams the records of one stored batch in order, in memory that does not depend on their sizes.
 * The codec libraries report invalid input with unchecked exceptions too.
 */
final class RecordReader implements Closeable {
  /** The fields before a record's body, which is its key, value and headers. */
  record Header(int attributes, long timestampDelta, long offset, long bodyBytes) {}

  /** {@code digest} is null for a record without a key. */
  record Key(byte @Nullable [] digest, boolean tombstone) {}

  private static final int MAX_VARINT_BYTES = 10;
  private static final int MAX_BUFFER_BYTES = 8192;

  private final long baseOffset;
  private final InputStream stream;
  private final byte[] buffer;
  private int remainingCount;

  /** The unread bytes of the current record. */
  private long remainingBytes;

  RecordReader(byte[] batch, RecordCompressor compressor) throws IOException {
    baseOffset = RecordBatches.getBaseOffset(batch, 0);
    stream =
        RecordBatches.isCompressed(batch, 0)
            ? compressor.openRecords(batch)
            : new ByteArrayInputStream(
                batch, RecordBatches.HEADER_BYTES, batch.length - RecordBatches.HEADER_BYTES);
    buffer = new byte[Math.min(batch.length, MAX_BUFFER_BYTES)];
    remainingCount = RecordBatches.getRecordCount(batch, 0);
  }

  /** Skips the rest of the current record. Returns null after the last one. */
  @Nullable Header readHeader() throws IOException {
    if (remainingCount == 0) {
      return null;
    }
    remainingCount--;
    copyBody(OutputStream.nullOutputStream());
    remainingBytes = MAX_VARINT_BYTES;
    remainingBytes = readVarint();
    int attributes = readByte();
    long timestampDelta = readVarint();
    long offset = baseOffset + readVarint();
    return new Header(attributes, timestampDelta, offset, remainingBytes);
  }

  /** Follows {@link #readHeader}. */
  Key readKey(MessageDigest digest) throws IOException {
    long keyBytes = readVarint();
    copyBytes(keyBytes, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return new Key(keyBytes < 0 ? null : digest.digest(), /* tombstone= */ readVarint() < 0);
  }

  /** Writes the unread bytes of the current record to {@code target}. */
  void copyBody(OutputStream target) throws IOException {
    copyBytes(remainingBytes, target);
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }

  private void copyBytes(long byteCount, OutputStream target) throws IOException {
    for (long copiedBytes = 0; copiedBytes < byteCount; ) {
      int length = (int) Math.min(byteCount - copiedBytes, buffer.length);
      checkLength(length <= remainingBytes && stream.readNBytes(buffer, 0, length) == length);
      target.write(buffer, 0, length);
      remainingBytes -= length;
      copiedBytes += length;
    }
  }

  private int readByte() throws IOException {
    int next = stream.read();
    checkLength(next >= 0 && remainingBytes-- > 0);
    return next;
  }

  private void checkLength(boolean sufficient) throws EOFException {
    if (!sufficient) {
      throw new EOFException("A record ends inside a field: baseOffset=" + baseOffset);
    }
  }

  private long readVarint() throws IOException {
    long zigzag = 0;
    for (int index = 0; index < MAX_VARINT_BYTES; index++) {
      int next = readByte();
      zigzag |= (next & 0x7fL) << (7 * index);
      if (next < 0x80) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new IOException("A varint is longer than %d bytes".formatted(MAX_VARINT_BYTES));
  }
}
