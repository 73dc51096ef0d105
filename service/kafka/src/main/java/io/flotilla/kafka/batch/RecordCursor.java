package io.flotilla.kafka.batch;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Reads the fields of records from an array, or from a stream through a window of fixed size. */
final class RecordCursor {
  private static final int MAX_VARINT_BYTES = 5;
  private static final int MAX_VARLONG_BYTES = 10;

  private final byte[] window;
  private final @Nullable InputStream stream;
  private final long maxStreamBytes;
  private int index;
  private int limit;
  private long windowPosition;
  private @Nullable MessageDigest digest;

  /** Reads {@code bytes} from {@code startIndex} to the end. */
  RecordCursor(byte[] bytes, int startIndex) {
    window = bytes;
    stream = null;
    maxStreamBytes = 0;
    index = startIndex;
    limit = bytes.length;
    windowPosition = -startIndex;
  }

  RecordCursor(InputStream stream, byte[] window, long maxStreamBytes) {
    this.window = window;
    this.stream = stream;
    this.maxStreamBytes = maxStreamBytes;
  }

  /** From now on, adds every length that is read and all skipped bytes to {@code digest}. */
  void setDigest(@Nullable MessageDigest digest) {
    this.digest = digest;
  }

  /** Returns the number of bytes consumed. */
  long getPosition() {
    return windowPosition + index;
  }

  boolean isAtEnd() throws IOException, InvalidBatchException {
    return index == limit && !refillWindow();
  }

  int readVarint() throws IOException, InvalidBatchException {
    int zigzag = (int) readUnsigned(MAX_VARINT_BYTES);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  long readVarlong() throws IOException, InvalidBatchException {
    long zigzag = readUnsigned(MAX_VARLONG_BYTES);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** {@code minLength} is -1 for a nullable field. */
  int readLength(String name, int minLength) throws IOException, InvalidBatchException {
    int length = readVarint();
    if (length < minLength) {
      throw new InvalidBatchException("%s=%d is less than %d".formatted(name, length, minLength));
    }
    if (digest != null) {
      digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, length));
    }
    return length;
  }

  void skipBytes(int length) throws IOException, InvalidBatchException {
    int remainingBytes = length;
    while (remainingBytes > 0) {
      checkNotAtEnd();
      int skippedBytes = Math.min(remainingBytes, limit - index);
      if (digest != null) {
        digest.update(window, index, skippedBytes);
      }
      index += skippedBytes;
      remainingBytes -= skippedBytes;
    }
  }

  private long readUnsigned(int maxBytes) throws IOException, InvalidBatchException {
    long value = 0;
    for (int i = 0; i < maxBytes; i++) {
      checkNotAtEnd();
      byte next = window[index++];
      value |= (next & 0x7fL) << (7 * i);
      if (next >= 0) {
        return value;
      }
    }
    throw new InvalidBatchException(
        "A varint is longer than %d bytes at position=%d".formatted(maxBytes, getPosition()));
  }

  private void checkNotAtEnd() throws IOException, InvalidBatchException {
    if (isAtEnd()) {
      throw new InvalidBatchException(
          "The batch ends inside a record at position=" + getPosition());
    }
  }

  private boolean refillWindow() throws IOException, InvalidBatchException {
    if (stream == null) {
      return false;
    }
    windowPosition += limit;
    index = 0;
    limit = stream.readNBytes(window, 0, window.length);
    if (windowPosition + limit > maxStreamBytes) {
      throw new InvalidBatchException(
          Errors.MESSAGE_TOO_LARGE,
          "The batch decompresses to more than maxDecompressedBatchBytes=" + maxStreamBytes);
    }
    return limit > 0;
  }
}
