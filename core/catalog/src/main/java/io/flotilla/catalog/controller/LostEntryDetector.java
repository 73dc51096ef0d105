package io.flotilla.catalog.controller;

import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.PartitionTable;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeReport;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.cluster.protocol.TopologySummary;
import io.flotilla.raft.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the effects of committed entries that a majority of the catalog has lost unnoticed, as in a
 * resumed memory snapshot. The evidence is a topology version, a change, an ID or an ownership
 * epoch that the state has not issued. It then closes the catalog's replicas, so that nothing
 * changes and no retention limit applies until an operator recovers the catalog. The evidence
 * outlasts a restart.
 */
final class LostEntryDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostEntryDetector.class);

  private final CatalogState state;
  private final ReplicatedLog log;
  private final NodeMonitor nodes;
  private final StepExecutor steps;

  /** By node ID, the latest reports that are ahead of the state. */
  private final SortedMap<Integer, NodeReport> withheldReports = new TreeMap<>();

  private final IntSet comparedGroupIds = new IntOpenHashSet();
  private TopologySummary summary;
  private boolean lossConfirmed;
  private int checkedFenceEpoch;

  LostEntryDetector(CatalogState state, ReplicatedLog log, NodeMonitor nodes, StepExecutor steps) {
    this.state = state;
    this.log = log;
    this.nodes = nodes;
    this.steps = steps;
    summary = TopologySummary.create(state.createTopology());
  }

  /**
   * Returns whether {@code report} is ahead of the state. The controller must then not act on it,
   * because it can name unknown nodes, groups and replicas.
   */
  boolean withholdReport(NodeReport report) {
    return withheldReports.compute(
                report.node().nodeId(), (_, _) -> isAhead(report) ? report : null)
            != null
        || lossConfirmed;
  }

  boolean hasEvidenceOfLoss() {
    return lossConfirmed || !withheldReports.isEmpty();
  }

  void reconcile() {
    withheldReports.values().removeIf(report -> !isAhead(report));
    if (lossConfirmed) {
      closeReplicas();
    } else if (withheldReports.isEmpty()) {
      adoptOrphanPartitions();
      state
          .getNodeGroupTable()
          .listDataGroups()
          .forEach(group -> comparePartitions(group.groupId()));
    } else {
      NodeReport report = withheldReports.firstEntry().getValue();
      steps.runStep(
          "confirm-loss",
          onComplete ->
              confirmLoss("node " + report.node().nodeId(), () -> isAhead(report), onComplete));
    }
  }

  /** Only a recovery adds such partitions, and each has a new fence epoch. */
  private void adoptOrphanPartitions() {
    int fenceEpoch = state.getRecovery().getFenceEpoch();
    if (fenceEpoch == checkedFenceEpoch
        || state.getRecovery().isRunning()
        || steps.getMessenger().getFormatVersion() < 4) {
      return;
    }
    if (state.getTopics().listOrphanPartitionIds().length == 0) {
      checkedFenceEpoch = fenceEpoch;
    } else {
      steps.propose(new CatalogCommand.AdoptOrphanPartitions());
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
                    || partitions.isIssuedToOtherGroup(
                        status.partitionId(), status.epoch(), groupId));
  }

  /** Versions and replica IDs begin at the first index of the catalog's generation. */
  private boolean isOfGeneration(long number) {
    return Recovery.getGeneration(number) == Recovery.getGeneration(state.getAppliedIndex());
  }

  /** Finds lost moves also if the catalog has since exceeded the version of the lost topology. */
  private void comparePartitions(int groupId) {
    if (comparedGroupIds.contains(groupId)
        || nodes.findLeader(groupId) == null
        || state.getRecovery().isRunning()) {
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
      confirmLoss(
          NameFormatter.formatGroup(groupId),
          () -> isAhead(groupId, owned) && !state.getRecovery().isRunning(),
          onComplete);
    } else {
      comparedGroupIds.add(groupId);
      onComplete.run();
    }
  }

  /** Checks {@code isAhead} after a ReadIndex round, because all are ahead of a deposed leader. */
  private void confirmLoss(String source, BooleanSupplier isAhead, Runnable onComplete) {
    log.confirmRead(
        confirmed -> {
          if (confirmed && !lossConfirmed && isAhead.getAsBoolean()) {
            lossConfirmed = true;
            LOGGER.error(
                "The catalog has lost committed entries: {} is ahead of topologyVersion={}. The catalog stops; start all nodes, and run '{} --dry-run'",
                source,
                state.getTopologyVersion(),
                NameFormatter.formatRecoveryCommand(Topology.CATALOG_GROUP_ID));
          }
          onComplete.run();
        });
  }

  /** Members that miss the request can elect a leader, which finds the same evidence. */
  private void closeReplicas() {
    for (Member member :
        state.getNodeGroupTable().getGroup(Topology.CATALOG_GROUP_ID).listMembers()) {
      steps.callNode(
          member.nodeId(),
          Recovery.CLOSE,
          new Recovery.CloseReplica(Topology.CATALOG_GROUP_ID, member.replicaId(), List.of()));
    }
  }
}
