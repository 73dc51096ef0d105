package io.flotilla.server.disk;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Reads without readahead, which the JDK cannot turn off. The kernel reads ahead by megabytes, and
 * a WAL write waits behind all of them (journal/experiments/history-reads.md).
 */
final class ExactReader {
  /** The most that one thread has queued at the device. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final int POSIX_FADV_RANDOM = 1;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final MethodHandle FADVISE =
      Libc.linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final ThreadLocal<MemorySegment> CHUNKS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(CHUNK_BYTES));

  /** A larger read saves few calls, and delays the WAL for longer. */
  private static final int DIRECT_CHUNK_BYTES = 640 << 10;

  private static final ThreadLocal<MemorySegment> DIRECT_CHUNKS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(DIRECT_CHUNK_BYTES, BLOCK_BYTES));

  private ExactReader() {}

  /** See {@link io.flotilla.common.runtime.Disk#readRange}. */
  static void readRange(Path path, long position, ByteBuffer target) throws IOException {
    try {
      Libc.callWithFile(
          path,
          Libc.O_RDONLY,
          "read",
          (state, descriptor) -> {
            // Only advice: after a failure the result is the same.
            int _ = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM);
            return readChunks(state, descriptor, position, target);
          });
    } catch (NoSuchFileException _) {
      // An absent file counts as empty.
    }
  }

  /** See {@link io.flotilla.common.runtime.Disk#readUncachedRange}. */
  static void readUncachedRange(Path path, long position, ByteBuffer target) throws IOException {
    try {
      Libc.callWithFile(
          path,
          Libc.O_RDONLY | Libc.O_DIRECT,
          "read",
          (state, descriptor) -> readAlignedChunks(state, descriptor, position, target));
    } catch (NoSuchFileException _) {
      // An absent file counts as empty.
    }
  }

  /** See {@link io.flotilla.common.runtime.Disk#evictCache}. */
  static void evictCache(Path path) throws IOException {
    try {
      Libc.callWithFile(
          path,
          Libc.O_RDONLY,
          "evict",
          // It fails only for invalid arguments, and never returns a negative value.
          (_, descriptor) -> (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
    } catch (NoSuchFileException _) {
      // The next read reports the loss.
    }
  }

  /** Like {@link #readChunks}, in whole blocks. */
  private static long readAlignedChunks(
      MemorySegment state, int descriptor, long position, ByteBuffer target) throws Throwable {
    MemorySegment chunk = DIRECT_CHUNKS.get();
    for (long nextPosition = position; target.hasRemaining(); ) {
      long skippedBytes = nextPosition % BLOCK_BYTES;
      long blockCount = Math.ceilDiv(skippedBytes + target.remaining(), BLOCK_BYTES);
      long lengthBytes = Math.min(DIRECT_CHUNK_BYTES, blockCount * BLOCK_BYTES);
      long readBytes =
          (long)
              Libc.PREAD.invokeExact(
                  state, descriptor, chunk, lengthBytes, nextPosition - skippedBytes);
      if (readBytes <= skippedBytes) {
        return readBytes;
      }
      long copiedBytes = Math.min(readBytes - skippedBytes, target.remaining());
      target.put(chunk.asSlice(skippedBytes, copiedBytes).asByteBuffer());
      nextPosition += copiedBytes;
    }
    return 0;
  }

  /** Returns -1 after an error, which is then in {@code state}. */
  private static long readChunks(
      MemorySegment state, int descriptor, long position, ByteBuffer target) throws Throwable {
    MemorySegment chunk = CHUNKS.get();
    for (long nextPosition = position; target.hasRemaining(); ) {
      long lengthBytes = Math.min(CHUNK_BYTES, target.remaining());
      long readBytes =
          (long) Libc.PREAD.invokeExact(state, descriptor, chunk, lengthBytes, nextPosition);
      if (readBytes <= 0) {
        return readBytes;
      }
      target.put(chunk.asSlice(0, readBytes).asByteBuffer());
      nextPosition += readBytes;
    }
    return 0;
  }
}
