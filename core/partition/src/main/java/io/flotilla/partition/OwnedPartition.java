package io.flotilla.partition;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.CleanedOffsets;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.schema.Since;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition between its creation or activation in a group and its seal. */
public final class OwnedPartition {
  /**
   * The stored form.
   *
   * @param leaderEpochBase the leader epoch minus the group's term
   * @param clockBaseMillis the partition's clock minus the group's
   * @param activeFirstTimestamp read only by the release of format version 1
   * @param ages null until the first step
   * @param unvalidatedEndOffset null until a command of format version 2 has applied to it
   * @param cleanedBounds those of all passes. Null if unknown, or without any replacement
   */
  record State(
      PartitionEpoch ownership,
      long leaderEpochBase,
      long clockBaseMillis,
      long startOffset,
      long endOffset,
      List<HistoryRange> remoteHistory,
      List<SegmentInfo> closedSegments,
      ActiveSegment.@Nullable State activeSegment,
      long activeFirstTimestamp,
      ProducerRows producers,
      @Since(2) long branchId,
      @Since(2) @Nullable AppendAges ages,
      @Since(2) @Nullable Long unvalidatedEndOffset,
      @Since(4) boolean importing,
      @Since(4) @Nullable CleaningProgress cleaningProgress,
      @Since(4) CleaningPass.@Nullable State cleaningPass,
      @Since(5) CleaningStep.@Nullable PassBounds cleanedBounds,
      @Since(5) @Nullable ImportedBounds importedBounds) {}

  private final PartitionEpoch ownership;
  private final long clockBaseMillis;
  private final ProducerTable producers;
  private long leaderEpochBase;
  private long startOffset;
  private long endOffset;

  // In offset order: remote history, closed segments, the active segment. The lists are immutable.
  private List<HistoryRange> remoteHistory;
  private List<SegmentInfo> closedSegments = List.of();
  private @Nullable ActiveSegment activeSegment;
  private long closedBytes;
  private long activeFirstTimestamp;
  private @Nullable AppendAges ages;
  private @Nullable Long unvalidatedEndOffset;
  private boolean importing;
  private @Nullable CleaningProgress cleaningProgress;
  private @Nullable CleaningPass cleaningPass;
  private CleaningStep.@Nullable PassBounds cleanedBounds;
  private @Nullable ImportedBounds importedBounds;

  /** The {@link SegmentId#branchId} of the next segment. */
  private long branchId;

  /**
   * The size of the segment that {@link #beginBranch} has closed. It counts towards the next roll,
   * so that a replayed log has the original segment boundaries. It is 0 in every captured state.
   */
  private long branchPrefixBytes;

  OwnedPartition(State state) {
    branchId = state.branchId;
    ownership = state.ownership;
    leaderEpochBase = state.leaderEpochBase;
    clockBaseMillis = state.clockBaseMillis;
    startOffset = state.startOffset;
    endOffset = state.endOffset;
    remoteHistory = state.remoteHistory;
    setClosedSegments(state.closedSegments);
    activeSegment = state.activeSegment == null ? null : new ActiveSegment(state.activeSegment);
    activeFirstTimestamp = state.activeFirstTimestamp;
    ages = state.ages;
    unvalidatedEndOffset = state.unvalidatedEndOffset;
    importing = state.importing;
    cleaningProgress = state.cleaningProgress;
    cleaningPass = state.cleaningPass == null ? null : new CleaningPass(state.cleaningPass);
    cleanedBounds = state.cleanedBounds;
    importedBounds = state.importedBounds;
    producers = new ProducerTable(state.producers);
  }

  static OwnedPartition createEmpty(
      PartitionEpoch ownership,
      long leaderEpochBase,
      boolean timestampsValidated,
      boolean importing) {
    return new OwnedPartition(
        new State(
            ownership,
            leaderEpochBase,
            0,
            0,
            0,
            List.of(),
            List.of(),
            null,
            -1,
            ProducerRows.EMPTY,
            /* branchId= */ 0,
            /* ages= */ null,
            /* unvalidatedEndOffset= */ timestampsValidated ? 0L : null,
            importing,
            /* cleaningProgress= */ null,
            /* cleaningPass= */ null,
            /* cleanedBounds= */ null,
            /* importedBounds= */ null));
  }

