package io.flotilla.catalog.controller;

import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.raft.Member;
import java.util.HashMap;
import java.util.Map;

/**
 * Times the nodes that report and do no work. A hung disk shows as a WAL write that does not end,
 * as a reported stall, or before the first write as a replica that never answers its leader.
 */
final class StallMonitor {
  /** A node stays excluded while this many other nodes can time out as successors. */
  private static final int EXCLUSION_TIMEOUT_FACTOR = 3;

  private final CatalogState state;
  private final Scheduler scheduler;
  private final CatalogTuning tuning;
  private final NodeMonitor nodes;
  private final Map<Integer, Long> hungSinceNanos = new HashMap<>();
  private final Map<Integer, Long> excludedSinceNanos = new HashMap<>();
  private Map<Member, Long> unresponsiveSinceNanos = new HashMap<>();

  StallMonitor(CatalogState state, ControllerEnvironment environment, NodeMonitor nodes) {
    this.state = state;
    this.scheduler = environment.scheduler();
    this.tuning = environment.tuning();
    this.nodes = nodes;
  }

  void reconcile() {
    long nowNanos = scheduler.getNanoTime();
    excludedSinceNanos
        .values()
        .removeIf(
            nanos -> nowNanos - nanos >= EXCLUSION_TIMEOUT_FACTOR * tuning.blockingTimeoutNanos());
    for (CatalogNode node : state.getNodeGroupTable().listNodes()) {
      if (reportsHungDisk(node.getNodeId())) {
        hungSinceNanos.putIfAbsent(node.getNodeId(), nowNanos);
      } else {
        hungSinceNanos.remove(node.getNodeId());
      }
    }
    Map<Member, Long> unresponsive = new HashMap<>();
    for (CatalogGroup group : state.getNodeGroupTable().listGroups()) {
      NodeMonitor.Leader leader = nodes.findLeader(group.groupId());
      for (Member member : group.configuration().listMembers()) {
        if (leader != null
            && !leader.isResponsive(member)
            && nodes.isUp(member.nodeId())
            && nodes.findReplica(group.groupId(), member) != null) {
          unresponsive.put(member, unresponsiveSinceNanos.getOrDefault(member, nowNanos));
        }
      }
    }
    unresponsiveSinceNanos = unresponsive;
  }

  /** A full node refuses writes too, but has its own rules for replacement. */
  private boolean reportsHungDisk(int nodeId) {
    return nodes.getSyncLatencyNanos(nodeId) >= tuning.downTimeoutNanos()
        || (nodes.hasStalledDisk(nodeId) && !nodes.isFullFor(nodeId, 0));
  }

  boolean hasHungDiskFor(int nodeId, long durationNanos) {
    return hasLasted(hungSinceNanos, nodeId, durationNanos);
  }

  /** Returns whether operations have stopped waiting for {@code member}, whose node is up. */
  boolean hasTimedOut(Member member) {
    return hasHungDiskFor(member.nodeId(), tuning.blockingTimeoutNanos())
        || hasLasted(unresponsiveSinceNanos, member, tuning.blockingTimeoutNanos());
  }

  String describeTimeout(Member member) {
    return (hasHungDiskFor(member.nodeId(), 0)
            ? "the disk of node %d hangs"
            : "node %d does not answer the group's leader; check its disk and its link")
        .formatted(member.nodeId());
  }

  /** The evidence against a node ends with the removal of its learner, so it is remembered. */
  void excludeNode(int nodeId) {
    excludedSinceNanos.put(nodeId, scheduler.getNanoTime());
  }

  boolean isExcluded(int nodeId) {
    return excludedSinceNanos.containsKey(nodeId)
        || hasHungDiskFor(nodeId, tuning.blockingTimeoutNanos());
  }

  private <K> boolean hasLasted(Map<K, Long> sinceNanos, K key, long durationNanos) {
    Long startNanos = sinceNanos.get(key);
    return startNanos != null && scheduler.getNanoTime() - startNanos >= durationNanos;
  }
}
