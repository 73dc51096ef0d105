package io.flotilla.common.runtime;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Runs loops one after another in short tasks of the node thread, so that appends run between. */
public final class SlicedWork {
  public static final int ITERATIONS_PER_TASK = 256;

  private record Loop<T>(Iterator<T> items, ToIntFunction<T> body) {
    int runIteration() {
      return body.applyAsInt(items.next());
    }
  }

  private final Scheduler scheduler;
  private final ArrayDeque<Loop<?>> loops = new ArrayDeque<>();

  public SlicedWork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Appends a loop over the present {@code items}. */
  public <T> void addLoop(Collection<T> items, Consumer<T> body) {
    addNestedLoop(
        items,
        item -> {
          body.accept(item);
          return 0;
        });
  }

  /** Like {@link #addLoop}. {@code body} returns the iteration count of its own loops. */
  public <T> void addNestedLoop(Collection<T> items, ToIntFunction<T> body) {
    loops.add(new Loop<>(List.copyOf(items).iterator(), body));
  }

  public void addStep(Runnable step) {
    addLoop(List.of(step), Runnable::run);
  }

  public boolean isFinished() {
    return loops.isEmpty();
  }

  public void cancel() {
    loops.clear();
  }

  /** Runs the first slice before it returns. */
  public void runInSlices() {
    for (int count = 0; count < ITERATIONS_PER_TASK && !isFinished(); ) {
      if (loops.element().items.hasNext()) {
        count += 1 + loops.element().runIteration();
      } else {
        loops.remove();
      }
    }
    if (!isFinished()) {
      // Netty runs 64 tasks of execute() before it reads the sockets, but only timers that are due.
      scheduler.schedule(0, this::runInSlices);
    }
  }
}