  static OwnedPartition activate(Handoff handoff, ProducerBase base, long term, long clockMillis) {
    if (base.baseOffset() != handoff.baseOffset() || !base.move().equals(handoff.move())) {
      throw new InvariantViolationError(
          "Seal does not match Prepare: sealed=%s baseOffset=%d prepared=%s baseOffset=%d"
              .formatted(handoff.move(), handoff.baseOffset(), base.move(), base.baseOffset()));
    }
    OwnedPartition partition =
        new OwnedPartition(
            new State(
                handoff.move(),
                handoff.leaderEpoch() + 1L - term,
                handoff.clockMillis() - clockMillis,
                handoff.startOffset(),
                handoff.endOffset(),
                handoff.history(),
                List.of(),
                null,
                -1,
                base.producers(),
                handoff.branchId(),
                handoff.ages(),
                handoff.unvalidatedEndOffset(),
                handoff.importing(),
                handoff.cleaningProgress(),
                /* cleaningPass= */ null,
                handoff.cleanedBounds(),
                handoff.importedBounds()));
    partition.producers.mergeRows(handoff.producerChanges());
    return partition;
  }

  public PartitionEpoch getOwnership() {
    return ownership;
  }

  public int getPartitionId() {
    return ownership.partitionId();
  }

  /** Returns the leader epoch in {@code term}, which must be the term of an applied entry. */
  public int getLeaderEpoch(long term) {
    return Math.toIntExact(leaderEpochBase + term);
  }

  void raiseLeaderEpoch(int minLeaderEpoch, long term) {
    leaderEpochBase = Math.max(leaderEpochBase, minLeaderEpoch - term);
  }

  public long getStartOffset() {
    return startOffset;
  }

  /**
   * Returns the offset from which the segments have the batches as they were appended. Deleted
   * records stay until their whole segment is dropped, so it can be below the start offset.
   */
  public long getOriginalStartOffset() {
    List<SegmentInfo> segments = streamClosedSegments().toList();
    for (SegmentInfo segment : segments.reversed()) {
      if (segment.id().isSparse()) {
        return segment.getOffsetRange().endOffset();
      }
    }
    return Math.min(
        startOffset,
        (segments.isEmpty() ? getNextSegmentId() : segments.getFirst().id()).baseOffset());
  }

  public long getEndOffset() {
    return endOffset;
  }

  /** Returns whether the partition takes imports instead of appends. */
  public boolean isImporting() {
    return importing;
  }

  /**
   * Returns null unless the partition is importing, and has taken an import at format version 5.
   */
  public @Nullable ImportedBounds findImportedBounds() {
    return importedBounds;
  }

  void endImports(SegmentStore store) {
    importing = false;
    importedBounds = null;
    if (activeSegment != null && activeSegment.getId().isSparse()) {
      closeActiveSegment(store);
    }
  }

  public CleaningProgress getCleaningProgress() {
    return cleaningProgress == null ? CleaningProgress.NONE : cleaningProgress;
  }

  /** Returns null if no segment is sparse, so that all batches are as they were appended. */
  public @Nullable CleanedOffsets findCleanedOffsets() {
    if (!getNextSegmentId().isSparse()
        && streamClosedSegments().noneMatch(segment -> segment.id().isSparse())) {
      return null;
    }
    CleaningStep.PassBounds bounds = getCleanedBounds();
    return new CleanedOffsets(
        getCleaningProgress().cleanEndOffset(),
        bounds.inputEndOffset(),
        bounds.expiredTombstoneOffset());
  }

  /**
   * After a pass of format version 4 or a recovery, returns the highest bounds that the segments
   * permit.
   */
  private CleaningStep.PassBounds getCleanedBounds() {
    if (cleanedBounds != null) {
      return cleanedBounds;
    }
    long replacedEndOffset =
        streamClosedSegments().mapToLong(SegmentInfo::replacedEndOffset).reduce(0, Math::max);
    long closedEndOffset =
        streamClosedSegments().mapToLong(SegmentInfo::endOffset).reduce(0, Math::max);
    return new CleaningStep.PassBounds(
        replacedEndOffset == 0 ? 0 : closedEndOffset, replacedEndOffset, List.of());
  }

