package io.flotilla.storage.wal;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Alignment for direct I/O, and checksums of fixed-size structures. */
final class Blocks {
  private Blocks() {}

  static long alignUp(long byteCount) {
    return alignDown(byteCount + BLOCK_BYTES - 1);
  }

  static long alignDown(long byteCount) {
    return byteCount & -BLOCK_BYTES;
  }

  /** Returns a zeroed, direct and aligned buffer. */
  static ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocateDirect(capacityBytes + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES);
  }

  /** Stores the CRC32C of the preceding bytes in the last four bytes of {@code bytes}. */
  static void writeChecksum(byte[] bytes) {
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, computeChecksum(bytes));
  }

  static boolean hasValidChecksum(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES) == computeChecksum(bytes);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
