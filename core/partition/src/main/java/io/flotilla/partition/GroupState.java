package io.flotilla.partition;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.schema.Since;
import io.flotilla.storage.segment.SegmentStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a data group. Ownership, producer sequences and offsets are decided here,
 * when an entry is applied, so all replicas agree and a refused batch takes no offset. Owned by the
 * node thread.
 */
public final class GroupState {
  /** The number of IDs that one AllocateProducerIds reserves. */
  public static final int PRODUCER_ID_BLOCK_SIZE = 1000;

  /** The distance between IDs of a block. The remainder of an ID is the group's ID. */
  public static final long PRODUCER_ID_STRIDE = 1L << 21;

  private static final long MAX_PRODUCER_ID_TIME_MILLIS = 3L << 40;
  private static final long PRODUCER_IDS_PER_GENERATION = 1L << 34;

  /** Keeps producer IDs below 2^63. */
  private static final long MAX_PRODUCER_ID_GENERATION = 32;

  /** One entry advances the clock by at most this, so a wrong wall clock expires no producer. */
  private static final long MAX_CLOCK_STEP_MILLIS = 10_000;

  private static final Codec<Snapshot> SNAPSHOT_CODEC = Codec.create(Snapshot.class);

  private record Snapshot(
      long clockMillis,
      long lastWallClockMillis,
      long nextProducerNumber,
      List<OwnedPartition.State> partitions,
      MoveTable.State moveTable,
      GroupRecoveryState.State recovery,
      @Since(2) int firstLeaderEpoch,
      @Since(5) long maxDeletedEndOffset) {}

  private final int groupId;
  private final SegmentStore store;
  private final Int2ObjectMap<OwnedPartition> partitions = new Int2ObjectLinkedOpenHashMap<>();
  private final MoveTable moveTable;
  private final GroupRecoveryState recovery;
  private long clockMillis;
  private long lastWallClockMillis;
  private long nextProducerNumber;
  private int firstLeaderEpoch;
  private long maxDeletedEndOffset;

  /** The capture that may still read this state. */
  private @Nullable GroupCapture pendingCapture;

  /** Restores a snapshot, or creates the state of a new group if {@code snapshot} is empty. */
  public GroupState(int groupId, SegmentStore store, byte[] snapshot) {
    this.groupId = groupId;
    this.store = store;
    Snapshot state =
        snapshot.length == 0
            ? new Snapshot(
                0, 0, 0, List.of(), MoveTable.State.EMPTY, GroupRecoveryState.State.EMPTY, 0, 0)
            : SNAPSHOT_CODEC.decode(snapshot);
    clockMillis = state.clockMillis;
    lastWallClockMillis = state.lastWallClockMillis;
    nextProducerNumber = state.nextProducerNumber;
    firstLeaderEpoch = state.firstLeaderEpoch;
    maxDeletedEndOffset = state.maxDeletedEndOffset;
    moveTable = new MoveTable(state.moveTable);
    recovery = new GroupRecoveryState(state.recovery);
    for (OwnedPartition.State partition : state.partitions) {
      partitions.put(partition.ownership().partitionId(), new OwnedPartition(partition));
    }
  }

  public @Nullable OwnedPartition findPartition(int partitionId) {
    return partitions.get(partitionId);
  }

  /** Returns the partition only if it is owned in exactly the epoch of {@code ownership}. */
  public @Nullable OwnedPartition findPartition(PartitionEpoch ownership) {
    OwnedPartition partition = partitions.get(ownership.partitionId());
    return partition != null && partition.getOwnership().equals(ownership) ? partition : null;
  }

  public Collection<OwnedPartition> getPartitions() {
    return Collections.unmodifiableCollection(partitions.values());
  }

  public MoveTable getMoveTable() {
    return moveTable;
  }

  public GroupRecoveryState getRecovery() {
    return recovery;
  }

  /**
   * Returns the highest of the fence epoch and the group's epochs of the partitions of {@code
   * copies}. A group that was created after a recovery can lack its fence, but has higher epochs.
   */
  public int getHighestKnownEpoch(List<PartitionEpoch> copies) {
    return copies.stream()
        .mapToInt(copy -> moveTable.getHighestEpoch(copy.partitionId()))
        .reduce(recovery.getFenceEpoch(), Math::max);
  }