  /** Returns whether no superseded record remains below {@code offset}, and no tombstone waits. */
  boolean isCleanedBelow(long offset) {
    CleaningProgress progress = getCleaningProgress();
    return progress.cleanEndOffset() >= offset
        && (progress.tombstoneEndOffset() == 0
            || getCleanedBounds().expiredTombstoneOffset() >= offset);
  }

  public boolean isCleanedBy(long passId) {
    return cleaningPass != null && cleaningPass.passId == passId;
  }

  /** Returns the segment that the cleaner is writing, which serves no read yet. */
  public ActiveSegment.@Nullable State findCleanerOutput() {
    return cleaningPass == null ? null : cleaningPass.captureState().output();
  }

  void applyCleaningStep(long passId, CleaningStep step, long term, SegmentStore store) {
    if (step instanceof CleaningStep.Begin) {
      cleaningPass = new CleaningPass(new CleaningPass.State(passId, term, null));
    } else if (cleaningPass != null
        && cleaningPass.passId == passId
        && !continuePass(cleaningPass, step, store)) {
      cleaningPass = null;
    }
  }

  /** Returns whether {@code pass} takes further steps. */
  private boolean continuePass(CleaningPass pass, CleaningStep step, SegmentStore store) {
    switch (step) {
      case CleaningStep.Write write -> {
        return pass.tryWrite(write, store);
      }
      case CleaningStep.Replace replace -> {
        List<SegmentInfo> segments = pass.replaceInputs(closedSegments, replace.endOffset(), store);
        if (segments != null) {
          cleanedBounds =
              replace.bounds() == null ? null : getCleanedBounds().mergeBounds(replace.bounds());
          setClosedSegments(dropExpired(segments));
          ages = ages != null && replace.mergesAgeMarks() ? ages.mergeMarks(closedSegments) : ages;
        }
        return segments != null;
      }
      case CleaningStep.Finish finish ->
          cleaningProgress = getCleaningProgress().finishPass(finish);
      case CleaningStep.Begin _, CleaningStep.Abort _ -> {}
    }
    return false;
  }

  /** For a recovery, which can bring back records from before a pass. */
  void resetCleaning() {
    cleaningProgress = null;
    cleanedBounds = null;
    cleaningPass = null;
  }

  public List<HistoryRange> getRemoteHistory() {
    return remoteHistory;
  }

  public List<SegmentInfo> getClosedSegments() {
    return closedSegments;
  }

  public @Nullable ActiveSegment getActiveSegment() {
    return activeSegment;
  }

  /**
   * Returns whether the retention has dropped the segment {@code id}. One of another branch can
   * have records that a recovery has given up, and never counts.
   */
  public boolean hasExpiredSegment(SegmentId id) {
    SegmentId firstId =
        streamClosedSegments().map(SegmentInfo::id).findFirst().orElseGet(this::getNextSegmentId);
    return id.isOnBranch(branchId) && id.baseOffset() < Math.min(startOffset, firstId.baseOffset());
  }

  /** Returns the offsets between the start and the end whose records a recovery has given up. */
  public List<OffsetRange> listGaps() {
    return new OffsetRange(startOffset, endOffset).subtractRanges(listSegmentRanges());
  }

