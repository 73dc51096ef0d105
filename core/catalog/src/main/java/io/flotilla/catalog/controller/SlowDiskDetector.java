package io.flotilla.catalog.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.raft.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Marks a node as degraded while its WAL writes are slow, both absolutely and compared with those
 * of the nodes that store the same logs. See journal/decisions/slow-disk-detection.md.
 */
final class SlowDiskDetector {
  /** Below this ratio to its peers, another leader would be little faster. */
  private static final int MIN_LATENCY_RATIO = 4;

  static final long DETECTION_NANOS = SECONDS.toNanos(3);

  /** Longer than a report interval, so that a single slow write does not delay a recovery. */
  private static final long RELAPSE_NANOS = SECONDS.toNanos(1);

  private static final long RECOVERY_NANOS = SECONDS.toNanos(30);

  /** The cause of a mark tends to return, and each leadership transfer migrates all clients. */
  private static final long RECENT_MARK_NANOS = MINUTES.toNanos(5);

  /** An idle node reports no latency, and one slow write must not block its promotion for long. */
  private static final long SAMPLE_VALIDITY_NANOS = SECONDS.toNanos(5);

  private final ControllerContext context;
  private final long startNanos;
  private final Map<Integer, Long> slowSinceNanos = new HashMap<>();
  private final Map<Integer, Long> lastRelapseNanos = new HashMap<>();
  private final Map<Integer, Long> lastLatencyNanos = new HashMap<>();

  private final Map<Integer, Long> lastSampleNanos = new HashMap<>();
  private final Map<Integer, Long> lastDegradedNanos = new HashMap<>();

  SlowDiskDetector(ControllerContext context) {
    this.context = context;
    this.startNanos = context.scheduler().getNanoTime();
  }

  void reconcile() {
    long nowNanos = context.scheduler().getNanoTime();
    long thresholdNanos = getThresholdNanos();
    for (CatalogNode node : context.getNodeGroupTable().listNodes()) {
      int nodeId = node.getNodeId();
      long latencyNanos = sampleLatency(nodeId);
      if (latencyNanos >= thresholdNanos && exceedsPeers(nodeId, latencyNanos)) {
        slowSinceNanos.putIfAbsent(nodeId, nowNanos);
      } else {
        slowSinceNanos.remove(nodeId);
      }
      updateState(nodeId, nowNanos);
    }
  }

  /** Returns whether the last WAL writes of a node were slow, and far slower than another's. */
  boolean isSlowerThan(int nodeId, int otherNodeId) {
    return getRecentLatencyNanos(otherNodeId) > 0 && mayBeSlowerThan(nodeId, otherNodeId);
  }

  /** Like {@link #isSlowerThan}, and also true if the other node has no recent sample. */
  boolean mayBeSlowerThan(int nodeId, int otherNodeId) {
    return getRecentLatencyNanos(nodeId)
        >= Math.max(getThresholdNanos(), MIN_LATENCY_RATIO * getRecentLatencyNanos(otherNodeId));
  }

  /** A maintenance ends this state, because that is how an operator repairs a node. */
  boolean wasDegradedRecently(int nodeId) {
    Long degradedNanos = lastDegradedNanos.get(nodeId);
    return degradedNanos != null
        && context.scheduler().getNanoTime() - degradedNanos < RECENT_MARK_NANOS;
  }

  private long getRecentLatencyNanos(int nodeId) {
    long ageNanos =
        context.scheduler().getNanoTime() - lastSampleNanos.getOrDefault(nodeId, startNanos);
    return ageNanos < SAMPLE_VALIDITY_NANOS ? lastLatencyNanos.getOrDefault(nodeId, 0L) : 0;
  }

  /**
   * A voter whose disk cannot keep up drops entries and writes no WAL, so its last sample counts.
   */
  private long sampleLatency(int nodeId) {
    long latencyNanos = context.nodes().getSyncLatencyNanos(nodeId);
    if (latencyNanos > 0) {
      lastLatencyNanos.put(nodeId, latencyNanos);
      lastSampleNanos.put(nodeId, context.scheduler().getNanoTime());
      return latencyNanos;
    }
    long lastNanos = lastLatencyNanos.getOrDefault(nodeId, 0L);
    return lastNanos >= getThresholdNanos() && isBehind(nodeId) ? lastNanos : 0;
  }

  private boolean isBehind(int nodeId) {
    for (CatalogGroup group : context.getNodeGroupTable().listGroups()) {
      NodeMonitor.Leader leader = context.nodes().findLeader(group.groupId());
      for (Member voter : group.configuration().voters()) {
        if (voter.nodeId() == nodeId
            && leader != null
            && leader.isResponsive(voter)
            && !leader.isCurrent(voter)) {
          return true;
        }
      }
    }
    return false;
  }

  private long getThresholdNanos() {
    return context
        .getMaintenance()
        .getDurationNanos(
            ClusterSetting.SLOW_DISK_THRESHOLD,
            MILLISECONDS.toNanos(ClusterSetting.SLOW_DISK_THRESHOLD.getDefaultValue()));
  }

  private void updateState(int nodeId, long nowNanos) {
    long slowNanos = nowNanos - slowSinceNanos.getOrDefault(nodeId, nowNanos);
    if (slowNanos >= RELAPSE_NANOS) {
      lastRelapseNanos.put(nodeId, nowNanos);
    }
    boolean degraded = context.getMaintenance().isDegraded(nodeId);
    if (context.getMaintenance().isInMaintenance(nodeId)) {
      lastDegradedNanos.remove(nodeId);
    } else if (degraded) {
      lastDegradedNanos.put(nodeId, nowNanos);
    }
    if (degraded
        ? nowNanos - lastRelapseNanos.getOrDefault(nodeId, startNanos) >= RECOVERY_NANOS
        : slowNanos >= DETECTION_NANOS) {
      context.steps().propose(new CatalogCommand.SetDegraded(nodeId, !degraded));
    }
  }

  /** Compares with the lower median, so that two slow members of three are both detected. */
  private boolean exceedsPeers(int nodeId, long latencyNanos) {
    long[] peerLatencies =
        context.getNodeGroupTable().listGroups().stream()
            .map(group -> CatalogState.listNodeIds(group.configuration().voters()))
            .filter(nodeIds -> nodeIds.contains(nodeId))
            .flatMap(List::stream)
            .distinct()
            .filter(peerId -> peerId != nodeId)
            .mapToLong(context.nodes()::getSyncLatencyNanos)
            .filter(peerNanos -> peerNanos > 0)
            .sorted()
            .toArray();
    return peerLatencies.length > 0
        && latencyNanos >= MIN_LATENCY_RATIO * peerLatencies[(peerLatencies.length - 1) / 2];
  }
}
