package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.schema.Since;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each node's observations of its groups, and answers with the defects of all groups. It
 * needs no quorum, and its answer is empty in a healthy cluster. Every node serves it.
 */
final class HealthRelay {
  /** A group as one of its voters sees it. Only the leader fills the lists. */
  record Observation(
      int groupId,
      boolean hasLeader,
      List<Integer> outOfSyncNodeIds,
      List<Integer> offlineNodeIds) {}

  record Report(List<Observation> observations) {}

  /**
   * A group that occurs in no list is healthy, or is not in the relay's topology.
   *
   * @param leaderlessGroupIds the groups of which some voters report, and none knows a leader
   * @param silentGroupIds the groups of which no voter reports
   * @param degradedGroups the observations of leaders that have a voter out of sync
   * @param silentNodeIds the nodes that do not report
   */
  record Summary(
      List<Integer> leaderlessGroupIds,
      List<Integer> silentGroupIds,
      List<Observation> degradedGroups,
      @Since(3) List<Integer> silentNodeIds) {}

  private record ReceivedReport(Report report, long receivedNanos) {}

  static final Endpoint<Report, Summary> EXCHANGE =
      Endpoint.create("exchange-health", Lane.CONTROL, Report.class, Summary.class);

  static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long REPORT_EXPIRY_NANOS = 3 * REPORT_INTERVAL_NANOS;

  /** A summary visits every group, so the nodes share one. */
  private static final long SUMMARY_EXPIRY_NANOS = REPORT_INTERVAL_NANOS / 4;

  private final Scheduler scheduler;
  private final TopologyStore topologies;
  private final Map<Integer, ReceivedReport> reportsByNode = new TreeMap<>();
  private @Nullable Summary summary;
  private long summaryNanos;

  HealthRelay(Scheduler scheduler, TopologyStore topologies) {
    this.scheduler = scheduler;
    this.topologies = topologies;
  }

  void handleReport(int nodeId, Report report, Consumer<Summary> responder) {
    long nowNanos = scheduler.getNanoTime();
    reportsByNode.put(nodeId, new ReceivedReport(report, nowNanos));
    if (summary == null || nowNanos - summaryNanos >= SUMMARY_EXPIRY_NANOS) {
      reportsByNode
          .values()
          .removeIf(received -> nowNanos - received.receivedNanos >= REPORT_EXPIRY_NANOS);
      summary = createSummary();
      summaryNanos = nowNanos;
    }
    responder.accept(summary);
  }

  private Summary createSummary() {
    var created =
        new Summary(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Map<Integer, Boolean> hasLeaderByGroup = new HashMap<>();
    for (ReceivedReport received : reportsByNode.values()) {
      for (Observation observation : received.report.observations) {
        hasLeaderByGroup.merge(observation.groupId, observation.hasLeader, Boolean::logicalOr);
        if (!observation.outOfSyncNodeIds.isEmpty()) {
          created.degradedGroups.add(observation);
        }
      }
    }
    for (Topology.Group group : topologies.getTopology().groups()) {
      Boolean hasLeader = hasLeaderByGroup.get(group.groupId());
      if (hasLeader == null) {
        created.silentGroupIds.add(group.groupId());
      } else if (!hasLeader) {
        created.leaderlessGroupIds.add(group.groupId());
      }
    }
    Topologies.listUnretiredNodes(topologies.getTopology()).stream()
        .map(NodeInfo::nodeId)
        .filter(nodeId -> !reportsByNode.containsKey(nodeId))
        .forEach(created.silentNodeIds::add);
    return created;
  }
}
