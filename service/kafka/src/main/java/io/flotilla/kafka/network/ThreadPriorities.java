package io.flotilla.kafka.network;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Changes the nice values of threads. The JVM ignores {@link Thread#setPriority} on Linux. */
public final class ThreadPriorities {
  /** The thread ID that stands for the calling thread. */
  static final int CURRENT_THREAD_ID = 0;

  /** On Linux, this selects one thread. */
  private static final int PRIO_PROCESS = 0;

  private static final MethodHandle GET_PRIORITY =
      findFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle SET_PRIORITY =
      findFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private ThreadPriorities() {}

  /**
   * Adds {@code niceIncrement} to the nice value of the thread with the kernel's {@code threadId}.
   * That needs no privilege, and a priority is no precondition, so the result is not read.
   */
  public static void lowerPriority(int threadId, int niceIncrement) {
    try {
      int niceValue = (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, threadId);
      var _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue + niceIncrement);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call setpriority: threadId=" + threadId, e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
