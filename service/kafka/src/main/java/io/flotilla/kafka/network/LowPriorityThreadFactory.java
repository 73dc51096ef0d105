package io.flotilla.kafka.network;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Creates threads that get a third of the CPU time of others with which they share a processor. The
 * JVM ignores {@link Thread#setPriority} on Linux, where {@code nice} affects the calling thread.
 */
public final class LowPriorityThreadFactory extends DefaultThreadFactory {
  /** A starved thread would also delay safepoints (journal/decisions/handshake-loops.md). */
  private static final int NICE_INCREMENT = 5;

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static final MethodHandle NICE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.ofVoid(JAVA_INT));

  public LowPriorityThreadFactory(String poolName) {
    super(poolName);
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(
        () -> {
          lowerPriority();
          task.run();
        });
  }

  /** Needs no privilege, and the priority is no precondition, so the result is not read. */
  private static void lowerPriority() {
    try {
      NICE.invokeExact(NICE_INCREMENT);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call nice: increment=" + NICE_INCREMENT, e);
    }
  }
}
