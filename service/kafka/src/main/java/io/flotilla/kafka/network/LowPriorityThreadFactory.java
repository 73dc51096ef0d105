package io.flotilla.kafka.network;

import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates threads that get a third of the CPU time of others with which they share a processor. */
public final class LowPriorityThreadFactory extends DefaultThreadFactory {
  /** A starved thread would also delay safepoints (journal/decisions/handshake-loops.md). */
  private static final int NICE_INCREMENT = 5;

  public LowPriorityThreadFactory(String poolName) {
    super(poolName);
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(
        () -> {
          ThreadPriorities.lowerPriority(ThreadPriorities.CURRENT_THREAD_ID, NICE_INCREMENT);
          task.run();
        });
  }
}
