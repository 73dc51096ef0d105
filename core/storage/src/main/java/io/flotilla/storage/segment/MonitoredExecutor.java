package io.flotilla.storage.segment;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import java.util.function.Consumer;

/** Measures how long an executor has had tasks and finished none. Owned by the node thread. */
final class MonitoredExecutor implements IoExecutor {
  private final IoExecutor executor;
  private final Scheduler scheduler;
  private int pendingTaskCount;
  private long progressNanos;

  MonitoredExecutor(IoExecutor executor, Scheduler scheduler) {
    this.executor = executor;
    this.scheduler = scheduler;
  }

  @Override
  public <T> void submit(IoTask<T> task, Consumer<T> callback) {
    if (pendingTaskCount++ == 0) {
      progressNanos = scheduler.getNanoTime();
    }
    executor.submit(
        task,
        result -> {
          pendingTaskCount--;
          progressNanos = scheduler.getNanoTime();
          callback.accept(result);
        });
  }

  long getBlockedNanos() {
    return pendingTaskCount == 0 ? 0 : scheduler.getNanoTime() - progressNanos;
  }
}
