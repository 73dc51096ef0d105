package io.flotilla.catalog.controller;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Counts the returns of nodes that were gone without a graceful stop. Each failure of a leader
 * stalls its group, so such a node waits longer each time before it gets leaderships back.
 */
final class FlappingNodes {
  private static final int DELAY_GROWTH_FACTOR = 4;
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The time without a failure after which the count begins again. */
  private static final long RESET_NANOS = 2 * MAX_DELAY_NANOS;

  private record History(int failureCount, long lastReturnNanos) {}

  private final Map<Integer, History> histories = new HashMap<>();

  /** The count begins with a failure of a leader, because that of a follower stalls nothing. */
  void recordReturn(int nodeId, boolean wasLeading, long nowNanos) {
    int previousCount = countFailures(nodeId, nowNanos);
    if (wasLeading || previousCount > 0) {
      histories.put(nodeId, new History(previousCount + 1, nowNanos));
    }
  }

  void forgetFailures(IntPredicate matchesNodeId) {
    histories.keySet().removeIf(matchesNodeId::test);
  }

  int countFailures(int nodeId, long nowNanos) {
    History history = histories.get(nodeId);
    return history == null || nowNanos - history.lastReturnNanos() >= RESET_NANOS
        ? 0
        : history.failureCount();
  }

  /** Returns how long the node must have served to get a leadership. One failure adds nothing. */
  long getDelayNanos(int nodeId, long minDelayNanos, long nowNanos) {
    double factor = Math.pow(DELAY_GROWTH_FACTOR, Math.max(0, countFailures(nodeId, nowNanos) - 1));
    return (long) Math.min(factor * minDelayNanos, (double) MAX_DELAY_NANOS);
  }
}
