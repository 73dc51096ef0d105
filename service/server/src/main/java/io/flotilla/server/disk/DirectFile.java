package io.flotilla.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A file that is opened with O_DIRECT. The kernel requires alignment to the device's sector size,
 * whereas a direct FileChannel requires the file system's block size, which can exceed {@link
 * #BLOCK_BYTES}. Calls are serialized, so that none uses the descriptor after its closure.
 */
final class DirectFile implements DiskFile {
  private static final int EINVAL = 22;
  private static final int SEEK_END = 2;

  private static final MethodHandle PWRITE =
      Libc.linkFunction("pwrite", Libc.TRANSFER_DESCRIPTOR, Libc.CAPTURE_ERRNO);
  private static final MethodHandle FDATASYNC =
      Libc.linkFunction("fdatasync", FunctionDescriptor.of(JAVA_INT, JAVA_INT), Libc.CAPTURE_ERRNO);
  private static final MethodHandle FTRUNCATE =
      Libc.linkFunction(
          "ftruncate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG), Libc.CAPTURE_ERRNO);
  private static final MethodHandle LSEEK =
      Libc.linkFunction(
          "lseek",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT),
          Libc.CAPTURE_ERRNO);

  private final Path path;
  private final int descriptor;
  private final Consumer<DiskFile> closeListener;
  private final MemorySegment state = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
  private boolean closed;

  /** Opens {@code path}, which must exist. */
  DirectFile(Path path, Consumer<DiskFile> closeListener) throws IOException {
    this.path = path;
    this.closeListener = closeListener;
    try {
      descriptor = Libc.openFile(path, Libc.O_RDWR | Libc.O_DIRECT);
    } catch (Libc.ErrnoException e) {
      if (e.errno != EINVAL) {
        throw e;
      }
      throw new IOException(
          ("The file system of %s does not support direct I/O (O_DIRECT)."
                  + " Put --data-directory on ext4 or XFS.")
              .formatted(path),
          e);
    }
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    for (long nextPosition = position; target.hasRemaining(); ) {
      int byteCount = transferBytes("read", Libc.PREAD, nextPosition, target);
      if (byteCount == 0 || byteCount % BLOCK_BYTES != 0) {
        // The file ends here, and a further read at an unaligned position would be refused.
        return;
      }
      nextPosition += byteCount;
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    for (long nextPosition = position; source.hasRemaining(); ) {
      nextPosition += transferBytes("write", PWRITE, nextPosition, source);
    }
  }

  @Override
  public long getSize() throws IOException {
    return callFunction("seek in", () -> (long) LSEEK.invokeExact(state, descriptor, 0L, SEEK_END));
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    if (sizeBytes < getSize()) {
      callFunction("truncate", () -> (int) FTRUNCATE.invokeExact(state, descriptor, sizeBytes));
    }
  }

  @Override
  public void sync() throws IOException {
    callFunction("sync", () -> (int) FDATASYNC.invokeExact(state, descriptor));
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      closeListener.accept(this);
      Libc.closeFile(path, state, descriptor);
    }
  }

  private int transferBytes(String verb, MethodHandle function, long position, ByteBuffer buffer)
      throws IOException {
    MemorySegment bytes = MemorySegment.ofBuffer(buffer);
    Libc.NativeCall call =
        () -> (long) function.invokeExact(state, descriptor, bytes, bytes.byteSize(), position);
    int byteCount = (int) callFunction(verb, call);
    buffer.position(buffer.position() + byteCount);
    return byteCount;
  }

  private synchronized long callFunction(String verb, Libc.NativeCall call) throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    return Libc.callFunction(path, verb, state, call);
  }
}
