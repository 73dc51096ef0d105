package io.flotilla.transfer;

import io.flotilla.common.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;

/** Remembers the nodes that did not answer, so that they are asked last. */
final class SourceHealth {
  /** A silent node costs one request timeout in this many. */
  private static final int PENALTY_TIMEOUT_COUNT = 10;

  private final Scheduler scheduler;
  private final long penaltyNanos;
  private final Int2LongMap failureNanos = new Int2LongOpenHashMap();

  SourceHealth(Scheduler scheduler, TransferOptions options) {
    this.scheduler = scheduler;
    this.penaltyNanos = PENALTY_TIMEOUT_COUNT * options.requestTimeoutNanos();
  }

  void recordOutcome(int nodeId, boolean answered) {
    if (answered) {
      failureNanos.remove(nodeId);
    } else {
      failureNanos.put(nodeId, scheduler.getNanoTime());
    }
  }

  boolean isHealthy(int nodeId) {
    return getRemainingPenaltyNanos(nodeId, scheduler.getNanoTime()) == 0;
  }

  /** Keeps the order of healthy nodes, and puts the others after them, oldest failure first. */
  List<Integer> sortByHealth(List<Integer> nodeIds) {
    long nowNanos = scheduler.getNanoTime();
    return nodeIds.stream()
        .sorted(Comparator.comparingLong(nodeId -> getRemainingPenaltyNanos(nodeId, nowNanos)))
        .toList();
  }

  private long getRemainingPenaltyNanos(int nodeId, long nowNanos) {
    return failureNanos.containsKey(nodeId)
        ? Math.max(0, failureNanos.get(nodeId) + penaltyNanos - nowNanos)
        : 0;
  }
}
