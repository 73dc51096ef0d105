package io.flotilla.kafka;

import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import io.flotilla.coordinator.Coordinator;
import io.flotilla.coordinator.CoordinatorContext;
import io.flotilla.coordinator.CoordinatorLimits;
import io.flotilla.schema.FormatVersion;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs the production coordinator on an {@link InMemoryCluster}. */
final class InMemoryCoordinators {
  private record ExecutorScheduler(ScheduledExecutorService executor) implements Scheduler {
    @Override
    public long getNanoTime() {
      return System.nanoTime();
    }

    @Override
    public long getWallClockMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public void execute(Runnable task) {
      executor.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      Future<?> future = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    }
  }

  private record StoppedClock() implements AgeClock {
    @Override
    public long getStartMillis() {
      return 0;
    }

    @Override
    public long getElapsedMillis(long startMillis) {
      return 0;
    }
  }

  private InMemoryCoordinators() {}

  static Coordinator startCoordinator(InMemoryCluster cluster, int nodeId) {
    return Coordinator.start(
        new CoordinatorContext(
            nodeId,
            new ExecutorScheduler(cluster.nodeThread),
            new StoppedClock(),
            new SplittableRandom(nodeId),
            cluster.createLogService(nodeId),
            /* trimmer= */ (_, _) -> {},
            cluster,
            cluster::getView,
            () -> FormatVersion.LATEST,
            CoordinatorLimits.DEFAULT));
  }
}
