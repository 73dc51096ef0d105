package io.flotilla.storage.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A read of stored bytes in two parts: the node thread copies what is buffered, and an I/O thread
 * reads the rest, which is in the file.
 */
final class RangeRead {
  private final StoredSegment segment;
  private final long position;
  private final int fileBytes;
  private final byte[] buffered;

  RangeRead(StoredSegment segment, long position, int lengthBytes) {
    this.segment = segment;
    this.position = position;
    this.fileBytes = Math.clamp(segment.tail.getStartPosition() - position, 0, lengthBytes);
    this.buffered = new byte[lengthBytes - fileBytes];
    segment.tail.copyTo(position + fileBytes, buffered);
  }

  boolean isBlocking() {
    return fileBytes > 0;
  }

  /** Returns the unverified bytes. */
  byte[] readBytes(SegmentFiles files) {
    if (!isBlocking()) {
      return buffered;
    }
    return readInto(files, new byte[getLengthBytes()]);
  }

  int getLengthBytes() {
    return fileBytes + buffered.length;
  }

  /** Puts the unverified bytes at the start of {@code bytes}, and returns that array. */
  byte[] readInto(SegmentFiles files, byte[] bytes) {
    copyBytes(files, bytes, 0, /* cached= */ true);
    return bytes;
  }

  /** Puts the unverified bytes at {@code startIndex} of {@code bytes}. */
  void copyBytes(SegmentFiles files, byte[] bytes, int startIndex, boolean cached) {
    if (isBlocking()) {
      ByteBuffer target = ByteBuffer.wrap(bytes, startIndex, fileBytes);
      files.read(segment, position, target, cached);
      Arrays.fill(bytes, target.position(), target.limit(), (byte) 0);
    }
    System.arraycopy(buffered, 0, bytes, startIndex + fileBytes, buffered.length);
  }
}
