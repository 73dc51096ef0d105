package io.flotilla.common.runtime;

/** The node thread, which owns all protocol state, and its clocks. */
public interface Scheduler {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, if it has not run yet. Called on the node thread. */
    void cancel();
  }

  /** Returns monotonic time. Only differences are meaningful. An I/O task can call it too. */
  long getNanoTime();

  /** Returns milliseconds since the Unix epoch. The value can jump in both directions. */
  long getWallClockMillis();

  /**
   * Runs {@code task} on the node thread after the tasks and messages that are already queued.
   * Callable from any thread.
   */
  void execute(Runnable task);

  /** Runs {@code task} once on the node thread after {@code delayNanos}. */
  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} every {@code intervalNanos} until the node stops. The first run can come
   * sooner.
   */
  default void scheduleRepeatedly(long intervalNanos, Runnable task) {
    schedule(
        intervalNanos,
        () -> {
          task.run();
          scheduleRepeatedly(intervalNanos, task);
        });
  }
}
