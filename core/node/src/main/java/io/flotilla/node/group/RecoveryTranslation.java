package io.flotilla.node.group;

import io.flotilla.cluster.RouteTable;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.Route;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupRecoveryState;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.HistoryRange;
import io.flotilla.partition.MoveTable;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.partition.RecoveryStep;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Translates between the controller's recovery protocol and a data group's state and commands. */
final class RecoveryTranslation {
  private RecoveryTranslation() {}

  static GroupCommand createCommand(
      GroupRequest.Reconcile request, MoveTable moveTable, RouteTable routes) {
    RecoveryStep step =
        switch (request.step()) {
          case Recovery.Step.Fence _ -> new RecoveryStep.Fence();
          case Recovery.Step.CloseMoves _ -> new RecoveryStep.CloseMoves();
          case Recovery.Step.RaiseLeaderEpochs raise ->
              new RecoveryStep.RaiseLeaderEpochs(raise.minLeaderEpochs());
          case Recovery.Step.Relinquish relinquish ->
              new RecoveryStep.Relinquish(
                  relinquish.partitionIds(), relinquish.continuedIds(), relinquish.unmatchedIds());
          case Recovery.Step.Restore restore ->
              new RecoveryStep.Restore(
                  restore.histories().entrySet().stream()
                      // A duplicate request must not restore a partition that was deleted since.
                      .filter(
                          entry ->
                              moveTable.isOpen(
                                  new PartitionEpoch(entry.getKey(), request.fenceEpoch())))
                      .map(
                          entry ->
                              createRestoredPartition(
                                  entry.getKey(),
                                  entry.getValue(),
                                  restore.latestSeals().get(entry.getKey()),
                                  routes))
                      .toList(),
                  /* skipsOffsets= */ true);
          case Recovery.Step.ReplaceHistories replace -> {
            Map<PartitionEpoch, List<HistoryRange>> histories = new LinkedHashMap<>();
            replace
                .histories()
                .forEach(
                    (ownership, history) ->
                        histories.put(
                            new PartitionEpoch(ownership.partitionId(), ownership.epoch()),
                            convertHistory(history)));
            yield new RecoveryStep.ReplaceHistories(histories);
          }
          case Recovery.Step.Finish finish ->
              new RecoveryStep.Finish(
                  DataRequestHandler.convertMoves(finish.orphans()),
                  finish.lostBelowOffsets(),
                  /* skipsOffsets= */ true);
        };
    return new GroupCommand.Reconcile(request.fenceEpoch(), step);
  }

  static GroupResponse createInventory(DataGroup group) {
    GroupState state = group.getState();
    GroupRecoveryState recovery = state.getRecovery();
    List<Recovery.Ownership> ownerships = new ArrayList<>();
    for (OwnedPartition partition : state.getPartitions()) {
      int partitionId = partition.getPartitionId();
      ownerships.add(
          new Recovery.Ownership(
              partitionId,
              partition.getOwnership().epoch(),
              partition.getEndOffset(),
              partition.getRemoteHistory().stream()
                  .map(
                      range ->
                          new Recovery.Copy(
                              partitionId,
                              range.holderGroupId(),
                              range.holderEpoch(),
                              range.segments()))
                  .toList(),
              recovery.findLostBelowOffset(partitionId),
              group.getFormatVersion() >= 3
                  ? partition.getLeaderEpoch(group.getReplica().getAppliedTerm())
                  : 0,
              group.getFormatVersion() >= 5 ? recovery.findLastCommittedSegment(partition) : null));
    }
    List<Recovery.Copy> copies = new ArrayList<>();
    state
        .getMoveTable()
        .getHeldCopies()
        .forEach(
            (copy, segments) ->
                copies.add(
                    new Recovery.Copy(
                        copy.partitionId(),
                        group.getReplica().getGroupId(),
                        copy.epoch(),
                        segments)));
    List<Recovery.Seal> seals = new ArrayList<>();
    state
        .getMoveTable()
        .getSealedLogs()
        .forEach(
            (partitionId, log) ->
                seals.add(
                    new Recovery.Seal(
                        partitionId,
                        log.epoch(),
                        log.startOffset(),
                        log.endOffset(),
                        log.leaderEpoch())));
    return new GroupResponse.Reconciled(
        new Recovery.Inventory(
            group.getReplica().getAppliedIndex(),
            !state.getMoveTable().getUndeliveredHandoffs().isEmpty(),
            recovery.getClosedEpoch(),
            recovery.isSuspended(),
            ownerships,
            copies,
            seals,
            computeFirstLeaderEpoch(group)));
  }

  static List<Recovery.LogBounds> listLogBounds(GroupState state) {
    List<Recovery.LogBounds> bounds = new ArrayList<>();
    for (OwnedPartition partition : state.getPartitions()) {
      bounds.add(
          new Recovery.LogBounds(
              partition.getPartitionId(),
              partition.getOwnership().epoch(),
              /* sealed= */ false,
              new OffsetRange(partition.getStartOffset(), partition.getEndOffset())));
    }
    state
        .getMoveTable()
        .getSealedLogs()
        .forEach(
            (partitionId, log) ->
                bounds.add(
                    new Recovery.LogBounds(
                        partitionId,
                        log.epoch(),
                        /* sealed= */ true,
                        new OffsetRange(log.startOffset(), log.endOffset()))));
    return bounds;
  }

  /** Owned partitions count too, because a recovered catalog can have lost their topic. */
  private static int computeFirstLeaderEpoch(DataGroup group) {
    if (group.getFormatVersion() < 2) {
      return 0;
    }
    return group.getState().getPartitions().stream()
        .mapToInt(partition -> partition.getLeaderEpoch(group.getReplica().getTerm()) + 1)
        .reduce(group.getState().getFirstLeaderEpoch(), Math::max);
  }

  private static RecoveryStep.RestoredPartition createRestoredPartition(
      int partitionId,
      List<Recovery.Copy> history,
      Recovery.@Nullable Seal seal,
      RouteTable routes) {
    Route route = routes.findRoute(partitionId);
    return new RecoveryStep.RestoredPartition(
        partitionId,
        Math.max(route == null ? 0 : route.leaderEpoch(), seal == null ? 0 : seal.leaderEpoch()),
        convertHistory(history),
        seal == null ? 0 : seal.endOffset(),
        seal == null ? 0 : seal.startOffset());
  }

  private static List<HistoryRange> convertHistory(List<Recovery.Copy> history) {
    return history.stream()
        .map(copy -> new HistoryRange(copy.holderGroupId(), copy.epoch(), copy.segments()))
        .toList();
  }
}
