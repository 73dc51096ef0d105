package io.flotilla.simulated;

import io.flotilla.common.runtime.IoExecutor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs each task atomically after a random latency. The callback follows after a further delay, so
 * a process can die between an effect and its callback, and the next task can run before it.
 */
public final class SimulatedIoExecutor implements IoExecutor {
  private static final Latency CALLBACK_LATENCY = new Latency(1_000, 100_000);

  private final String name;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
  private Latency latency;
  private boolean stalled;
  private boolean taskScheduled;

  SimulatedIoExecutor(
      String name, SimulatedProcess process, RandomGenerator random, Latency latency) {
    this.name = name;
    this.process = process;
    this.random = random;
    this.latency = latency;
  }

  public String getName() {
    return name;
  }

  public void setLatency(Latency latency) {
    this.latency = latency;
  }

  /** While stalled, no task runs. Callbacks of finished tasks are still delivered. */
  public void setStalled(boolean stalled) {
    this.stalled = stalled;
    scheduleNextTask();
  }

  /** Returns whether every submitted task and its callback have run. */
  public boolean isIdle() {
    return tasks.isEmpty() && callbacks.isEmpty();
  }

  @Override
  public <T> void submit(IoTask<T> task, Consumer<T> callback) {
    tasks.add(() -> process.runBlocking(() -> runTask(task, callback)));
    scheduleNextTask();
  }

  private <T> T runTask(IoTask<T> task, Consumer<T> callback) throws IOException {
    T result = task.run();
    callbacks.add(() -> callback.accept(result));
    process.schedule(CALLBACK_LATENCY.drawNanos(random), () -> callbacks.remove().run());
    return result;
  }

  private void scheduleNextTask() {
    if (!taskScheduled && !stalled && !tasks.isEmpty()) {
      taskScheduled = true;
      process.schedule(latency.drawNanos(random), this::runNextTask);
    }
  }

  private void runNextTask() {
    taskScheduled = false;
    if (!stalled) {
      tasks.remove().run();
      scheduleNextTask();
    }
  }
}
