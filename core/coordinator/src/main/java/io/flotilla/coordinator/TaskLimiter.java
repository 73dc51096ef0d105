package io.flotilla.coordinator;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** Limits how many asynchronous tasks are active. The others start in the order of submission. */
final class TaskLimiter {
  private final int maxActiveCount;
  private final Set<Runnable> activeTasks = new HashSet<>();
  private final SequencedSet<Runnable> queuedTasks = new LinkedHashSet<>();

  TaskLimiter(int maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
  }

  /** {@code task} is active from its start until {@link #removeTask}. */
  void submitTask(Runnable task) {
    queuedTasks.add(task);
    startNextTask();
  }

  /** Removes {@code task}, whether it is active or queued. */
  void removeTask(Runnable task) {
    queuedTasks.remove(task);
    activeTasks.remove(task);
    startNextTask();
  }

  private void startNextTask() {
    if (activeTasks.size() < maxActiveCount && !queuedTasks.isEmpty()) {
      Runnable task = queuedTasks.removeFirst();
      activeTasks.add(task);
      task.run();
    }
  }
}
