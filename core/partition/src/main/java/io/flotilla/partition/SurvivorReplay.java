package io.flotilla.partition;

import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Prepares the state of a recovered group's only replica, while that applies the rest of its log.
 * The result is published as a snapshot, so it may depend on the local store.
 *
 * <p>The lost members can have continued a segment differently, so the remaining appends go to
 * segments of their own branch. The offsets of an append that is not known to be committed can
 * belong to other records, so it is stored at the partition's resume offset.
 */
public final class SurvivorReplay {
  /**
   * Exceeds the producer IDs that lost entries can have reserved. After a backward step of the wall
   * clock, these follow the survivor's last block and not the clock.
   */
  private static final long PRODUCER_ID_MARGIN = 1L << 32;

  private final GroupState state;
  private final SegmentStore store;
  private final int groupId;
  private final int fenceEpoch;
  private final long branchId;
  private final Set<SegmentId> damagedIds;
  private final List<SegmentInfo> salvagedRuns;
  private final Map<SegmentId, SegmentInfo> intactPrefixesById = new HashMap<>();

  /** By partition ID, where the lost log continues on the branch that the replay has left. */
  private final Map<Integer, SegmentId> continuationIds = new HashMap<>();

  private final Set<PartitionEpoch> skippedOwnerships = new HashSet<>();

  private SurvivorReplay(
      GroupState state,
      SegmentStore store,
      int groupId,
      int fenceEpoch,
      List<SegmentInfo> intactPrefixes) {
    this.fenceEpoch = fenceEpoch;
    branchId = getBranchId(fenceEpoch, groupId);
    this.groupId = groupId;
    this.damagedIds = new HashSet<>(store.listPendingRepairs());
    intactPrefixes.forEach(prefix -> damagedIds.add(prefix.id()));
    salvagedRuns = intactPrefixes.stream().filter(run -> run.id().isOnBranch(branchId)).toList();
    this.state = state;
    this.store = store;

    intactPrefixes.forEach(
        prefix ->
            intactPrefixesById.merge(
                prefix.id(),
                prefix,
                BinaryOperator.maxBy(Comparator.comparingLong(SegmentInfo::sizeBytes))));
  }

  /** Returns the branch of the replayed appends, and of the blocks that follow a damaged one. */
  public static long getBranchId(int fenceEpoch, int groupId) {
    return GroupRecoveryState.getReplayBranchId(fenceEpoch, groupId);
  }

  public static SurvivorReplay begin(
      GroupState state,
      SegmentStore store,
      int groupId,
      int fenceEpoch,
      List<SegmentInfo> intactPrefixes) {

    state.completePendingCapture();
    long branchId = getBranchId(fenceEpoch, groupId);
    var replay = new SurvivorReplay(state, store, groupId, fenceEpoch, intactPrefixes);
    // An interrupted attempt can have replayed another log.
    store.delete(
        store.listSegments().stream()
            .filter(id -> id.isOnBranch(branchId) && !replay.intactPrefixesById.containsKey(id))
            .toList());
    replay.beginBranches();
    return replay;
  }

  /**
   * Passes {@code command} to {@code applier}. Omits releases, because the owner can be recovered
   * too, from before its copy of the history. The reconciliation drops redundant copies.
   */
  public void replayCommand(byte[] command, boolean committed, Consumer<byte[]> applier) {
    if (!AppendCommand.isAppendCommand(command)) {
      if (!(GroupCommand.decode(command) instanceof GroupCommand.ReleaseRange)) {
        applyControlCommand(command, applier);
        // The command can add a partition or change its branch.
        beginBranches();
      }
    } else if (committed) {
      applier.accept(command);
    } else {
      AppendCommand.splitCommand(
          command,
          (append, partitionId) -> {
            OwnedPartition partition = state.findPartition(partitionId);
            if (partition != null) {
              skipLostOffsets(partition);
            }
            applier.accept(append);
          });
    }
  }

  /**
   * A seal ends the group's reference to the remote history that it has copied. The holders can
   * have lost that history, so the group holds it too. The reconciliation drops redundant copies.
   */
  private void applyControlCommand(byte[] command, Consumer<byte[]> applier) {
    List<OwnedPartition> unadoptedPartitions =
        state.getPartitions().stream()
            .filter(partition -> !partition.getRemoteHistory().isEmpty())
            .toList();
    applier.accept(command);
    for (OwnedPartition partition : unadoptedPartitions) {
      if (state.findPartition(partition.getOwnership()) == null) {
        for (HistoryRange range : partition.getRemoteHistory()) {
          holdCopy(
              new PartitionEpoch(partition.getPartitionId(), range.holderEpoch()),
              range.segments());
        }
      }
    }
  }

