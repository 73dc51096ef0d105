package io.flotilla.partition;

import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.schema.Since;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a data group remembers of recoveries, its own and those of others, and how it applies them.
 */
public final class GroupRecoveryState {
  /** Exceeds the elections that the lost members of a group can have held unnoticed. */
  private static final int LEADER_EPOCH_MARGIN = 1 << 16;

  record State(
      int fenceEpoch,
      int closedEpoch,
      int resumedEpoch,
      boolean suspended,
      Map<Integer, Long> lostBelowOffsets,
      @Since(2) int historyVersion,
      @Since(4) Map<Integer, Long> committedEndOffsets,
      @Since(4) List<Integer> incompleteIds) {
    static final State EMPTY = new State(0, 0, 0, false, Map.of(), 0, Map.of(), List.of());
  }

  /**
   * The parts of the group's state that a recovery changes, and the entry that is being applied.
   */
  record Target(
      int groupId,
      Int2ObjectMap<OwnedPartition> partitions,
      MoveTable moveTable,
      SegmentStore store,
      long term,
      long clockMillis,
      GroupListener listener) {}

  /** No move up to this epoch is sealed. */
  private int fenceEpoch;

  /** No move up to this epoch is activated. */
  private int closedEpoch;

  /** The recovery with this fence epoch has ended, so its delayed steps are ignored. */
  private int resumedEpoch;

  private boolean suspended;
  private int historyVersion;

  /**
   * The read-only partitions, each with the offset below which its remote history has a gap, or 0.
   * Only format version 1, whose histories cannot have gaps, sets such an offset.
   */
  private final Int2LongMap lostBelowOffsets;

  /**
   * During a suspension, by partition ID: the end of the records that are known to be committed, if
   * the survivor had further ones. Those follow at a resume offset.
   */
  private final Map<Integer, Long> committedEndOffsets;

  /** The read-only partitions whose producer state can lack stored batches. */
  private final Set<Integer> incompleteIds;

  GroupRecoveryState(State state) {
    committedEndOffsets = new TreeMap<>(state.committedEndOffsets);
    incompleteIds = new TreeSet<>(state.incompleteIds);
    fenceEpoch = state.fenceEpoch;
    closedEpoch = state.closedEpoch;
    resumedEpoch = state.resumedEpoch;
    suspended = state.suspended;
    historyVersion = state.historyVersion;
    lostBelowOffsets = new Int2LongLinkedOpenHashMap(state.lostBelowOffsets);
  }

  /**
   * Returns the branch of the appends that the survivor of {@code groupId} replays in the recovery
   * with {@code fenceEpoch}.
   */
  static long getReplayBranchId(int fenceEpoch, int groupId) {
    return getResumedBranchId(fenceEpoch) + groupId;
  }

  /** A partition enters this branch when it has skipped the offsets that the recovery gives up. */
  static long getResumedBranchId(int fenceEpoch) {
    return (long) fenceEpoch << Integer.SIZE;
  }

  public int getFenceEpoch() {
    return fenceEpoch;
  }

  /** Returns whether the group's ownerships can be outdated, so that it must not serve them. */
  public boolean isSuspended() {
    return suspended;
  }

  /** Returns how often a recovery has replaced the segments of a remote history. */
  public int getHistoryVersion() {
    return historyVersion;
  }

  public int getClosedEpoch() {
    return closedEpoch;
  }

  public boolean isReadOnly(int partitionId) {
    return !lostBelowOffsets.isEmpty() && lostBelowOffsets.containsKey(partitionId);
  }

  /**
   * Returns the partitions that need a {@link GroupCommand.RestoreProducers} before they resume.
   */
  public Set<Integer> getIncompletePartitionIds() {
    return Collections.unmodifiableSet(incompleteIds);
  }

