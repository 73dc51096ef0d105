package io.flotilla.simulated;

import io.flotilla.common.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** A scheduled task. Events with equal times run in creation order. */
final class Event implements Comparable<Event>, Scheduler.Timer {
  final long timeNanos;
  private final long sequenceNumber;
  private final @Nullable SimulatedProcess process;
  private @Nullable Runnable task;

  Event(long timeNanos, long sequenceNumber, @Nullable SimulatedProcess process, Runnable task) {
    this.timeNanos = timeNanos;
    this.sequenceNumber = sequenceNumber;
    this.process = process;
    this.task = task;
  }

  @Override
  public void cancel() {
    task = null;
  }

  @Override
  public int compareTo(Event other) {
    return timeNanos != other.timeNanos
        ? Long.compare(timeNanos, other.timeNanos)
        : Long.compare(sequenceNumber, other.sequenceNumber);
  }

  void run() {
    if (task == null) {
      return;
    }
    if (process == null) {
      task.run();
    } else {
      process.dispatchEvent(this, task);
    }
  }
}