  /** Returns the starts of the gaps that end at a resume offset, also within cleaned segments. */
  public List<Long> listResumeGapOffsets() {
    return Stream.concat(
            getCleanedBounds().resumeGapOffsets().stream().filter(offset -> offset >= startOffset),
            listGaps().stream()
                .filter(ResumeOffsets::endsAtResumeOffset)
                .map(OffsetRange::startOffset))
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the number of records from {@code offset} on. Gaps do not count. */
  public long countRecordsFrom(long offset) {
    if (offset >= endOffset || hasActiveRecordsBelow(offset + 1)) {
      return Math.max(0, endOffset - offset);
    }
    return listSegmentRanges().stream()
        .mapToLong(range -> Math.max(0, range.endOffset() - Math.max(offset, range.startOffset())))
        .sum();
  }

  private List<OffsetRange> listSegmentRanges() {
    List<OffsetRange> ranges = new ArrayList<>();
    streamClosedSegments().forEach(segment -> ranges.add(segment.getOffsetRange()));
    if (activeSegment != null) {
      ranges.add(new OffsetRange(activeSegment.getId().baseOffset(), endOffset));
    }
    return ranges;
  }

  /**
   * The producer state has only the low bits of offsets, and yields the highest {@code
   * candidateOffset} with them, which can be in a gap. Returns the highest one that has a record.
   */
  private long resolveProducerOffset(long candidateOffset) {
    if (candidateOffset < 0 || hasActiveRecordsBelow(candidateOffset + 1)) {
      return candidateOffset;
    }
    for (OffsetRange range : listSegmentRanges().reversed()) {
      long offset = ProducerTable.expandOffset(candidateOffset, range.endOffset() - 1);
      if (offset >= range.startOffset()) {
        return offset;
      }
    }
    long expiredOffset = ProducerTable.expandOffset(candidateOffset, startOffset - 1);
    return expiredOffset >= 0 ? expiredOffset : candidateOffset;
  }

  /**
   * Keeps {@code store} from deleting what it has of {@code formerHistory} in the present gaps. A
   * voter that was unreachable during the recovery can have the only copy.
   */
  public void preserveOmittedSegments(List<HistoryRange> formerHistory, SegmentStore store) {
    List<OffsetRange> gaps = listGaps();
    Map<SegmentId, Long> keptLengths = new HashMap<>();
    streamClosedSegments().forEach(segment -> keptLengths.put(segment.id(), segment.sizeBytes()));
    store.preserveSegments(
        listSegments(formerHistory).stream()
            .filter(segment -> gaps.stream().anyMatch(segment.getOffsetRange()::overlapsRange))
            .map(SegmentInfo::id)
            .filter(id -> store.getLength(id) > keptLengths.getOrDefault(id, 0L))
            .toList());
  }

  private Stream<SegmentInfo> streamClosedSegments() {
    return Stream.concat(
        remoteHistory.stream().flatMap(range -> range.segments().stream()),
        closedSegments.stream());
  }

  public boolean hasActiveRecordsBelow(long offset) {
    return activeSegment != null && activeSegment.getId().baseOffset() < offset;
  }

  public AppendAges getAges() {
    return ages == null ? AppendAges.EMPTY : ages;
  }

  /**
   * Returns the offset below which the release of format version 1 can have stored batches. It did
   * not compare the highest timestamp in a header with the records.
   */
  public long getUnvalidatedEndOffset() {
    return unvalidatedEndOffset == null ? endOffset : unvalidatedEndOffset;
  }

  void advanceAges(long elapsedMillis, long term) {
    // A step needs format version 2, so no later entry is from the earlier release.
    unvalidatedEndOffset = getUnvalidatedEndOffset();
    ages = getAges().advanceAges(elapsedMillis, this);
    if (cleaningProgress != null) {
      cleaningProgress = cleaningProgress.advanceAge(elapsedMillis);
    }
    // No leader continues the pass of an earlier term.
    if (cleaningPass != null && cleaningPass.term < term) {
      cleaningPass = null;
    }
  }

  public long getLocalBytes() {
    return closedBytes + (activeSegment == null ? 0 : activeSegment.getSizeBytes());
  }

  public long getRemoteBytes() {
    long total = 0;
    for (HistoryRange range : remoteHistory) {
      total += sumSizes(range.segments());
    }
    return total;
  }

  public int getProducerStateBytes() {
    return producers.getSizeBytes();
  }

  public int getProducerCount() {
    return producers.getRowCount();
  }

  public boolean hasProducer(long producerId) {
    return producers.findRow(producerId) != ProducerTable.NO_ROW;
  }

  /** Returns whether the next batch of the producer turns its entry into a row again. */
  public boolean isProducerExpired(long producerId) {
    return producers.isExpired(producerId);
  }

  /** Returns whether the log can have batches of a producer that has no state in memory. */
  public boolean needsProducerSearch(long producerId) {
    return getProducerSearchLimit() > startOffset && producers.mayHaveDropped(producerId);
  }

  /** Returns the offset below which such batches begin. */
  public long getProducerSearchLimit() {
    return producers.getDroppedEndOffset(endOffset);
  }

  /** Returns whether the partition has {@link ExpiredProducers}. */
  public boolean keepsExpiredProducers() {
    return producers.keepsExpiredProducers();
  }

  /** Returns the part of the producer's window that is in memory. */
  public ProducerWindow getProducerWindow(long producerId) {
    return new ProducerWindow(
        producers.getWindow(producerId, endOffset).batches().stream()
            .map(
                batch ->
                    new ProducerWindow.Batch(
                        batch.epoch(),
                        batch.baseSequence(),
                        batch.recordCount(),
                        resolveProducerOffset(batch.baseOffset())))
            .toList());
  }

  ProducerTable getProducers() {
    return producers;
  }

  /** Returns whether a further producer is accepted only if another one expires. */
  public boolean isProducerTableFull() {
    return producers.getRowCount() >= ProducerTable.MAX_ROWS;
  }

  /** Returns an upper bound of the time since any one producer's last append, or 0 without any. */
  long getMaxProducerIdleMillis(long groupClockMillis) {
    return producers.getMaxIdleMillis(clockBaseMillis + groupClockMillis);
  }

  /** Expires the producers whose last append was before that time of the group's clock. */
  void expireProducers(long groupCutoffMillis, @Nullable Integer maxExpiredCount) {
    if (maxExpiredCount != null) {
      producers.keepExpiredProducers(endOffset);
    }
    producers.expireProducers(clockBaseMillis + groupCutoffMillis);
    if (maxExpiredCount != null) {
      producers.limitEntries(maxExpiredCount, endOffset);
    }
  }

  void restoreProducer(long producerId, ProducerWindow window, long groupClockMillis) {
    if (needsProducerSearch(producerId)) {
      producers.restoreProducer(producerId, window, clockBaseMillis + groupClockMillis);
    }
  }

  /**
   * Returns whether the producer has no known batch, and none can be in a gap behind records. A
   * producer whose batches a recovery has lost is to get an error.
   */
  public boolean canResumeProducer(long producerId) {
    return !needsProducerSearch(producerId)
        && getProducerWindow(producerId).batches().isEmpty()
        && listResumeGapOffsets().stream().allMatch(offset -> offset == startOffset);
  }

  void resumeProducer(GroupCommand.ResumeProducer command, long groupClockMillis) {
    if (canResumeProducer(command.producerId())) {
      producers.resumeProducer(
          command.producerId(),
          (short) command.producerEpoch(),
          command.nextSequence(),
          clockBaseMillis + groupClockMillis);
    }
  }

  /** Returns the current producer state, for the Prepare of {@code move}. */
  public ProducerBase createProducerBase(PartitionEpoch move) {
    return new ProducerBase(move, endOffset, producers.getAllRows());
  }

  long getClockMillis(long groupClockMillis) {
    return clockBaseMillis + groupClockMillis;
  }

  static long sumSizes(List<SegmentInfo> segments) {
    long total = 0;
    for (SegmentInfo segment : segments) {
      total += segment.sizeBytes();
    }
    return total;
  }

  /**
   * Appends the batch at the start of {@code batch}, which this method modifies, unless its
   * producer sequence forbids it, and reports the outcome.
   */
  void appendBatch(byte[] batch, AppendContext context, int batchIndex) {
    int recordCount = RecordBatches.getRecordCount(batch, 0);
    long producerId = RecordBatches.getProducerId(batch, 0);
    if (producerId > RecordBatches.NO_PRODUCER_ID) {
      short epoch = RecordBatches.getProducerEpoch(batch, 0);
      int sequence = RecordBatches.getBaseSequence(batch, 0);
      long nowMillis = clockBaseMillis + context.clockMillis();
      int row = producers.findRow(producerId);
      if (row == ProducerTable.NO_ROW && keepsExpiredProducers()) {
        if (producers.isExpired(producerId)) {
          producers.restoreProducer(producerId, getProducerWindow(producerId), nowMillis);
          row = producers.findRow(producerId);
        }
        // The table is full, or the state was dropped after the leader had checked the batch.
        if (producers.isExpired(producerId) || needsProducerSearch(producerId)) {
          context.listener().handleAppend(batchIndex, LogError.UNAVAILABLE, -1, this);
          return;
        }
      }
      LogError error = producers.checkSequence(row, producerId, epoch, sequence);
      if (error == LogError.SEQUENCE_CONFLICT) {
        reportUsedSequence(row, sequence, recordCount, context.listener(), batchIndex);
        return;
      }
      if (error != LogError.NONE) {
        context.listener().handleAppend(batchIndex, error, -1, this);
        return;
      }
      if (row == ProducerTable.NO_ROW) {
        row = producers.addProducer(producerId, nowMillis);
      }
      if (row == ProducerTable.NO_ROW) {
        context.listener().handleAppend(batchIndex, LogError.UNAVAILABLE, -1, this);
        return;
      }
      producers.recordBatch(row, epoch, sequence, recordCount, endOffset, nowMillis);
    }
    long baseOffset = endOffset;
    storeBatch(batch, context);
    context.listener().handleAppend(batchIndex, LogError.NONE, baseOffset, this);
  }

  /**
   * Has no effect unless the partition ends at the import's expected offset. Returns the copies of
   * other groups that have expired entirely.
   */
  List<Release> importBatches(
      BatchImport batchImport, boolean recordsBounds, AppendContext context) {
    if (endOffset != batchImport.expectedEndOffset()) {
      return List.of();
    }
    if (recordsBounds) {
      importedBounds =
          requireNonNullElse(importedBounds, ImportedBounds.NONE).addImport(batchImport);
    }
    if (endOffset == 0) {
      startOffset = batchImport.startOffset();
    }
    byte[] batches = batchImport.batches();
    for (int position = 0; position < batches.length; ) {
      int sizeBytes = RecordBatches.getSizeBytes(batches, position);
      skipToImportedBatch(RecordBatches.getBaseOffset(batches, position), context.store());
      byte[] batchCopy = context.store().getScratchArray(sizeBytes);
      System.arraycopy(batches, position, batchCopy, 0, sizeBytes);
      storeBatch(batchCopy, context);
      position += sizeBytes;
    }
    skipImportedOffsets(batchImport.endOffset(), context.store());
    long newStartOffset = Math.min(batchImport.startOffset(), endOffset);
    return newStartOffset > startOffset
        ? expireSegments(
            new GroupCommand.Expiry(ownership, newStartOffset, /* closeActiveSegment= */ false),
            context.store())
        : List.of();
  }

  /**
   * A compacted or transactional source lacks offsets between most batches, so the segment after a
   * short gap is sparse, and takes the later gaps too.
   */
  private void skipToImportedBatch(long offset, SegmentStore store) {
    long previousEndOffset =
        activeSegment != null || closedSegments.isEmpty()
            ? Math.max(endOffset, startOffset)
            : closedSegments.getLast().endOffset();
    skipImportedOffsets(offset, store);
    if (activeSegment == null
        && offset > previousEndOffset
        && offset - previousEndOffset <= Integer.MAX_VALUE) {
      activeSegment = new ActiveSegment(getNextSegmentId().toSparse());
    }
  }

  /**
   * Leaves a gap up to {@code offset}, if that is above the end offset. A sparse segment stays open
   * across a short one, and so can end below the partition until the imports end.
   */
  private void skipImportedOffsets(long offset, SegmentStore store) {
    if (offset <= endOffset) {
      return;
    }
    if (activeSegment != null
        && activeSegment.getId().isSparse()
        && offset - activeSegment.getEndOffset() <= Integer.MAX_VALUE) {
      endOffset = offset;
    } else {
      skipToOffset(offset, store);
    }
  }

  /** Writes the end offset and the leader epoch into {@code batch}, and stores it. */
  private void storeBatch(byte[] batch, AppendContext context) {
    long baseOffset = endOffset;
    RecordBatches.setOffsetAndEpoch(batch, 0, baseOffset, getLeaderEpoch(context.term()));
    if (activeSegment == null) {
      activeSegment = new ActiveSegment(new SegmentId(getPartitionId(), baseOffset, branchId));
      activeFirstTimestamp = RecordBatches.getMaxTimestamp(batch, 0);
    }
    activeSegment.append(batch, 0, context.store());
    endOffset = activeSegment.getEndOffset();
    if (branchPrefixBytes + activeSegment.getSizeBytes() >= context.segmentBytes()) {
      closeActiveSegment(context.store());
    }
  }

  private void reportUsedSequence(
      int row, int sequence, int recordCount, GroupListener listener, int batchIndex) {
    long baseOffset = producers.findBaseOffset(row, sequence, recordCount, endOffset);
    long windowStartOffset = producers.findWindowStartOffset(row, sequence, endOffset);
    long overlappedOffset =
        resolveProducerOffset(producers.findOverlappedOffset(row, sequence, endOffset));
    if (baseOffset >= 0) {
      listener.handleRetry(batchIndex, resolveProducerOffset(baseOffset), this);
    } else if (windowStartOffset >= 0) {
      listener.handleLateRetry(batchIndex, resolveProducerOffset(windowStartOffset), this);
    } else if (overlappedOffset >= 0 && !isInGap(overlappedOffset)) {
      listener.handleLateRetry(batchIndex, overlappedOffset + 1, this);
    } else {
      listener.handleAppend(batchIndex, LogError.SEQUENCE_CONFLICT, -1, this);
    }
  }

  /** No search finds a batch that a recovery has given up, so its outcome would stay unknown. */
  private boolean isInGap(long offset) {
    return listGaps().stream().anyMatch(new OffsetRange(offset, offset + 1)::overlapsRange);
  }

  /** Closes the log. The last history range of the result is this group's, if it has segments. */
  Handoff seal(
      GroupCommand.PreparedMove prepared,
      int groupId,
      int destinationGroupId,
      int fenceEpoch,
      long term,
      long clockMillis,
      SegmentStore store) {
    closeActiveSegment(store);
    List<HistoryRange> history = new ArrayList<>(remoteHistory);
    if (!closedSegments.isEmpty()) {
      history.add(new HistoryRange(groupId, ownership.epoch(), closedSegments));
    }
    return new Handoff(
        prepared.move(),
        destinationGroupId,
        startOffset,
        endOffset,
        getLeaderEpoch(term),
        clockBaseMillis + clockMillis,
        prepared.baseOffset(),
        producers.getRowsSince(prepared.baseOffset(), endOffset),
        List.copyOf(history),
        branchId,
        fenceEpoch,
        ages == null ? null : ages.skipNextStep(),
        unvalidatedEndOffset,
        importing,
        cleaningProgress == null ? null : cleaningProgress.skipNextStep(),
        cleanedBounds,
        importedBounds);
  }

  /**
   * Closes the open segment without a footer, and gives later ones {@code newBranchId}. The caller
   * calls {@link #closeActiveSegment} before the next capture.
   */
  void beginBranch(long newBranchId) {
    if (activeSegment != null && branchId != newBranchId) {
      branchPrefixBytes = activeSegment.getSizeBytes();
      addClosedSegment(SegmentInfo.createPrefix(activeSegment.capture()));
    }
    branchId = newBranchId;
  }

  /** Continues the log at {@code offset}. The offsets from its end up to there become a gap. */
  void skipToOffset(long offset, SegmentStore store) {
    closeActiveSegment(store);
    endOffset = offset;
  }

  /** Removes the closed segments from {@code offset} on. {@code store} keeps their files. */
  void setAsideSegmentsFrom(long offset, SegmentStore store) {
    store.preserveSegments(
        closedSegments.stream()
            .map(SegmentInfo::id)
            .filter(id -> id.baseOffset() >= offset)
            .toList());
    setClosedSegments(
        closedSegments.stream().filter(segment -> segment.id().baseOffset() < offset).toList());
  }

  /** Returns the ID of the segment that the next batch extends or begins. */
  SegmentId getNextSegmentId() {
    return activeSegment == null
        ? new SegmentId(getPartitionId(), endOffset, branchId)
        : activeSegment.getId();
  }

  /**
   * Replaces the closed segments from the base offset of {@code segments}, which are consecutive
   * and end beyond the log. The producer state does not learn their batches.
   */
  void extendLog(List<SegmentInfo> segments) {
    long baseOffset = segments.getFirst().id().baseOffset();
    setClosedSegments(
        Stream.concat(
                closedSegments.stream().filter(segment -> segment.id().baseOffset() < baseOffset),
                dropExpired(segments).stream())
            .toList());
    endOffset = segments.getLast().endOffset();
  }

  /** Returns whether the segments have changed, and not only their holders. */
  boolean replaceRemoteHistory(List<HistoryRange> history) {
    List<SegmentInfo> previousSegments = listSegments(remoteHistory);
    remoteHistory = dropExpiredRanges(history);
    resetCleaning();
    return !listSegments(remoteHistory).equals(previousSegments);
  }

  /** Makes the remote history local, and returns the copies that this makes redundant. */
  List<Release> adoptHistory() {
    List<SegmentInfo> segments = new ArrayList<>();
    List<Release> releases = new ArrayList<>();
    for (HistoryRange range : remoteHistory) {
      segments.addAll(range.segments());
      releases.add(createRelease(range));
    }
    segments.addAll(closedSegments);
    setClosedSegments(List.copyOf(segments));
    remoteHistory = List.of();
    return releases;
  }

  /** Turns the closed segments into remote history that names {@code groupId} as its holder. */
  void revokeAdoption(int groupId) {
    remoteHistory =
        Stream.concat(
                remoteHistory.stream(),
                Stream.of(new HistoryRange(groupId, ownership.epoch() - 1, closedSegments)))
            .toList();
    setClosedSegments(List.of());
  }

  /** Returns the copies of other groups that have expired entirely. */
  List<Release> expireSegments(GroupCommand.Expiry expiry, SegmentStore store) {
    if (expiry.closeActiveSegment()) {
      closeActiveSegment(store);
    }
    startOffset = Math.max(startOffset, expiry.startOffset());
    setClosedSegments(dropExpired(closedSegments));
    Set<Release> releases = new LinkedHashSet<>();
    remoteHistory.forEach(range -> releases.add(createRelease(range)));
    remoteHistory = dropExpiredRanges(remoteHistory);
    // After a recovery, several ranges can name one copy.
    remoteHistory.forEach(range -> releases.remove(createRelease(range)));
    return List.copyOf(releases);
  }

  public PartitionSegments captureSegments() {
    return new PartitionSegments(
        remoteHistory,
        closedSegments,
        activeSegment == null ? null : activeSegment.capture(),
        findCleanerOutput());
  }

  /** Fixes the current state. The supplier can run on any thread. */
  Supplier<State> captureState() {
    Supplier<ProducerRows> rows = producers.captureRows();
    long firstTimestamp = activeFirstTimestamp;
    AppendAges capturedAges = ages;
    Long unvalidatedEnd = unvalidatedEndOffset;
    boolean capturedImporting = importing;
    CleaningProgress progress = cleaningProgress;
    CleaningPass.State pass = cleaningPass == null ? null : cleaningPass.captureState();
    CleaningStep.PassBounds bounds = cleanedBounds;
    ImportedBounds imported = importedBounds;
    long start = startOffset;
    long end = endOffset;
    long branch = branchId;
    List<HistoryRange> remote = remoteHistory;
    List<SegmentInfo> closed = closedSegments;
    ActiveSegment.State active = activeSegment == null ? null : activeSegment.capture();
    long epochBase = leaderEpochBase;
    return () ->
        new State(
            ownership,
            epochBase,
            clockBaseMillis,
            start,
            end,
            remote,
            closed,
            active,
            firstTimestamp,
            rows.get(),
            branch,
            capturedAges,
            unvalidatedEnd,
            capturedImporting,
            progress,
            pass,
            bounds,
            imported);
  }

  private static List<SegmentInfo> listSegments(List<HistoryRange> history) {
    return history.stream().flatMap(range -> range.segments().stream()).toList();
  }

  private List<HistoryRange> dropExpiredRanges(List<HistoryRange> history) {
    return history.stream()
        .map(
            range ->
                new HistoryRange(
                    range.holderGroupId(), range.holderEpoch(), dropExpired(range.segments())))
        .filter(range -> !range.segments().isEmpty())
        .toList();
  }

  private List<SegmentInfo> dropExpired(List<SegmentInfo> segments) {
    return segments.stream().filter(segment -> segment.endOffset() > startOffset).toList();
  }

  private Release createRelease(HistoryRange range) {
    return new Release(
        range.holderGroupId(), new PartitionEpoch(getPartitionId(), range.holderEpoch()));
  }

  void closeActiveSegment(SegmentStore store) {
    branchPrefixBytes = 0;
    if (activeSegment != null) {
      addClosedSegment(activeSegment.close(store));
    }
  }

  private void setClosedSegments(List<SegmentInfo> segments) {
    closedSegments = segments;
    closedBytes = sumSizes(segments);
  }

  private void addClosedSegment(SegmentInfo segment) {
    setClosedSegments(Stream.concat(closedSegments.stream(), Stream.of(segment)).toList());
    activeSegment = null;
  }
}