  /** Returns the lowest leader epoch above those of all partitions that the group has deleted. */
  public int getFirstLeaderEpoch() {
    return firstLeaderEpoch;
  }

  /** Returns the highest end offset of the partitions that the group has deleted. */
  public long getMaxDeletedEndOffset() {
    return maxDeletedEndOffset;
  }

  long getClockMillis() {
    return clockMillis;
  }

  /** Returns the first ID of the block that the latest AllocateProducerIds reserved. */
  public long getLatestProducerIdBlock() {
    return (nextProducerNumber - PRODUCER_ID_BLOCK_SIZE) * PRODUCER_ID_STRIDE + groupId;
  }

  /**
   * For a group that restarts empty in {@code generation}: continues above the IDs that any clock
   * can have caused. {@code wallClockMillis} separates two recoveries from one catalog backup.
   */
  public void skipUnknownProducerIds(long generation, long wallClockMillis) {
    nextProducerNumber =
        MAX_PRODUCER_ID_TIME_MILLIS
            + Math.min(generation, MAX_PRODUCER_ID_GENERATION) * PRODUCER_IDS_PER_GENERATION
            + Math.floorMod(wallClockMillis, PRODUCER_IDS_PER_GENERATION / 2);
  }

  void skipProducerIds(long idCount) {
    nextProducerNumber += idCount;
  }

  /** Returns whether the group can be deleted without losing data or a step of a move. */
  public boolean isDrained() {
    return partitions.isEmpty()
        && moveTable.heldCopies.isEmpty()
        && moveTable.undeliveredHandoffs.isEmpty()
        && moveTable.undeliveredReleases.isEmpty();
  }

