package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines an exception to the controller's task that has thrown it. Every leader sees the same
 * replicated state, so a stop of the process would stop each successor too. The controller changes
 * that state only by proposals, so an unfinished task leaves it intact.
 */
final class ControllerFailures {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerFailures.class);

  /** A failure that repeats within this time stays a problem, and is not logged again. */
  private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

  private final Scheduler scheduler;
  private final Map<String, Long> lastNanosByDescription = new TreeMap<>();

  ControllerFailures(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void runGuarded(Runnable task) {
    runGuarded(task, _ -> {});
  }

  void runGuarded(Runnable task, Consumer<AdminResponse.Failure> onFailure) {
    try {
      task.run();
    } catch (RuntimeException e) {
      onFailure.accept(recordFailure(e));
    }
  }

  /** Returns the answer to a request that {@code cause} has ended. */
  AdminResponse.Failure recordFailure(RuntimeException cause) {
    removeExpiredFailures();
    if (lastNanosByDescription.put(cause.toString(), scheduler.getNanoTime()) == null) {
      LOGGER.error("A task of the controller failed: cause={}", cause.toString(), cause);
    }
    return new AdminResponse.Failure(AdminResponse.FailureKind.REFUSED, describeFailure(cause));
  }

  List<String> listRecentFailures() {
    removeExpiredFailures();
    return lastNanosByDescription.keySet().stream()
        .map(ControllerFailures::describeFailure)
        .toList();
  }

  private void removeExpiredFailures() {
    long nowNanos = scheduler.getNanoTime();
    lastNanosByDescription.values().removeIf(lastNanos -> nowNanos - lastNanos > RETENTION_NANOS);
  }

  private static String describeFailure(Object cause) {
    return "The catalog's leader failed with an internal error, whose stack trace is in its log: "
        + cause;
  }
}