  /** Returns null unless the group is suspended. The result has no index and no footer. */
  public @Nullable SegmentInfo findLastCommittedSegment(OwnedPartition partition) {
    if (!suspended) {
      return null;
    }
    long endOffset = committedEndOffsets.getOrDefault(partition.getPartitionId(), Long.MAX_VALUE);
    return partition.getClosedSegments().reversed().stream()
        .filter(segment -> segment.id().baseOffset() < endOffset)
        .findFirst()
        .map(
            last ->
                new SegmentInfo(
                    last.id(),
                    last.endOffset(),
                    last.getFooterPosition(),
                    last.maxTimestamp(),
                    /* footerBytes= */ 0,
                    /* footerCrc= */ 0))
        .orElse(null);
  }

  /** Returns null unless the partition is read-only. */
  public @Nullable Long findLostBelowOffset(int partitionId) {
    return isReadOnly(partitionId) ? lostBelowOffsets.get(partitionId) : null;
  }

  /**
   * Returns whether {@code move} is addressed to this generation of the group, which then has its
   * Prepare, its outcome, or the fence of the recovery that lost them.
   */
  public boolean recognizesMove(PartitionEpoch move, MoveTable moveTable) {
    ProducerBase base = moveTable.findBase(move.partitionId());
    return (base != null && base.move().equals(move))
        || !moveTable.isOpen(move)
        || move.epoch() <= (suspended ? fenceEpoch : closedEpoch);
  }

  boolean permitsSeal(PartitionEpoch move) {
    return !suspended && move.epoch() > fenceEpoch;
  }

  /**
   * A release from before the latest fence can come from a lost member, whose adoption is lost too.
   * A suspended group may not have the latest fence yet. The reconciliation drops redundant copies.
   */
  boolean permitsRelease(GroupCommand.ReleaseRange release) {
    return release.senderEpoch() == 0 || (!suspended && release.senderEpoch() >= fenceEpoch);
  }

  /** Lets a group that was created after a recovery name its fence in releases. */
  void inheritFence(Handoff handoff) {
    fenceEpoch = Math.max(fenceEpoch, handoff.fenceEpoch());
  }

  State captureState() {
    return new State(
        fenceEpoch,
        closedEpoch,
        resumedEpoch,
        suspended,
        new LinkedHashMap<>(lostBelowOffsets),
        historyVersion,
        new TreeMap<>(committedEndOffsets),
        List.copyOf(incompleteIds));
  }

  /** Call before the first append to {@code partition} that may never have committed. */
  void recordCommittedEnd(OwnedPartition partition) {
    committedEndOffsets.putIfAbsent(partition.getPartitionId(), partition.getEndOffset());
  }

  void markProducersIncomplete(int partitionId) {
    incompleteIds.add(partitionId);
  }

  /** Call when the ownership of the partition ends. */
  void forgetPartition(int partitionId) {
    committedEndOffsets.remove(partitionId);
    incompleteIds.remove(partitionId);
  }

  void restoreProducers(@Nullable OwnedPartition partition, ProducerRows producers) {
    if (partition != null && incompleteIds.remove(partition.getPartitionId())) {
      partition.getProducers().mergeRows(producers);
    }
  }

  /** A seal in the surviving log may never have committed, so it is not delivered. */
  void suspendGroup(MoveTable moveTable) {
    suspended = true;
    moveTable.undeliveredHandoffs.clear();
  }

  /**
   * Applies {@code handoff} unless the ordinary rules do, and returns whether it has. A suspended
   * group can have lost the move's Prepare, and the seal of its own earlier ownership.
   */
  boolean interceptActivation(Handoff handoff, Target target) {
    PartitionEpoch move = handoff.move();
    if (suspended && move.epoch() > closedEpoch) {
      OwnedPartition outdated = target.partitions.get(move.partitionId());
      if (outdated != null) {
        SegmentInfo last = findLastCommittedSegment(outdated);
        if (last != null
            && handoff.history().stream()
                .flatMap(range -> range.segments().stream())
                .noneMatch(segment -> segment.canContinue(last))) {
          preserveSegments(outdated, target.store);
        }
        relinquishPartition(
            outdated,
            handoff.history().stream()
                .flatMap(range -> range.segments().stream())
                .anyMatch(segment -> segment.endOffset() == outdated.getEndOffset()),
            target);
      }
      activatePartition(handoff, target);
    }
    return suspended || move.epoch() <= closedEpoch;
  }

