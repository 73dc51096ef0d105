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
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Calls the file functions of the C library that the JDK does not offer. */
final class Libc {
  // The values of Linux on x86-64 and AArch64.
  static final int O_RDONLY = 0;
  static final int O_RDWR = 2;
  static final int O_DIRECT = "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int ENOENT = 2;

  static final Linker.Option CAPTURE_ERRNO = Linker.Option.captureCallState("errno");
  private static final VarHandle ERRNO =
      Linker.Option.captureStateLayout().varHandle(MemoryLayout.PathElement.groupElement("errno"));

  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          CAPTURE_ERRNO,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), CAPTURE_ERRNO);
  private static final MethodHandle FALLOCATE =
      linkFunction(
          "posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle STRERROR =
      linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
  private static final MethodHandle SYNCFS =
      linkFunction("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT), CAPTURE_ERRNO);

  /** The signature of pread and pwrite. */
  static final FunctionDescriptor TRANSFER_DESCRIPTOR =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);

  static final MethodHandle PREAD = linkFunction("pread", TRANSFER_DESCRIPTOR, CAPTURE_ERRNO);

  interface NativeCall {
    long callFunction() throws Throwable;
  }

  interface FileCall {
    /** Returns a negative value after an error, which is then in {@code state}. */
    long callFunction(MemorySegment state, int descriptor) throws Throwable;
  }

  /** A failed call. Like those of the JDK, its message has the C library's text for the error. */
  static final class ErrnoException extends IOException {
    final int errno;

    private ErrnoException(Path path, String verb, int errno, String description) {
      super("Cannot %s %s: %s (errno=%d)".formatted(verb, path, description, errno));
      this.errno = errno;
    }
  }

  private Libc() {}

  /**
   * Syncs the whole file system that contains {@code path}, which is open as {@code descriptor}.
   */
  static void syncFileSystem(Path path, int descriptor) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      callFunction(path, "sync", state, () -> (int) SYNCFS.invokeExact(state, descriptor));
    }
  }

  static void allocateRange(Path path, long position, long lengthBytes) throws IOException {
    callWithFile(
        path,
        O_RDWR,
        "allocate",
        (_, descriptor) -> {
          int errno = (int) FALLOCATE.invokeExact(descriptor, position, lengthBytes);
          if (errno != 0) {
            throw createException(path, "allocate", errno);
          }
          return 0;
        });
  }

  /** Passes a descriptor of {@code path} to {@code call}. Errors name {@code verb}. */
  static void callWithFile(Path path, int flags, String verb, FileCall call) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int descriptor = openFile(path, flags);
      try {
        callFunction(path, verb, state, () -> call.callFunction(state, descriptor));
      } finally {
        closeFile(path, state, descriptor);
      }
    }
  }

  /** Returns a descriptor of the existing file {@code path}. */
  static int openFile(Path path, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment name = arena.allocateFrom(path.toString());
      NativeCall call = () -> (int) OPEN.invokeExact(state, name, flags | O_CLOEXEC);
      return Descriptors.openWhenAvailable(() -> (int) callFunction(path, "open", state, call));
    }
  }

  static void closeFile(Path path, MemorySegment state, int descriptor) throws IOException {
    callFunction(path, "close", state, () -> (int) CLOSE.invokeExact(state, descriptor));
  }

  /**
   * Returns the result of {@code call} or, if it is negative, throws the error in {@code state}.
   */
  static long callFunction(Path path, String verb, MemorySegment state, NativeCall call)
      throws IOException {
    try {
      long result = call.callFunction();
      if (result < 0) {
        throw createException(path, verb, (int) ERRNO.get(state, 0L));
      }
      return result;
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call threw a checked exception", e);
    }
  }

  @SuppressWarnings("restricted") // The result of strerror is a NUL-terminated string.
  private static IOException createException(Path path, String verb, int errno) throws Throwable {
    if (errno == ENOENT) {
      return new NoSuchFileException(path.toString());
    }
    MemorySegment description = (MemorySegment) STRERROR.invokeExact(errno);
    return new ErrnoException(
        path, verb, errno, description.reinterpret(Integer.MAX_VALUE).getString(0));
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
