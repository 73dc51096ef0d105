package io.flotilla.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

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
  private static final int O_RDONLY_CLOEXEC = 0x80000;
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
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private static final MethodHandle SYNCFS =
      linkFunction("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT), CAPTURE_ERRNO);

  interface FileCall {
    /** Returns false after an error, which is then in {@code state}. */
    boolean callFunction(MemorySegment state, int descriptor) throws Throwable;
  }

  private Libc() {}

  /** Syncs the whole file system that contains {@code path}. */
  static void syncFileSystem(Path path) throws IOException {
    callWithFile(
        path, "sync", (state, descriptor) -> (int) SYNCFS.invokeExact(state, descriptor) == 0);
  }

  /** Passes a read-only descriptor of {@code path} to {@code call}. Errors name {@code verb}. */
  static void callWithFile(Path path, String verb, FileCall call) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int descriptor =
          (int) OPEN.invokeExact(state, arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (descriptor < 0) {
        throw getErrno(state) == ENOENT
            ? new NoSuchFileException(path.toString())
            : new IOException("Cannot open %s: errno=%d".formatted(path, getErrno(state)));
      }
      try {
        if (!call.callFunction(state, descriptor)) {
          throw new IOException("Cannot %s %s: errno=%d".formatted(verb, path, getErrno(state)));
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

  private static int getErrno(MemorySegment state) {
    return (int) ERRNO.get(state, 0L);
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
