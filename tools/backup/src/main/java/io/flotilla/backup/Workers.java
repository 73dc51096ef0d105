package io.flotilla.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Runs tasks on one thread each. The first failure interrupts the others. */
final class Workers {
  private static final long REPORT_INTERVAL_MILLIS = 200;

  /** The work of one thread. */
  interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  private Workers() {}

  /**
   * Returns at most {@code workerCount} lists of about equal total size, each with its largest item
   * first. A copy lasts as long as its slowest worker, and a few partitions have most records.
   */
  static <T> List<List<T>> divideWork(List<T> items, ToLongFunction<T> getSize, int workerCount) {
    record Share<T>(List<T> items, long size) {}
    var shares = new PriorityQueue<Share<T>>(Comparator.comparingLong(Share::size));
    for (T item : items.stream().sorted(Comparator.comparingLong(getSize).reversed()).toList()) {
      Share<T> share =
          shares.size() < workerCount ? new Share<>(new ArrayList<>(), 0) : shares.remove();
      share.items.add(item);
      // Empty items are spread too.
      shares.add(new Share<>(share.items, share.size + getSize.applyAsLong(item) + 1));
    }
    return shares.stream().map(Share::items).toList();
  }

  /** Calls {@code reporter} periodically, and returns when all threads have ended. */
  static void runTasks(List<? extends Task> tasks, Runnable reporter)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var completions = new ExecutorCompletionService<Task>(executor);
      for (Task task : tasks) {
        var _ =
            completions.submit(
                () -> {
                  task.runTask();
                  return task;
                });
      }
      try {
        for (int pendingCount = tasks.size(); pendingCount > 0; ) {
          Future<Task> completed = completions.poll(REPORT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
          if (completed != null) {
            completed.get();
            pendingCount--;
          }
          reporter.run();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof IOException cause) {
          throw cause;
        }
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
