package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogState;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.Member;
import java.util.List;

/**
 * Detects that so many nodes have failed that they likely share a cause, such as the power of their
 * zone, which copying would not cure. No failed node is replaced automatically during an outage.
 */
final class OutageDetector {
  private static final double MAX_FAILED_FRACTION = 0.2;

  private final CatalogState state;
  private final Scheduler scheduler;
  private final NodeMonitor nodes;
  private final StallMonitor stalls;
  private final long gracePeriodNanos;

  private boolean outage;
  private long gracePeriodEndNanos;

  OutageDetector(
      CatalogState state,
      ControllerEnvironment environment,
      NodeMonitor nodes,
      StallMonitor stalls) {
    this.state = state;
    this.scheduler = environment.scheduler();
    this.nodes = nodes;
    this.stalls = stalls;
    this.gracePeriodNanos = environment.tuning().blockingTimeoutNanos();
    this.gracePeriodEndNanos = scheduler.getNanoTime();
  }

  boolean isOutage() {
    return outage;
  }

  /** Includes a grace period, because the nodes of an outage do not all return at once. */
  boolean hasRecentOutage() {
    return scheduler.getNanoTime() - gracePeriodEndNanos < 0;
  }

  /** Retiring nodes do not count as failed, so their retirement ends an outage. */
  void reconcile() {
    List<Integer> voterNodeIds =
        state.getNodeGroupTable().listGroups().stream()
            .flatMap(group -> group.configuration().voters().stream())
            .map(Member::nodeId)
            .distinct()
            .toList();
    long failedCount =
        voterNodeIds.stream()
            .filter(nodeId -> nodes.isDown(nodeId) || stalls.hasHungDiskFor(nodeId, 0))
            .filter(state::acceptsReplicas)
            .count();
    outage = failedCount > Math.max(1, MAX_FAILED_FRACTION * voterNodeIds.size());
    if (outage) {
      gracePeriodEndNanos = scheduler.getNanoTime() + gracePeriodNanos;
    }
  }
}
