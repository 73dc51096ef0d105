package io.flotilla.simulator.workload;

import org.jspecify.annotations.Nullable;

/** A source of requests that runs alongside any other workloads and faults. */
public interface Workload {
  void start();

  /** Starts nothing new, but completes what has been started. */
  void stop();

  /** After {@link #stop}: describes unfinished work, or returns null if there is none. */
  @Nullable String findPendingWork();
}
