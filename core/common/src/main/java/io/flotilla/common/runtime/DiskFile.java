package io.flotilla.common.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. All operations block. */
public interface DiskFile extends Closeable {
  int BLOCK_BYTES = 4096;

  /** Fills {@code target} from {@code position}; it keeps remaining space only at end of file. */
  void read(long position, ByteBuffer target) throws IOException;

  /** Writes all remaining bytes of {@code source} at {@code position}. */
  void write(long position, ByteBuffer source) throws IOException;

  long getSize() throws IOException;

  void truncate(long sizeBytes) throws IOException;

  /** Makes the contents and the size durable (fdatasync). */
  void sync() throws IOException;
}