  /** Has no effect if the next batch is in a stored segment, which shows that it is committed. */
  private void skipLostOffsets(OwnedPartition partition) {
    List<SegmentInfo> continuation = findContinuation(partition);
    if ((continuation.isEmpty() || continuation.getLast().endOffset() <= partition.getEndOffset())
        && skippedOwnerships.add(partition.getOwnership())) {
      state.getRecovery().recordCommittedEnd(partition);
      partition.skipToOffset(
          ResumeOffsets.getResumeOffset(fenceEpoch, partition.getEndOffset()), store);
    }
  }

  private void beginBranches() {
    for (OwnedPartition partition : state.getPartitions()) {
      SegmentId nextId = partition.getNextSegmentId();
      if (nextId.branchId() != branchId) {
        continuationIds.put(partition.getPartitionId(), nextId);
      }
      partition.beginBranch(branchId);
    }
  }

  /** Holds those of {@code segments} that are stored. The reconciliation drops redundant copies. */
  public void holdCopy(PartitionEpoch copy, List<SegmentInfo> segments) {
    state.getMoveTable().holdSegments(copy, segments);
  }

  /** Call after the last entry. */
  public void finishReplay() {
    state.skipProducerIds(PRODUCER_ID_MARGIN);
    // An adoption in the log may never have committed. The reconciliation drops redundant copies.
    state.getMoveTable().undeliveredReleases.clear();

    Map<PartitionEpoch, List<SegmentInfo>> heldCopies = state.getMoveTable().heldCopies;
    heldCopies.replaceAll((_, segments) -> selectStored(segments));
    heldCopies.values().removeIf(List::isEmpty);
    state.getPartitions().forEach(this::holdStoredHistory);
  }

  /** The lost members can have adopted the history and had its holders release it. */
  private void holdStoredHistory(OwnedPartition partition) {
    partition.resetCleaning();
    partition.closeActiveSegment(store);
    adoptContinuation(partition);
    if (skippedOwnerships.contains(partition.getOwnership())) {
      partition.beginBranch(GroupRecoveryState.getResumedBranchId(fenceEpoch));
    }
    // No learner could catch up with a missing segment. The reconciliation looks for it elsewhere.
    if (!partition.getClosedSegments().stream().allMatch(this::isStored)) {
      partition.revokeAdoption(groupId);
    }
    for (HistoryRange range : partition.getRemoteHistory()) {
      state
          .getMoveTable()
          .holdSegments(
              new PartitionEpoch(partition.getPartitionId(), range.holderEpoch()),
              selectStored(range.segments()));
    }
  }

  /** Only committed batches reach a segment, so those beyond the surviving log continue it. */
  private void adoptContinuation(OwnedPartition partition) {
    List<SegmentInfo> segments = findContinuation(partition);
    if (!segments.isEmpty() && segments.getLast().endOffset() > partition.getEndOffset()) {
      partition.extendLog(segments);
      state.getRecovery().markProducersIncomplete(partition.getPartitionId());
    }
  }

  private List<SegmentInfo> findContinuation(OwnedPartition partition) {
    List<SegmentInfo> segments = new ArrayList<>();
    SegmentInfo next = intactPrefixesById.get(continuationIds.get(partition.getPartitionId()));
    while (next != null && isStored(next)) {
      segments.add(next);
      next =
          intactPrefixesById.get(
              new SegmentId(partition.getPartitionId(), next.endOffset(), next.id().branchId()));
    }
    return segments;
  }

  private List<SegmentInfo> selectStored(List<SegmentInfo> segments) {
    return segments.stream()
        .flatMap(
            segment -> Stream.concat(findIntactPart(segment).stream(), streamSalvagedRuns(segment)))
        .toList();
  }

  private Stream<SegmentInfo> streamSalvagedRuns(SegmentInfo segment) {
    return salvagedRuns.stream()
        .filter(
            run ->
                run.id().partitionId() == segment.id().partitionId()
                    && run.id().baseOffset() >= segment.id().baseOffset()
                    && run.endOffset() <= segment.endOffset());
  }

  private boolean isStored(SegmentInfo segment) {
    return findIntactPart(segment).filter(segment::equals).isPresent();
  }

  private Optional<SegmentInfo> findIntactPart(SegmentInfo segment) {
    long length = store.getLength(segment.id());
    if (length >= segment.sizeBytes() && !damagedIds.contains(segment.id())) {
      return Optional.of(segment);
    }
    return Optional.ofNullable(intactPrefixesById.get(segment.id()))
        .filter(prefix -> prefix.sizeBytes() > 0 && length >= prefix.sizeBytes())
        .map(prefix -> prefix.sizeBytes() < segment.sizeBytes() ? prefix : segment);
  }
}
