package io.flotilla.kafka.network;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes tasks from one thread to another, in order. The tasks that the source thread submits
 * before it returns to its own task queue cost one wake-up of the target thread together.
 */
final class BurstQueue implements Executor {
  private static final Logger LOGGER = LoggerFactory.getLogger(BurstQueue.class);

  private final Executor sourceThread;
  private final Executor targetThread;
  private final Runnable handOverTask = this::handOverBurst;
  private List<Runnable> tasks = new ArrayList<>();

  BurstQueue(Executor sourceThread, Executor targetThread) {
    this.sourceThread = sourceThread;
    this.targetThread = targetThread;
  }

  /** Must be called on the source thread. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      submitUnlessStopped(sourceThread, handOverTask);
    }
  }

  private void handOverBurst() {
    List<Runnable> burst = tasks;
    tasks = new ArrayList<>(burst.size());
    submitUnlessStopped(targetThread, () -> burst.forEach(Runnable::run));
  }

  /** The two threads stop at different times, and no client is left to answer afterwards. */
  static void submitUnlessStopped(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task during shutdown", e);
    }
  }
}
