package io.flotilla.node.move;

import io.flotilla.common.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Runs loops one after another in short tasks of the node thread, so that appends run between. */
final class SlicedWork {
  static final int ITERATIONS_PER_TASK = 256;

  private record Loop<T>(Iterator<T> items, Consumer<T> body) {
    void runIteration() {
      body.accept(items.next());
    }
  }

  private final Scheduler scheduler;
  private final ArrayDeque<Loop<?>> loops = new ArrayDeque<>();

  SlicedWork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Appends a loop over the present {@code items}. */
  <T> void addLoop(Collection<T> items, Consumer<T> body) {
    loops.add(new Loop<>(List.copyOf(items).iterator(), body));
  }

  void addStep(Runnable step) {
    addLoop(List.of(step), Runnable::run);
  }

  boolean isFinished() {
    return loops.isEmpty();
  }

  void cancel() {
    loops.clear();
  }

  void runAtOnce() {
    runIterations(Long.MAX_VALUE);
  }

  /** Runs the first slice before it returns. */
  void runInSlices() {
    runIterations(ITERATIONS_PER_TASK);
    if (!isFinished()) {
      scheduler.execute(this::runInSlices);
    }
  }

  private void runIterations(long maxCount) {
    for (long count = 0; count < maxCount && !loops.isEmpty(); count++) {
      if (loops.element().items.hasNext()) {
        loops.element().runIteration();
      } else {
        loops.remove();
      }
    }
  }
}
