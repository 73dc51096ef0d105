package io.flotilla.storage.file;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;

import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Alignment for direct I/O, and checksums of fixed-size structures. */
public final class Blocks {
  private static final Logger LOGGER = LoggerFactory.getLogger(Blocks.class);

  private Blocks() {}

  public static long alignUp(long byteCount) {
    return alignDown(byteCount + BLOCK_BYTES - 1);
  }

  public static long alignDown(long byteCount) {
    return byteCount & -BLOCK_BYTES;
  }

  /** Returns a zeroed, direct and aligned buffer. */
  public static ByteBuffer allocateBuffer(int capacityBytes) {
    return ByteBuffer.allocateDirect(capacityBytes + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES);
  }

  /** Stores the CRC32C of the preceding bytes in the last four bytes of {@code bytes}. */
  public static void writeChecksum(byte[] bytes) {
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, computeChecksum(bytes));
  }

  public static boolean hasValidChecksum(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES) == computeChecksum(bytes);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  /** Like {@link DiskFile#read}, but returns false instead of failing for a damaged sector. */
  public static boolean tryRead(DiskFile file, long position, ByteBuffer target)
      throws IOException {
    try {
      file.read(position, target);
      return true;
    } catch (IOException e) {
      if (!IoErrors.isUnreadable(e)) {
        throw e;
      }
      LOGGER.warn("Cannot read a file: position={} cause={}", position, e.toString());
      return false;
    }
  }
}
