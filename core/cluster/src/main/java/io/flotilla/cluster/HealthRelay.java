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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Takes each node's observations of its groups, and answers with the defects of all groups. It
 * needs no quorum, and its answer has only the changes since the previous one. Every node serves
 * it.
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
      @Since(3) List<Integer> silentNodeIds) {
    static final Summary EMPTY = new Summary(List.of(), List.of(), List.of(), List.of());

    Summary subtract(Summary other) {
      return applyChanges(other, EMPTY);
    }

    Summary applyChanges(Summary removed, Summary added) {
      return new Summary(
          changeList(leaderlessGroupIds, removed.leaderlessGroupIds, added.leaderlessGroupIds),
          changeList(silentGroupIds, removed.silentGroupIds, added.silentGroupIds),
          changeList(degradedGroups, removed.degradedGroups, added.degradedGroups),
          changeList(silentNodeIds, removed.silentNodeIds, added.silentNodeIds));
    }

    private static <T> List<T> changeList(List<T> list, List<T> removed, List<T> added) {
      if (removed.isEmpty() && added.isEmpty()) {
        return list;
      }
      Set<T> elements = new LinkedHashSet<>(list);
      removed.forEach(elements::remove);
      elements.addAll(added);
      return List.copyOf(elements);
    }
  }

  /** {@code knownRevision} names the last summary that the sender got from this relay, or is 0. */
  record Heartbeat(Report report, long knownRevision) {}

  /**
   * The changes that lead to the summary {@code revision}.
   *
   * @param incremental they apply to the known summary, and otherwise to the empty one
   */
  record SummaryDelta(long revision, boolean incremental, Summary removed, Summary added) {}

  private record ReceivedReport(Report report, long receivedNanos) {}

  static final Endpoint<Heartbeat, SummaryDelta> HEARTBEAT =
      Endpoint.create("heartbeat", Lane.CONTROL, Heartbeat.class, SummaryDelta.class);

  /** Replaces {@link #HEARTBEAT} before format version 4. */
  static final Endpoint<Report, Summary> EXCHANGE =
      Endpoint.create("exchange-health", Lane.CONTROL, Report.class, Summary.class);

  static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long REPORT_EXPIRY_NANOS = 3 * REPORT_INTERVAL_NANOS;

  /** A summary visits every group, so the nodes share one. */
  private static final long SUMMARY_EXPIRY_NANOS = REPORT_INTERVAL_NANOS / 4;

  /** Covers four report intervals of constant change. */
  private static final int MAX_SUMMARY_COUNT = 16;

  private final Scheduler scheduler;
  private final TopologyStore topologies;
  private final Map<Integer, ReceivedReport> reportsByNode = new TreeMap<>();
  private final SequencedMap<Long, Summary> summariesByRevision = new LinkedHashMap<>();
  private final Map<Long, SummaryDelta> deltasByBaseRevision = new HashMap<>();
  private Summary summary = Summary.EMPTY;
  private long summaryNanos;

  /** Starts at the random process ID, so that it names no summary of another process. */
  private long revision;

  private HealthRelay(ClusterContext context, TopologyStore topologies) {
    this.scheduler = context.scheduler();
    this.topologies = topologies;
    this.summaryNanos = scheduler.getNanoTime() - SUMMARY_EXPIRY_NANOS;
    this.revision = context.processId();
    summariesByRevision.put(revision, summary);
  }

  static void serve(ClusterContext context, TopologyStore topologies) {
    HealthRelay relay = new HealthRelay(context, topologies);
    context
        .messenger()
        .serve(
            HEARTBEAT,
            (nodeId, heartbeat, responder) -> {
              relay.recordReport(nodeId, heartbeat.report);
              responder.accept(relay.getDelta(heartbeat.knownRevision));
            });
    context
        .messenger()
        .serve(
            EXCHANGE,
            (nodeId, report, responder) -> {
              relay.recordReport(nodeId, report);
              responder.accept(relay.summary);
            });
  }

  private void recordReport(int nodeId, Report report) {
    long nowNanos = scheduler.getNanoTime();
    reportsByNode.put(nodeId, new ReceivedReport(report, nowNanos));
    if (nowNanos - summaryNanos < SUMMARY_EXPIRY_NANOS) {
      return;
    }
    summaryNanos = nowNanos;
    reportsByNode
        .values()
        .removeIf(received -> nowNanos - received.receivedNanos >= REPORT_EXPIRY_NANOS);
    Summary created = createSummary();
    if (!created.equals(summary)) {
      summary = created;
      summariesByRevision.put(++revision, summary);
      deltasByBaseRevision.clear();
      if (summariesByRevision.size() > MAX_SUMMARY_COUNT) {
        summariesByRevision.pollFirstEntry();
      }
    }
  }

  private SummaryDelta getDelta(long baseRevision) {
    Summary base = summariesByRevision.get(baseRevision);
    return base == null
        ? new SummaryDelta(revision, /* incremental= */ false, Summary.EMPTY, summary)
        : deltasByBaseRevision.computeIfAbsent(
            baseRevision,
            _ ->
                new SummaryDelta(
                    revision,
                    /* incremental= */ true,
                    base.subtract(summary),
                    summary.subtract(base)));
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