  void applyStep(GroupCommand.Reconcile command, Target target) {
    if (command.fenceEpoch() < fenceEpoch || command.fenceEpoch() == resumedEpoch) {
      return;
    }
    fenceEpoch = command.fenceEpoch();
    switch (command.step()) {
      case RecoveryStep.Fence _ -> {}
      case RecoveryStep.CloseMoves _ -> {
        closedEpoch = fenceEpoch;
        target.moveTable.bases.values().removeIf(base -> base.move().epoch() <= closedEpoch);
      }
      case RecoveryStep.RaiseLeaderEpochs raise ->
          raise.minLeaderEpochs().forEach((id, epoch) -> raiseLeaderEpoch(id, epoch, target));
      case RecoveryStep.Relinquish relinquish -> {
        for (int partitionId : relinquish.partitionIds()) {
          OwnedPartition partition = target.partitions.get(partitionId);
          if (partition != null && partition.getOwnership().epoch() < fenceEpoch) {
            if (relinquish.unmatchedIds().contains(partitionId)) {
              preserveSegments(partition, target.store);
            }
            relinquishPartition(partition, relinquish.continuedIds().contains(partitionId), target);
          }
        }
      }
      case RecoveryStep.Restore restore ->
          restore
              .partitions()
              .forEach(restored -> restorePartition(restored, restore.skipsOffsets(), target));
      case RecoveryStep.ReplaceHistories replace ->
          replace
              .histories()
              .forEach((ownership, history) -> replaceHistory(ownership, history, target));
      case RecoveryStep.Finish finish -> finishRecovery(finish, target);
    }
  }

  void resumePartitions(GroupCommand.ResumePartitions command, Target target) {
    resumedEpoch = suspended || closedEpoch < fenceEpoch ? resumedEpoch : fenceEpoch;
    for (int partitionId : command.partitionIds()) {
      OwnedPartition partition = target.partitions.get(partitionId);
      if (partition != null && command.beginsBranch() && isReadOnly(partitionId)) {
        partition.beginBranch(getResumedBranchId(fenceEpoch));
        partition.closeActiveSegment(target.store);
      }
      long lostBelowOffset = lostBelowOffsets.remove(partitionId);
      if (partition != null && lostBelowOffset > 0 && !partition.getRemoteHistory().isEmpty()) {
        target.moveTable.undeliveredReleases.addAll(
            partition.expireSegments(
                new GroupCommand.Expiry(partition.getOwnership(), lostBelowOffset, false),
                target.store));
      }
    }
  }

  private static void raiseLeaderEpoch(int partitionId, int minLeaderEpoch, Target target) {
    OwnedPartition partition = target.partitions.get(partitionId);
    if (partition != null) {
      partition.raiseLeaderEpoch(minLeaderEpoch, target.term);
      target.listener.handleOwnershipChange(partitionId);
    }
  }

  private void replaceHistory(PartitionEpoch ownership, List<HistoryRange> history, Target target) {
    OwnedPartition partition = target.partitions.get(ownership.partitionId());
    if (partition == null
        || !partition.getOwnership().equals(ownership)
        || partition.getRemoteHistory().isEmpty()) {
      return;
    }
    List<HistoryRange> formerHistory = partition.getRemoteHistory();
    if (partition.replaceRemoteHistory(history)) {
      partition.preserveOmittedSegments(formerHistory, target.store);
      historyVersion++;
      lostBelowOffsets.put(ownership.partitionId(), 0L);
    }
    for (HistoryRange range : partition.getRemoteHistory()) {
      if (range.holderGroupId() == target.groupId) {
        target.moveTable.holdSegments(
            new PartitionEpoch(ownership.partitionId(), range.holderEpoch()), range.segments());
      }
    }
  }

  private void finishRecovery(RecoveryStep.Finish finish, Target target) {
    finish.orphans().forEach(target.moveTable.heldCopies::remove);
    lostBelowOffsets.putAll(finish.lostBelowOffsets());
    if (suspended) {
      suspended = false;
      committedEndOffsets.clear();
      for (int partitionId : target.partitions.keySet()) {
        if (finish.skipsOffsets()) {
          skipLostOffsets(target.partitions.get(partitionId), target.store);
        }
        lostBelowOffsets.putIfAbsent(partitionId, 0L);
        target.listener.handleOwnershipChange(partitionId);
      }
    }
  }

