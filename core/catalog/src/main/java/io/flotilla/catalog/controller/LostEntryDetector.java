package io.flotilla.catalog.controller;

import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogGroup;
import io.flotilla.catalog.state.CatalogNode;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.common.messaging.Endpoint;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the effects of committed entries that a majority of the catalog has lost, and commits
 * {@link CatalogCommand.MergeTopology}. The evidence is a topology version, an ID or an ownership
 * epoch that the state has not issued. See journal/decisions/diverged-replicas.md.
 */
final class LostEntryDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostEntryDetector.class);

  private final CatalogState state;
  private final ReplicatedLog log;
  private final NodeMonitor nodes;
  private final StepExecutor steps;

  /** By node ID, the latest reports that are ahead of the state. */
  private final SortedMap<Integer, NodeReport> withheldReports = new TreeMap<>();

  /** By node ID. A node that does not answer must not keep the others from being asked. */
  private final Int2IntOpenHashMap fetchCounts = new Int2IntOpenHashMap();

  private final IntSet comparedGroupIds = new IntOpenHashSet();
  private TopologySummary summary;
  private boolean epochsUnverified;

  LostEntryDetector(CatalogState state, ReplicatedLog log, NodeMonitor nodes, StepExecutor steps) {
    this.state = state;
    this.log = log;
    this.nodes = nodes;
    this.steps = steps;
    epochsUnverified =
        steps.getMessenger().getFormatVersion() >= 2
            && (state.getRecovery().areEpochsUnverified() || log.isFirstTermAfterUnverifiedStart());
    summary = TopologySummary.create(state.createTopology());
  }

  /**
   * Returns whether {@code report} is ahead of the state. The controller must then not act on it,
   * because it can name unknown nodes, groups and replicas.
   */
  boolean withholdReport(NodeReport report) {
    return withheldReports.compute(
            report.node().nodeId(), (_, _) -> isAhead(report) ? report : null)
        != null;
  }

  /**
   * Returns why no partition ID or group ID may be issued yet, or null. A lost ID that has records
   * is known to a majority of a data group.
   */
  @Nullable String findIdBlocker() {
    if (steps.getMessenger().getFormatVersion() < 2) {
      return null;
    }
    if (!withheldReports.isEmpty()) {
      return "Waiting for the topology of node %d, which is ahead of the catalog"
          .formatted(withheldReports.firstKey());
    }
    for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
      if (group.isCreated()
          && !group.configuration().hasQuorum(voter -> nodes.hasReported(voter.nodeId()))) {
        return "Waiting for a majority of %s to report to the catalog's new leader; start its nodes or recover it"
            .formatted(NameFormatter.formatGroup(group.groupId()));
      }
    }
    return hasPendingComparison()
        ? "Waiting for the groups to list their partitions; try again"
        : null;
  }

  /**
   * Returns why no move may begin yet, or null. A restored catalog would issue the epoch of a lost
   * move again, which only the destination of that move may know.
   */
  @Nullable String findMoveBlocker() {
    if (epochsUnverified) {
      for (CatalogGroup group : state.getNodeGroupTable().listDataGroups()) {
        if (group.isCreated() && !comparedGroupIds.contains(group.groupId())) {
          return "Waiting for %s to list its partitions, because the catalog can have been restored; start its nodes or recover it"
              .formatted(NameFormatter.formatGroup(group.groupId()));
        }
      }
    }
    return null;
  }

  /** Returns whether a group with a leader has yet to list its partitions in this term. */
  boolean hasPendingComparison() {
    return state.getNodeGroupTable().listDataGroups().stream()
        .anyMatch(group -> needsComparison(group.groupId()));
  }

  private boolean needsComparison(int groupId) {
    return steps.getMessenger().getFormatVersion() >= 2
        && !comparedGroupIds.contains(groupId)
        && nodes.findLeader(groupId) != null
        && !state.getRecovery().isRunning();
  }

  void reconcile() {
    epochsUnverified = findMoveBlocker() != null;
    if (epochsUnverified != state.getRecovery().areEpochsUnverified()
        && steps.getMessenger().getFormatVersion() >= 3) {
      steps.propose(new CatalogCommand.SetEpochsUnverified(epochsUnverified));
    }
    withheldReports.values().removeIf(report -> !isAhead(report));
    if (withheldReports.isEmpty()) {
      state
          .getNodeGroupTable()
          .listDataGroups()
          .forEach(group -> comparePartitions(group.groupId()));
    } else if (state.getNodeGroupTable().listNodes().stream().allMatch(this::hasReportedOrIsDown)) {
      steps.runStep("merge-topology", this::fetchTopology);
    }
  }

  private boolean isAhead(NodeReport report) {
    if (summary.version() != state.getTopologyVersion()
        || summary.nextPartitionId() != state.getPartitions().getIdLimit()) {
      summary = TopologySummary.create(state.createTopology());
    }
    return report.topology() != null
        && (report.topology().isAheadOf(summary)
            || report.replicas().stream()
                .map(NodeReport.Replica::replicaId)
                .anyMatch(
                    id ->
                        id >= state.getNodeGroupTable().getNextReplicaId() && isOfGeneration(id)));
  }

  private boolean isAhead(int groupId, GroupResponse.Partitions owned) {
    PartitionTable partitions = state.getPartitions();
    return owned.partitions().stream()
        .anyMatch(
            status ->
                !partitions.hasIssued(status.partitionId(), status.epoch())
                    || (steps.getMessenger().getFormatVersion() >= 3
                        && partitions.isIssuedToOtherGroup(
                            status.partitionId(), status.epoch(), groupId)));
  }

  /** Versions and replica IDs begin at the first index of the catalog's generation. */
  private boolean isOfGeneration(long number) {
    return Recovery.getGeneration(number) == Recovery.getGeneration(state.getAppliedIndex());
  }

  private boolean hasReportedOrIsDown(CatalogNode node) {
    return hasReported(node.getNodeId()) || nodes.isDown(node.getNodeId());
  }

  private boolean hasReported(int nodeId) {
    return withheldReports.containsKey(nodeId) || nodes.hasReported(nodeId);
  }

  /** Finds lost moves also if the catalog has since exceeded the version of the lost topology. */
  private void comparePartitions(int groupId) {
    if (!needsComparison(groupId)) {
      return;
    }
    steps.runStep(
        List.of("compare-partitions", groupId),
        onComplete ->
            steps.sendToLeader(
                new GroupRequest.DescribePartitions(groupId, steps.getGeneration(groupId)),
                response -> handleDescription(groupId, response, onComplete)));
  }

  private void handleDescription(
      int groupId, @Nullable GroupResponse response, Runnable onComplete) {
    if (!(response instanceof GroupResponse.Partitions owned)) {
      onComplete.run();
    } else if (isAhead(groupId, owned)) {
      commitMerge(
          state.createTopology(),
          () ->
              isAhead(groupId, owned)
                  && withheldReports.isEmpty()
                  && !state.getRecovery().isRunning(),
          onComplete);
    } else {
      comparedGroupIds.add(groupId);
      onComplete.run();
    }
  }

  private void fetchTopology(Runnable onComplete) {
    NodeReport latest =
        Collections.max(
            withheldReports.values(),
            Comparator.<NodeReport>comparingInt(report -> -fetchCounts.get(report.node().nodeId()))
                .thenComparingLong(report -> requireNonNull(report.topology()).version()));
    fetchCounts.addTo(latest.node().nodeId(), 1);
    steps.sendToNode(
        latest.node().nodeId(),
        ControlEndpoints.GET_TOPOLOGY,
        new Endpoint.Empty(),
        response -> {
          if (response instanceof GroupResponse.Encoded(byte[] bytes)) {
            commitMerge(
                ControlEndpoints.TOPOLOGY_CODEC.decode(bytes), () -> isAhead(latest), onComplete);
          } else {
            onComplete.run();
          }
        });
  }

  /**
   * Checks {@code required} after a ReadIndex round, because nodes are also ahead of a deposed
   * leader.
   */
  private void commitMerge(Topology topology, BooleanSupplier required, Runnable onComplete) {
    log.confirmRead(
        confirmed -> {
          if (confirmed && required.getAsBoolean()) {
            steps.commitCommand(createMerge(topology), _ -> onComplete.run());
          } else {
            onComplete.run();
          }
        });
  }

  /**
   * A group counts as deleted only if all its voters have reported and no replica is left, because
   * they can be restored.
   */
  private CatalogCommand createMerge(Topology topology) {
    LOGGER.error(
        "The catalog has lost committed entries: topologyVersion={} mergedVersion={}",
        state.getTopologyVersion(),
        topology.version());
    IntSet keptIds = new IntOpenHashSet();
    topology.groups().forEach(group -> keptIds.add(group.groupId()));
    Stream.concat(withheldReports.values().stream(), nodes.streamReports())
        .flatMap(report -> report.replicas().stream())
        .forEach(replica -> keptIds.add(replica.groupId()));
    boolean hasFormatVersion3 = steps.getMessenger().getFormatVersion() >= 3;
    return new CatalogCommand.MergeTopology(
        topology,
        state.getNodeGroupTable().listDataGroups().stream()
            .filter(
                group ->
                    group.configuration().listVoters().stream()
                        .allMatch(voter -> hasReported(voter.nodeId())))
            .map(CatalogGroup::groupId)
            .filter(id -> id < topology.nextGroupId() && !keptIds.contains(id.intValue()))
            .toList(),
        /* comparesTopicsVersions= */ hasFormatVersion3,
        /* skipsOperationIds= */ hasFormatVersion3);
  }
}
