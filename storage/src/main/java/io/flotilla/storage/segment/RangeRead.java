package io.flotilla.storage.segment;

import java.nio.ByteBuffer;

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
    byte[] bytes = new byte[fileBytes + buffered.length];
    files.read(segment, position, ByteBuffer.wrap(bytes, 0, fileBytes));
    System.arraycopy(buffered, 0, bytes, fileBytes, buffered.length);
    return bytes;
  }
}
