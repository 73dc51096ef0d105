package io.flotilla.storage.reserve;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a task that throws {@link ReserveExhaustedException} until it succeeds. Later tasks wait,
 * so for the node thread a full disk is a stalled one.
 */
final class RetryingExecutor implements IoExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryingExecutor.class);
  private static final long RETRY_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final IoExecutor executor;
  private final Scheduler scheduler;

  /**
   * Each task returns its action for the node thread. Unless the queue is empty, exactly one call
   * of {@link #runFirstTask} is pending or running. Owned by the thread of {@code executor}.
   */
  private final ArrayDeque<IoTask<Runnable>> tasks = new ArrayDeque<>();

  /**
   * No task runs before the node thread has finished its current one. So none takes the space that
   * is reserved for the start of the node.
   */
  RetryingExecutor(IoExecutor executor, Scheduler scheduler) {
    this.executor = executor;
    this.scheduler = scheduler;
    tasks.add(() -> () -> {});
    scheduler.execute(this::submitFirstTask);
  }

  @Override
  public <T> void submit(IoTask<T> task, Consumer<T> callback) {
    executor.submit(() -> addTask(task, callback), Runnable::run);
  }

  private <T> Runnable addTask(IoTask<T> task, Consumer<T> callback) throws IOException {
    tasks.add(
        () -> {
          T result = task.run();
          return () -> callback.accept(result);
        });
    return tasks.size() == 1 ? runFirstTask() : () -> {};
  }

  private void submitFirstTask() {
    executor.submit(this::runFirstTask, Runnable::run);
  }

  private Runnable runFirstTask() throws IOException {
    Runnable completion;
    try {
      completion = tasks.element().run();
    } catch (ReserveExhaustedException e) {
      LOGGER.warn("The reserve is used up, so a write waits for space: cause={}", e.getMessage());
      return () -> scheduler.schedule(RETRY_INTERVAL_NANOS, this::submitFirstTask);
    }
    tasks.remove();
    if (tasks.isEmpty()) {
      return completion;
    }
    return () -> {
      submitFirstTask();
      completion.run();
    };
  }
}