  /**
   * Applies a committed entry.
   *
   * @param configurationIndex the index of the last configuration before the entry
   */
  public void applyCommand(
      byte[] payload, long term, long configurationIndex, GroupListener listener) {
    if (AppendCommand.isAppendCommand(payload)) {
      applyAppends(payload, term, listener);
      return;
    }
    completePendingCapture();
    switch (GroupCommand.decode(payload)) {
      case GroupCommand.CreatePartitions create -> {
        IntSet importingIds = new IntOpenHashSet(create.importingIds());
        for (int partitionId : create.partitionIds()) {
          PartitionEpoch ownership = new PartitionEpoch(partitionId, 1);
          if (moveTable.isOpen(ownership)) {
            OwnedPartition partition =
                OwnedPartition.createEmpty(
                    ownership,
                    create.firstLeaderEpoch() - term,
                    create.timestampsValidated(),
                    importingIds.contains(partitionId));
            partition.skipToOffset(create.firstOffsetsById().getOrDefault(partitionId, 0L), store);
            addPartition(partition, listener);
          }
        }
      }
      case GroupCommand.DeletePartitions delete -> {
        for (int partitionId : delete.partitionIds()) {
          OwnedPartition partition = partitions.get(partitionId);
          if (partition != null && delete.recordsLeaderEpoch()) {
            firstLeaderEpoch = Math.max(firstLeaderEpoch, partition.getLeaderEpoch(term) + 1);
          }
          if (partition != null && delete.recordsEndOffset()) {
            maxDeletedEndOffset = Math.max(maxDeletedEndOffset, partition.getEndOffset());
          }
          deletePartition(partitionId, listener);
        }
      }
      case GroupCommand.ImportBatches command -> importBatches(command, term, listener);
      case GroupCommand.EndImports end ->
          end.partitionIds().stream()
              .map(this::findPartition)
              .filter(Objects::nonNull)
              .forEach(partition -> endImports(partition, end));
      case GroupCommand.AllocateProducerIds allocate ->
          nextProducerNumber =
              PRODUCER_ID_BLOCK_SIZE
                  + Math.max(
                      nextProducerNumber,
                      Math.min(allocate.wallClockMillis(), MAX_PRODUCER_ID_TIME_MILLIS));
      case GroupCommand.ExpireProducers expire -> expireProducers(expire);
      case GroupCommand.RestoreProducer restore -> restoreProducer(restore);
      case GroupCommand.ResumeProducer resume -> resumeProducer(resume);
      case GroupCommand.Prepare prepare -> prepare.bases().forEach(this::storeBase);
      case GroupCommand.DiscardPrepared discard -> {
        for (PartitionEpoch move : discard.moves()) {
          moveTable.consumeEpoch(move);
          listener.handleOwnershipChange(move.partitionId());
        }
      }
      case GroupCommand.Seal seal ->
          seal.moves().stream()
              .filter(prepared -> recovery.permitsSeal(prepared.move()))
              .forEach(move -> sealPartition(move, seal, term, listener));
      case GroupCommand.CancelMoves cancel ->
          cancel.moves().stream()
              .filter(move -> partitions.containsKey(move.partitionId()))
              .forEach(moveTable::consumeEpoch);
      case GroupCommand.Activate activate ->
          activate.handoffs().forEach(handoff -> activatePartition(handoff, term, listener));
      case GroupCommand.ConfirmActivation confirm ->
          confirm.moves().forEach(moveTable.undeliveredHandoffs::remove);
      case GroupCommand.AdoptRange adopt -> {
        if (adopt.configurationIndex() == configurationIndex
            && adopt.historyVersion() == recovery.getHistoryVersion()) {
          adopt.ownerships().forEach(this::adoptHistory);
        }
      }
      case GroupCommand.Suspend _ -> recovery.suspendGroup(moveTable);
      case GroupCommand.Reconcile reconcile ->
          recovery.applyStep(reconcile, createRecoveryTarget(term, listener));
      case GroupCommand.ResumePartitions resume ->
          recovery.resumePartitions(resume, createRecoveryTarget(term, listener));
      case GroupCommand.RestoreProducers restore ->
          recovery.restoreProducers(findPartition(restore.ownership()), restore.producers());
      case GroupCommand.ExpireSegments expire -> expire.expiries().forEach(this::expireSegments);
      case GroupCommand.CleanSegments clean -> {
        OwnedPartition partition = findPartition(clean.ownership());
        if (partition != null && acceptsCleaning(partition)) {
          partition.applyCleaningStep(clean.passId(), clean.step(), term, store);
        } else if (partition != null) {
          partition.applyCleaningStep(clean.passId(), new CleaningStep.Abort(), term, store);
        }
      }
      case GroupCommand.AdvanceAges step -> {
        partitions.values().forEach(partition -> partition.advanceAges(step.elapsedMillis(), term));
        listener.handleAgeStep();
      }
      case GroupCommand.ReleaseRange release -> {
        if (recovery.permitsRelease(release)) {
          release.copies().forEach(moveTable.heldCopies::remove);
        }
      }
      case GroupCommand.ConfirmRelease confirm ->
          confirm.releases().forEach(moveTable.undeliveredReleases::remove);
    }
  }

  /** Fixes the current state without copying producers. The supplier can run on any thread. */
  public Supplier<byte[]> captureSnapshot() {
    StateCapture capture = beginCapture(/* withSnapshot= */ true);
    completePendingCapture();
    return capture::encodeSnapshot;
  }

  /** Fixes the current state without visiting its partitions. */
  public StateCapture beginCapture(boolean withSnapshot) {
    completePendingCapture();
    pendingCapture =
        new GroupCapture(
            List.copyOf(partitions.values()),
            moveTable,
            withSnapshot ? createEncoder() : null,
            () -> pendingCapture = null);
    return pendingCapture;
  }

  /** Must precede each change of the state other than an append. */
  void completePendingCapture() {
    if (pendingCapture != null) {
      pendingCapture.completeCapture();
    }
  }

  private GroupCapture.Encoder createEncoder() {
    GroupRecoveryState.State recoveryState = recovery.captureState();
    long clock = clockMillis;
    long wallClock = lastWallClockMillis;
    long producerNumber = nextProducerNumber;
    int leaderEpoch = firstLeaderEpoch;
    long deletedEndOffset = maxDeletedEndOffset;
    return (partitionStates, moveTableState) ->
        SNAPSHOT_CODEC.encode(
            new Snapshot(
                clock,
                wallClock,
                producerNumber,
                partitionStates,
                moveTableState,
                recoveryState,
                leaderEpoch,
                deletedEndOffset));
  }