  /** A partition with remote history can have been activated without its Prepare. */
  private void skipLostOffsets(OwnedPartition partition, SegmentStore store) {
    long branchId = getResumedBranchId(fenceEpoch);
    if (partition.getNextSegmentId().branchId() != branchId) {
      partition.beginBranch(branchId);
      partition.skipToOffset(
          ResumeOffsets.getResumeOffset(fenceEpoch, partition.getEndOffset()), store);
    }
    if (!partition.getRemoteHistory().isEmpty()) {
      incompleteIds.add(partition.getPartitionId());
    }
  }

  /** A group that has lost a seal has acknowledged appends beside the partition's later owner. */
  private static void preserveSegments(OwnedPartition partition, SegmentStore store) {
    store.preserveSegments(partition.getClosedSegments().stream().map(SegmentInfo::id).toList());
  }

  private void relinquishPartition(OwnedPartition partition, boolean continued, Target target) {
    // The log has continued in another group, so these appends have no position in it.
    Long committedEndOffset = committedEndOffsets.get(partition.getPartitionId());
    if (committedEndOffset != null) {
      partition.setAsideSegmentsFrom(committedEndOffset, target.store);
    }
    forgetPartition(partition.getPartitionId());
    // A footer after fewer batches than the lost seal's would give one segment ID two contents.
    if (continued) {
      partition.expireSegments(
          new GroupCommand.Expiry(partition.getOwnership(), 0, true), target.store);
    }
    target.partitions.remove(partition.getPartitionId());
    lostBelowOffsets.remove(partition.getPartitionId());
    if (!partition.getClosedSegments().isEmpty()) {
      target.moveTable.heldCopies.put(partition.getOwnership(), partition.getClosedSegments());
    }
    target.listener.handleOwnershipChange(partition.getPartitionId());
  }

  private void restorePartition(
      RecoveryStep.RestoredPartition restored, boolean skipsOffsets, Target target) {
    if (target.partitions.containsKey(restored.partitionId())) {
      return;
    }
    List<HistoryRange> history = restored.history();
    long endOffset =
        Math.max(
            restored.minEndOffset(),
            history.isEmpty() ? 0 : history.getLast().segments().getLast().endOffset());
    long startOffset =
        history.isEmpty() ? endOffset : history.getFirst().segments().getFirst().id().baseOffset();
    lostBelowOffsets.put(restored.partitionId(), 0L);
    activatePartition(
        new Handoff(
            new PartitionEpoch(restored.partitionId(), fenceEpoch),
            /* destinationGroupId= */ 0,
            skipsOffsets ? Math.min(startOffset, restored.maxStartOffset()) : startOffset,
            endOffset,
            restored.leaderEpoch(),
            target.clockMillis,
            endOffset,
            ProducerRows.EMPTY,
            history,
            /* branchId= */ 0,
            fenceEpoch,
            /* ages= */ null,
            /* unvalidatedEndOffset= */ null,
            /* importing= */ false,
            /* cleaningProgress= */ null,
            /* cleanedBounds= */ null,
            /* importedBounds= */ null),
        target);
    if (skipsOffsets) {
      skipLostOffsets(target.partitions.get(restored.partitionId()), target.store);
    }
  }

  private static void activatePartition(Handoff handoff, Target target) {
    PartitionEpoch move = handoff.move();
    ProducerBase base = target.moveTable.findBase(move.partitionId());
    if (base == null || !base.move().equals(move) || base.baseOffset() != handoff.baseOffset()) {
      base = new ProducerBase(move, handoff.baseOffset(), ProducerRows.EMPTY);
    }
    // Activation in an earlier term raises the leader epoch by the difference.
    target.partitions.put(
        move.partitionId(),
        OwnedPartition.activate(
            handoff, base, target.term - LEADER_EPOCH_MARGIN, target.clockMillis));
    target.moveTable.consumeEpoch(move);
    target.listener.handleOwnershipChange(move.partitionId());
  }
}
