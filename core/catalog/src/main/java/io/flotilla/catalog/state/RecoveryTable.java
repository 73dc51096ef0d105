package io.flotilla.catalog.state;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.raft.Configuration;
import io.flotilla.schema.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The running recovery and the read-only partitions, and the commands that change them. A recovery
 * that begins during another one joins it under a higher fence epoch.
 */
public final class RecoveryTable {
  /** Exceeds the moves of one partition that a lost part of the catalog's log can have begun. */
  private static final int EPOCH_MARGIN = ResumeOffsets.EPOCHS_PER_RECOVERY;

  /** Also exceeds the recoveries that a lost part of the log can have begun. */
  private static final int LOST_ENTRIES_EPOCH_MARGIN = 100 * EPOCH_MARGIN;

  /** Exceeds the epochs that one generation of the catalog uses. */
  private static final int EPOCHS_PER_GENERATION = 10 * LOST_ENTRIES_EPOCH_MARGIN;

  record Snapshot(
      int fenceEpoch,
      List<Integer> groupIds,
      List<Integer> readOnlyIds,
      @Since(3) Map<Integer, List<Integer>> survivorIdsByGroup,
      @Since(3) boolean epochsUnverified,
      @Since(4) List<Integer> lostNodeIds,
      @Since(4) int minFenceEpoch) {
    static final Snapshot EMPTY =
        new Snapshot(0, List.of(), List.of(), Map.of(), false, List.of(), 0);
  }

  private final NodeGroupTable nodeGroupTable;
  private final PartitionTable partitions;
  private final NavigableSet<Integer> groupIds;
  private final NavigableSet<Integer> readOnlyIds;
  private final Map<Integer, List<Integer>> survivorIdsByGroup;
  private final NavigableSet<Integer> lostNodeIds;
  private int fenceEpoch;
  private boolean epochsUnverified;

  /** For the next recovery, so that its resume offset exceeds the offsets of all partitions. */
  private int minFenceEpoch;

  RecoveryTable(Snapshot snapshot, NodeGroupTable nodeGroupTable, PartitionTable partitions) {
    this.nodeGroupTable = nodeGroupTable;
    this.partitions = partitions;
    fenceEpoch = snapshot.fenceEpoch();
    minFenceEpoch = snapshot.minFenceEpoch();
    lostNodeIds = new TreeSet<>(snapshot.lostNodeIds());
    epochsUnverified = snapshot.epochsUnverified();
    groupIds = new TreeSet<>(snapshot.groupIds());
    readOnlyIds = new TreeSet<>(snapshot.readOnlyIds());
    survivorIdsByGroup = new TreeMap<>(snapshot.survivorIdsByGroup());
  }

  Snapshot captureSnapshot() {
    return new Snapshot(
        fenceEpoch,
        List.copyOf(groupIds),
        List.copyOf(readOnlyIds),
        new TreeMap<>(survivorIdsByGroup),
        epochsUnverified,
        List.copyOf(lostNodeIds),
        minFenceEpoch);
  }

  /** Returns whether ownership is being reconciled. No partition is created or moved meanwhile. */
  public boolean isRunning() {
    return !groupIds.isEmpty();
  }

  /** Returns whether the running recovery has restarted the group, which can be the catalog. */
  public boolean includesGroup(int groupId) {
    return groupIds.contains(groupId);
  }

  /**
   * Returns the epoch of the latest recovery. It exceeds that of every move that began before it.
   */
  public int getFenceEpoch() {
    return fenceEpoch;
  }

  public boolean isReadOnly(int partitionId) {
    return readOnlyIds.contains(partitionId) && !partitions.isDeleted(partitionId);
  }

  /** Returns the nodes on which dry runs have found replicas since the group's last leader. */
  public List<Integer> listSurvivorIds(int groupId) {
    return survivorIdsByGroup.getOrDefault(groupId, List.of());
  }

  void setEpochsUnverified(boolean unverified) {
    epochsUnverified = unverified;
  }

  void recordSurvivors(CatalogCommand.RecordSurvivors command) {
    survivorIdsByGroup.compute(
        command.groupId(), (_, _) -> command.nodeIds().isEmpty() ? null : command.nodeIds());
  }

  /** Returns the nodes whose loss the operator has accepted, and that have not returned since. */
  public List<Integer> listLostNodeIds() {
    return List.copyOf(lostNodeIds);
  }

  /** Returns the lowest fence epoch that the next recovery can have. */
  public int getMinNextFenceEpoch() {
    return Math.max(minFenceEpoch, fenceEpoch + EPOCH_MARGIN);
  }

  void raiseMinFenceEpoch(int epoch) {
    minFenceEpoch = Math.max(minFenceEpoch, epoch);
  }

  void revokeLoss(int nodeId) {
    lostNodeIds.remove(nodeId);
  }

  void beginRecovery(CatalogCommand.BeginRecovery command) {
    CatalogGroup group = nodeGroupTable.findGroup(command.groupId());
    if (group != null && group.configuration().index() < command.firstIndex()) {
      lostNodeIds.addAll(command.lostNodeIds());
      beginGeneration(
          group,
          new Configuration(
              command.firstIndex(),
              List.of(nodeGroupTable.createMember(command.nodeId())),
              List.of(),
              List.of()));
    }
  }

  /** {@code configuration} has one voter. */
  void beginGeneration(CatalogGroup group, Configuration configuration) {
    nodeGroupTable.putGroup(
        new CatalogGroup(
            group.groupId(),
            group.initialVoters(),
            configuration,
            List.of(),
            group.changedVoterCount()));
    groupIds.add(group.groupId());
    fenceEpoch = Math.max(getMinNextFenceEpoch(), partitions.getHighestEpoch() + EPOCH_MARGIN);
  }

  /** Reconciles ownership with a catalog that has lost entries. */
  void beginReconciliation() {
    groupIds.add(Topology.CATALOG_GROUP_ID);
    // Two recoveries from one backup differ only in their generation.
    long generation =
        Recovery.getGeneration(
            nodeGroupTable.getGroup(Topology.CATALOG_GROUP_ID).configuration().index());
    fenceEpoch =
        Math.max(
            fenceEpoch, Math.clamp(generation * EPOCHS_PER_GENERATION, 0, Integer.MAX_VALUE / 2));
    fenceEpoch = Math.max(fenceEpoch, minFenceEpoch);
    fenceEpoch = Math.max(fenceEpoch, partitions.getHighestEpoch()) + LOST_ENTRIES_EPOCH_MARGIN;
  }

  void finishRecovery(CatalogCommand.FinishRecovery command) {
    if (isRunning() && command.fenceEpoch() == fenceEpoch) {
      groupIds.clear();
      partitions.replaceOwners(command.owners(), fenceEpoch);
      readOnlyIds.clear();
      readOnlyIds.addAll(command.readOnlyIds());
    }
  }

  void confirmPartitions(CatalogCommand.ConfirmPartitions command) {
    partitions.confirmPartitions(command.groupId(), command.partitionIds());
    partitions.raiseEpochs(Arrays.stream(command.partitionIds()), fenceEpoch);
  }

  void resumePartitions(CatalogCommand.ResumePartitions command) {
    command.partitionIds().forEach(readOnlyIds::remove);
  }
}
