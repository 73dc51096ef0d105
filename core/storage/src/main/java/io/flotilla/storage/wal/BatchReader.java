package io.flotilla.storage.wal;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the batches of one file through an aligned buffer. */
final class BatchReader {
  private final DiskFile file;
  private final long fileNumber;
  private final long directoryId;
  private final long sizeBytes;
  private final ByteBuffer buffer;
  private final byte[] headerBytes = new byte[BatchHeader.BYTES];
  private long bufferPosition;

  BatchReader(DiskFile file, long fileNumber, long directoryId, ByteBuffer buffer)
      throws IOException {
    this.file = file;
    this.fileNumber = fileNumber;
    this.directoryId = directoryId;
    this.sizeBytes = Blocks.alignDown(file.getSize());
    this.buffer = buffer.limit(0);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns null unless a header that was written under this file number is at the position. */
  @Nullable BatchHeader readHeader(long position) throws IOException {
    if (position >= sizeBytes) {
      return null;
    }
    readBytes(position, headerBytes);
    return BatchHeader.decode(headerBytes, directoryId, fileNumber);
  }

  /** Returns the payload of the batch at {@code position}, or null if it fails verification. */
  @Nullable ByteBuffer readPayload(long position, BatchHeader header) throws IOException {
    int payloadBytes = header.payloadBytes();
    if (payloadBytes < 0 || position + BatchHeader.getBatchBytes(payloadBytes) > sizeBytes) {
      return null;
    }
    byte[] batch = new byte[BatchHeader.BYTES + payloadBytes + Integer.BYTES];
    readBytes(position, batch);
    CRC32C checksum = new CRC32C();
    checksum.update(batch, 0, BatchHeader.FIELD_BYTES);
    checksum.update(batch, BatchHeader.BYTES, payloadBytes);
    int storedChecksum = ByteBuffer.wrap(batch).getInt(batch.length - Integer.BYTES);
    return storedChecksum == (int) checksum.getValue()
        ? ByteBuffer.wrap(batch, BatchHeader.BYTES, payloadBytes)
        : null;
  }

  /**
   * Returns the position of a batch that follows that of {@code sequence} at {@code position}, or
   * -1. A torn batch can contain a copy of this very file, whose headers have lower sequence
   * numbers.
   */
  long findHeaderAfter(long position, long sequence) throws IOException {
    for (long next = position + BLOCK_BYTES; next < sizeBytes; next += BLOCK_BYTES) {
      BatchHeader header = readHeader(next);
      if (header != null && header.firstSequence() > sequence) {
        return next;
      }
    }
    return -1;
  }

  private void readBytes(long position, byte[] target) throws IOException {
    for (int copiedBytes = 0; copiedBytes < target.length; ) {
      long next = position + copiedBytes;
      if (next < bufferPosition || next >= bufferPosition + buffer.limit()) {
        fillBuffer(Blocks.alignDown(next));
      }
      int start = (int) (next - bufferPosition);
      int byteCount = Math.min(target.length - copiedBytes, buffer.limit() - start);
      buffer.get(start, target, copiedBytes, byteCount);
      copiedBytes += byteCount;
    }
  }

  private void fillBuffer(long position) throws IOException {
    bufferPosition = position;
    buffer.clear().limit((int) Math.min(buffer.capacity(), sizeBytes - position));
    if (!Blocks.tryRead(file, position, buffer)) {
      // Zeros replace only the unreadable blocks, which then count as damaged ones.
      for (int start = 0; start < buffer.limit(); start += BLOCK_BYTES) {
        if (!Blocks.tryRead(file, position + start, buffer.slice(start, BLOCK_BYTES))) {
          buffer.put(start, new byte[BLOCK_BYTES]);
        }
      }
    }
  }
}
