package io.flotilla.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Reads through the page cache without readahead, which the JDK cannot turn off. The kernel reads
 * ahead by megabytes, and a WAL write waits behind all of them (journal/history-reads.md).
 */
final class ExactReader {
  /** The most that one thread has queued at the device. */
  private static final int CHUNK_BYTES = 256 << 10;

  // The values of Linux on x86-64 and AArch64.
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int ENOENT = 2;

  private static final Linker.Option CAPTURE_ERRNO = Linker.Option.captureCallState("errno");
  private static final VarHandle ERRNO =
      Linker.Option.captureStateLayout().varHandle(MemoryLayout.PathElement.groupElement("errno"));

  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          CAPTURE_ERRNO,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle FADVISE =
      linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle PREAD =
      linkFunction(
          "pread",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG),
          CAPTURE_ERRNO);
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private static final ThreadLocal<MemorySegment> CHUNKS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(CHUNK_BYTES));

  private ExactReader() {}

  /** See {@link io.flotilla.common.runtime.Disk#readRange}. */
  static void readRange(Path path, long position, ByteBuffer target) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int descriptor =
          (int) OPEN.invokeExact(state, arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (descriptor < 0) {
        if (getErrno(state) == ENOENT) {
          return;
        }
        throw new IOException("Cannot open %s: errno=%d".formatted(path, getErrno(state)));
      }
      try {
        // Only advice: after a failure the result is the same.
        int _ = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM);
        if (!readChunks(state, descriptor, position, target)) {
          throw new IOException("Cannot read %s: errno=%d".formatted(path, getErrno(state)));
        }
      } finally {
        int _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call threw a checked exception", e);
    }
  }

  /** Returns false after an error, which is then in {@code state}. */
  private static boolean readChunks(
      MemorySegment state, int descriptor, long position, ByteBuffer target) throws Throwable {
    MemorySegment chunk = CHUNKS.get();
    for (long nextPosition = position; target.hasRemaining(); ) {
      long lengthBytes = Math.min(CHUNK_BYTES, target.remaining());
      long readBytes =
          (long) PREAD.invokeExact(state, descriptor, chunk, lengthBytes, nextPosition);
      if (readBytes <= 0) {
        return readBytes == 0;
      }
      target.put(chunk.asSlice(0, readBytes).asByteBuffer());
      nextPosition += readBytes;
    }
    return true;
  }

  private static int getErrno(MemorySegment state) {
    return (int) ERRNO.get(state, 0L);
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