  private GroupRecoveryState.Target createRecoveryTarget(long term, GroupListener listener) {
    return new GroupRecoveryState.Target(
        groupId, partitions, moveTable, store, term, clockMillis, listener);
  }

  private void applyAppends(byte[] payload, long term, GroupListener listener) {
    ByteBuffer source = ByteBuffer.wrap(payload).position(1);
    advanceClock(source.getLong());
    AppendContext context = new AppendContext(term, clockMillis, source.getInt(), store, listener);
    for (int batchIndex = 0; source.hasRemaining(); batchIndex++) {
      OwnedPartition partition = partitions.get(source.getInt());
      int sizeBytes = RecordBatches.getSizeBytes(payload, source.position());
      // Log entries are immutable, so offsets are written into a copy of each batch.
      byte[] batchCopy = store.getScratchArray(sizeBytes);
      source.get(batchCopy, 0, sizeBytes);
      if (partition == null) {
        listener.handleAppend(batchIndex, LogError.NOT_LEADER, -1, null);
      } else if (partition.isImporting() || recovery.isReadOnly(partition.getPartitionId())) {
        listener.handleAppend(batchIndex, LogError.UNAVAILABLE, -1, partition);
      } else {
        if (pendingCapture != null) {
          pendingCapture.capturePartition(partition);
        }
        partition.appendBatch(batchCopy, context, batchIndex);
      }
    }
  }

  /** Returns false after a recovery too, which can have given up imported batches. */
  public boolean acceptsImports(OwnedPartition partition) {
    return partition.isImporting()
        && !recovery.isSuspended()
        && !recovery.isReadOnly(partition.getPartitionId());
  }

  /** A move and a recovery each rely on a list of segments. */
  public boolean acceptsCleaning(OwnedPartition partition) {
    return partition.getRemoteHistory().isEmpty()
        && !recovery.isSuspended()
        && !recovery.isReadOnly(partition.getPartitionId());
  }

  /** A recovery leaves its own gap. */
  private void endImports(OwnedPartition partition, GroupCommand.EndImports command) {
    boolean skipsOffsets =
        partition.isImporting() && !recovery.isReadOnly(partition.getPartitionId());
    partition.endImports(store);
    long nextOffset =
        Math.max(
            command.minOffsetsById().getOrDefault(partition.getPartitionId(), 0L),
            partition.getEndOffset() + command.gapLength());
    if (skipsOffsets && nextOffset > partition.getEndOffset()) {
      partition.skipToOffset(nextOffset, store);
    }
  }

  private void importBatches(
      GroupCommand.ImportBatches command, long term, GroupListener listener) {
    var context = new AppendContext(term, clockMillis, command.segmentBytes(), store, listener);
    for (BatchImport batchImport : command.imports()) {
      OwnedPartition partition = partitions.get(batchImport.partitionId());
      if (partition != null && acceptsImports(partition)) {
        moveTable.undeliveredReleases.addAll(
            partition.importBatches(batchImport, command.recordsBounds(), context));
      }
    }
  }

  private void advanceClock(long wallClockMillis) {
    clockMillis += Math.clamp(wallClockMillis - lastWallClockMillis, 0, MAX_CLOCK_STEP_MILLIS);
    lastWallClockMillis = wallClockMillis;
  }

  private void expireProducers(GroupCommand.ExpireProducers command) {
    // The cutoff precedes the step of the clock, as did the leader's choice of idleMillis.
    for (int partitionId : command.partitionIds()) {
      OwnedPartition partition = partitions.get(partitionId);
      if (partition != null) {
        partition.expireProducers(clockMillis - command.idleMillis(), command.maxExpiredCount());
      }
    }
    advanceClock(command.wallClockMillis());
  }

  private void restoreProducer(GroupCommand.RestoreProducer command) {
    OwnedPartition partition = findPartition(command.ownership());
    if (partition != null) {
      partition.restoreProducer(command.producerId(), command.window(), clockMillis);
    }
  }

  private void resumeProducer(GroupCommand.ResumeProducer command) {
    OwnedPartition partition = findPartition(command.ownership());
    if (partition != null) {
      partition.resumeProducer(command, clockMillis);
    }
  }

  private void addPartition(OwnedPartition partition, GroupListener listener) {
    if (partitions.put(partition.getPartitionId(), partition) != null) {
      throw new InvariantViolationError(
          "Partition is already owned: groupId=%d ownership=%s"
              .formatted(groupId, partition.getOwnership()));
    }
    moveTable.consumeEpoch(partition.getOwnership());
    listener.handleOwnershipChange(partition.getPartitionId());
  }

  private void storeBase(ProducerBase base) {
    PartitionEpoch move = base.move();
    ProducerBase stored = moveTable.bases.get(move.partitionId());
    if (moveTable.isOpen(move) && (stored == null || stored.move().epoch() < move.epoch())) {
      moveTable.bases.put(move.partitionId(), base);
    }
  }

  private void sealPartition(
      GroupCommand.PreparedMove prepared,
      GroupCommand.Seal seal,
      long term,
      GroupListener listener) {
    PartitionEpoch move = prepared.move();
    OwnedPartition partition = partitions.get(move.partitionId());
    if (partition == null || !moveTable.isOpen(move)) {
      return;
    }
    partitions.remove(move.partitionId());
    recovery.forgetPartition(move.partitionId());
    moveTable.consumeEpoch(move);
    moveTable.sealEpochs.put(move.partitionId(), move.epoch());
    if (seal.recordsBounds()) {
      moveTable.sealedLogs.put(
          move.partitionId(),
          new SealedLog(
              partition.getOwnership().epoch(),
              partition.getStartOffset(),
              partition.getEndOffset(),
              partition.getLeaderEpoch(term)));
    }
    moveTable.undeliveredHandoffs.put(
        move,
        partition.seal(
            prepared,
            groupId,
            seal.destinationGroupId(),
            seal.recordsBounds() ? recovery.getFenceEpoch() : 0,
            term,
            clockMillis,
            store));
    if (!partition.getClosedSegments().isEmpty()) {
      moveTable.heldCopies.put(partition.getOwnership(), partition.getClosedSegments());
    }
    listener.handleOwnershipChange(move.partitionId());
  }

  private void activatePartition(Handoff handoff, long term, GroupListener listener) {
    if (!moveTable.isOpen(handoff.move())
        || recovery.interceptActivation(handoff, createRecoveryTarget(term, listener))) {
      return;
    }
    ProducerBase base = moveTable.bases.get(handoff.move().partitionId());
    if (base == null) {
      throw new InvariantViolationError(
          "Seal without Prepare: groupId=%d move=%s".formatted(groupId, handoff.move()));
    }
    recovery.inheritFence(handoff);
    addPartition(OwnedPartition.activate(handoff, base, term, clockMillis), listener);
  }

  private void expireSegments(GroupCommand.Expiry expiry) {
    OwnedPartition partition = findPartition(expiry.ownership());
    if (partition != null) {
      moveTable.undeliveredReleases.addAll(partition.expireSegments(expiry, store));
    }
  }

  private void adoptHistory(PartitionEpoch ownership) {
    OwnedPartition partition = findPartition(ownership);
    if (partition != null) {
      moveTable.undeliveredReleases.addAll(partition.adoptHistory());
    }
  }

  /** The epoch fence stays, so a late CreatePartitions or Activate cannot restore the partition. */
  private void deletePartition(int partitionId, GroupListener listener) {
    OwnedPartition partition = partitions.get(partitionId);
    if (partition != null) {
      expireSegments(
          new GroupCommand.Expiry(
              partition.getOwnership(), partition.getEndOffset(), /* closeActiveSegment= */ true));
      partitions.remove(partitionId);
      recovery.forgetPartition(partitionId);
      listener.handleOwnershipChange(partitionId);
    }
  }
}
