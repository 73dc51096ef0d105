package io.flotilla.mirror;

import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchRequest;
import org.jspecify.annotations.Nullable;

/**
 * The position in one partition, during one leadership and one connection of the source. A source
 * can lose records only between those, and can have others at their offsets by now. So a cursor
 * copies nothing until the source has shown the target's last record again. Confined to one thread.
 */
final class PartitionCursor {
  /** Half of the shortest gap of a recovery, which can begin below the target's end. */
  private static final long MAX_CLEANED_OFFSET_COUNT = 250_000_000_000L;

  interface FetchFunction {
    FetchResponseData.PartitionData fetchBatches(long offset)
        throws IOException, InterruptedException;
  }

  private final MirroredPartition partition;
  private final SourceTopic.Leader leader;

  /** Those of the target. */
  private final long startOffset;

  private long endOffset;

  /** A later start offset of the source, before the first copy. */
  private long firstOffset;

  private long importedStartOffset;
  private long sourceStartOffset;

  /** Open transactions end the readable records at or below the acknowledged ones. */
  private long readableEndOffset = -1;

  private long acknowledgedEndOffset = -1;
  private final boolean hasTail;
  private RecordStream.@Nullable Summary uncheckedTail;
  private final ImportedBounds importedBounds;

  /** Whether the source has records again that the target has deleted, and none to compare. */
  private boolean lastBatchUnchecked;

  private boolean lastBatchChecked;

  /** Whether another mirror has imported records, and has possibly skipped cleaned ones. */
  private boolean overtaken;

  private boolean comparisonNeeded;
  private @Nullable KeyComparison comparison;

  PartitionCursor(
      MirroredPartition partition, SourceTopic.Leader leader, TargetLogs.LogEnd logEnd) {
    this.partition = partition;
    this.leader = leader;
    startOffset = logEnd.startOffset();
    endOffset = logEnd.endOffset();
    uncheckedTail = logEnd.tail();
    hasTail = uncheckedTail != null;
    importedBounds = logEnd.importedBounds();
    overtaken = endOffset > partition.getEndOffset();
  }

  MirroredPartition getPartition() {
    return partition;
  }

  SourceTopic.Leader getLeader() {
    return leader;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns false if something else than this cursor has deleted records of the target. */
  boolean knowsStartOffset(long targetStartOffset) {
    return targetStartOffset <= Math.max(startOffset, importedStartOffset);
  }

  /** Returns whether a fetch has succeeded. */
  boolean hasFetched() {
    return readableEndOffset >= 0;
  }

  /** With an unchecked tail, the first fetch only shows that the source has not become shorter. */
  FetchRequest.PartitionData createFetch(int maxBytes) {
    return createFetch(
        getFetchOffset(), uncheckedTail != null && getFetchOffset() == endOffset ? 1 : maxBytes);
  }

  FetchRequest.PartitionData createFetch(long offset, int maxBytes) {
    return new FetchRequest.PartitionData(
        partition.getSourceTopicId(),
        offset,
        FetchRequest.INVALID_LOG_START_OFFSET,
        maxBytes,
        leader.leaderEpoch());
  }

  private long getFetchOffset() {
    if (lastBatchUnchecked) {
      return importedBounds.lastBatchOffset();
    }
    return uncheckedTail != null && readableEndOffset > uncheckedTail.offset()
        ? uncheckedTail.offset()
        : Math.max(endOffset, firstOffset);
  }

  /** Handles a source that lacks the offset of the first fetch. */
  void handleMissingOffset(long newSourceStartOffset) {
    if (newSourceStartOffset > endOffset && !hasTail && partition.isBeforeFirstCopy()) {
      firstOffset = newSourceStartOffset;
      return;
    }
    throw createDivergence(
        newSourceStartOffset > endOffset
            ? "it starts at offset %d, so it has deleted the records from offset %d before they were mirrored"
                .formatted(newSourceStartOffset, endOffset)
            : "it ends below offset %d, which the mirror has reached".formatted(endOffset));
  }

  /** Returns the imports that continue the target's log with the result of {@link #createFetch}. */
  List<BatchImport> createImports(FetchResponseData.PartitionData data) {
    long fetchOffset = getFetchOffset();
    checkStartOffset(data.logStartOffset());
    sourceStartOffset = Math.max(0, data.logStartOffset());
    readableEndOffset = getReadableEndOffset(data);
    acknowledgedEndOffset = data.highWatermark();
    if (lastBatchUnchecked && !checkLastBatch(data, fetchOffset)) {
      return List.of();
    }
    RecordStream.Summary tail = uncheckedTail;
    if (tail != null) {
      if (tail.offset() < sourceStartOffset
          || (tail.offset() == fetchOffset
              && checkTail(
                  tail, convertBatches(BatchConverter::convertWholeBatches, data, fetchOffset)))) {
        uncheckedTail = null;
      } else {
        return List.of();
      }
    }
    long minOffset = Math.max(endOffset, firstOffset);
    BatchConverter.Result converted =
        convertBatches(BatchConverter::convertBatches, data, minOffset);
    if (!converted.gaps().isEmpty() || (overtaken && partition.isCompacted())) {
      partition.requireEndOffset(readableEndOffset);
    }
    overtaken = false;
    comparisonNeeded = mayHideTombstone(converted.gaps());
    long newStartOffset =
        firstOffset > endOffset ? firstOffset : Math.min(sourceStartOffset, endOffset);
    return comparisonNeeded
            || (converted.endOffset() == endOffset && newStartOffset <= importedStartOffset)
        ? List.of()
        : divideBatches(converted, newStartOffset);
  }

  /**
   * Kafka can forget a deletion in a crash. The copy is then complete if the target has deleted
   * only what the source had, and the source still has the same log. The retention of release 0.4
   * has deleted further records. With a last record to compare, the later ones can still be copied.
   */
  private void checkStartOffset(long newSourceStartOffset) {
    boolean startsEarlier = newSourceStartOffset >= 0 && newSourceStartOffset < startOffset;
    long lastBatchOffset = importedBounds.lastBatchOffset();
    if (!startsEarlier
        || (importedBounds.startOffset() >= startOffset
            && (hasTail || (lastBatchOffset >= 0 && lastBatchOffset < startOffset)))) {
      lastBatchUnchecked =
          startsEarlier && !hasTail && !lastBatchChecked && newSourceStartOffset <= lastBatchOffset;
      partition.setMissingStartCause(null);
      return;
    }
    if (!hasTail) {
      throw createStartDivergence(newSourceStartOffset);
    }
    partition.setMissingStartCause(
        "the copy lacks records of partition %s of the source: %s. Otherwise delete the topic in the target, to copy it again"
            .formatted(partition.getName(), describeEarlierStart(newSourceStartOffset)));
  }

  private String describeEarlierStart(long newSourceStartOffset) {
    return "it starts at offset %d, below the mirrored start offset %d. If a crash has undone a deletion of records at the source, repeat the deletion"
        .formatted(newSourceStartOffset, startOffset);
  }

  private MirrorException createStartDivergence(long newSourceStartOffset) {
    return createDivergence(
        describeEarlierStart(newSourceStartOffset) + ", and start the mirror again");
  }

  /** Returns false if {@code data} does not reach the offset of the last imported batch. */
  private boolean checkLastBatch(FetchResponseData.PartitionData data, long fetchOffset) {
    if (fetchOffset != importedBounds.lastBatchOffset()) {
      return false;
    }
    BatchConverter.Result converted =
        convertBatches(BatchConverter::convertBatches, data, fetchOffset);
    if (converted.endOffset() == fetchOffset) {
      return false;
    }
    if (converted.batches().isEmpty()
        || !importedBounds.isLastBatch(converted.batches().getFirst())) {
      throw createStartDivergence(sourceStartOffset);
    }
    lastBatchUnchecked = false;
    lastBatchChecked = true;
    return true;
  }

  private static long getReadableEndOffset(FetchResponseData.PartitionData data) {
    return data.lastStableOffset() >= 0 ? data.lastStableOffset() : data.highWatermark();
  }

  /** Returns whether one of {@code gaps} can have had the tombstone of a mirrored value. */
  private boolean mayHideTombstone(List<OffsetRange> gaps) {
    long nowNanos = System.nanoTime();
    if (gaps.isEmpty() || partition.retainsUncopiedTombstones(nowNanos)) {
      return false;
    }
    return comparison == null
        || gaps.stream().anyMatch(comparison::needsRecordIn)
        || (gaps.getLast().endOffset() > comparison.getComparedEnd().offset()
            && !partition.retainsTombstonesSince(comparison.getComparedEnd().nanos(), nowNanos));
  }

  /** Returns whether the cursor advances only after {@link #compareKeys}. */
  boolean isComparisonNeeded() {
    return comparisonNeeded;
  }

  /** Throws if the target has a key whose tombstone the source has already removed. */
  void compareKeys(FetchFunction source, KeyComparison.LogReader target)
      throws IOException, InterruptedException {
    var newComparison =
        new KeyComparison(
            offset -> {
              FetchResponseData.PartitionData data = source.fetchBatches(offset);
              BatchConverter.Result converted =
                  convertBatches(BatchConverter::convertWholeBatches, data, offset);
              return new KeyComparison.Chunk(
                  converted.batches(),
                  converted.endOffset(),
                  !converted.gaps().isEmpty(),
                  data.logStartOffset(),
                  getReadableEndOffset(data));
            },
            target,
            new OffsetRange(sourceStartOffset, endOffset));
    OptionalLong deletedOffset = newComparison.findDeletedRecord();
    if (deletedOffset.isPresent()) {
      throw MirrorException.createForDivergence(
          partition.getSourcePartition().topic(),
          "partition %s of the source has deleted the key of the mirrored record at offset %d, and has removed its tombstone before it was mirrored, because the mirror lagged by more than delete.retention.ms"
              .formatted(partition.getName(), deletedOffset.getAsLong()));
    }
    comparison = newComparison;
    comparisonNeeded = false;
  }

  /** Takes the end offset that the target has reported after {@code batchImport}. */
  void confirmImport(BatchImport batchImport, long newEndOffset) {
    endOffset = newEndOffset;
    if (newEndOffset >= batchImport.endOffset()) {
      importedStartOffset = batchImport.startOffset();
    }
    overtaken = newEndOffset > batchImport.endOffset();
  }

  /** {@code requestNanos} is the time before the latest fetch. */
  void reportProgress(long requestNanos) {
    if (uncheckedTail == null && !lastBatchUnchecked && !(overtaken && partition.isCompacted())) {
      partition.recordProgress(endOffset, acknowledgedEndOffset, requestNanos);
    }
  }

  /** Returns false if {@code converted} does not reach the tail. */
  private boolean checkTail(RecordStream.Summary tail, BatchConverter.Result converted) {
    if (converted.endOffset() == tail.offset()) {
      return false;
    }
    List<RecordStream.Summary> records = new ArrayList<>();
    RecordStream.summarizeRecords(
        converted.batches().stream()
            .takeWhile(batch -> RecordBatches.getBaseOffset(batch, 0) < endOffset)
            .toList(),
        record -> {
          // The target's cleaner can have removed later records.
          if (record.offset() == tail.offset()
              || (record.offset() > tail.offset()
                  && record.offset() < endOffset
                  && !partition.isCompacted())) {
            records.add(record);
          }
        });
    if (!records.equals(wasCleaned(tail, converted.gaps()) ? List.of() : List.of(tail))) {
      throw createDivergence(
          "it no longer has the mirrored record at offset %d, or has others after it"
              .formatted(tail.offset()));
    }
    return true;
  }

  /**
   * A truncated log is filled again without a gap, so a gap is the cleaner's work, whatever the
   * policy is now. The exception is the long one with which Flotilla continues after a loss.
   */
  private boolean wasCleaned(RecordStream.Summary tail, List<OffsetRange> gaps) {
    return !gaps.isEmpty()
        && gaps.getFirst().startOffset() == tail.offset()
        && (tail.hasKey() || partition.isCompacted())
        && gaps.getFirst().endOffset() - endOffset <= MAX_CLEANED_OFFSET_COUNT;
  }

  private List<BatchImport> divideBatches(BatchConverter.Result converted, long newStartOffset) {
    List<BatchImport> imports = new ArrayList<>();
    List<byte[]> batches = converted.batches();
    int index = 0;
    do {
      int firstIndex = index;
      int sizeBytes = 0;
      while (index < batches.size()
          && (index == firstIndex
              || sizeBytes + batches.get(index).length <= BackupRequest.MAX_BATCH_BYTES)) {
        sizeBytes += batches.get(index++).length;
      }
      ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
      batches.subList(firstIndex, index).forEach(bytes::put);
      imports.add(
          new BatchImport(
              partition.getPartitionId(),
              imports.isEmpty() ? endOffset : imports.getLast().endOffset(),
              newStartOffset,
              index == batches.size()
                  ? converted.endOffset()
                  : RecordBatches.getEndOffset(batches.get(index - 1), 0),
              bytes.array()));
    } while (index < batches.size());
    return imports;
  }

  private BatchConverter.Result convertBatches(
      BiFunction<FetchResponseData.PartitionData, Long, BatchConverter.Result> converter,
      FetchResponseData.PartitionData data,
      long minOffset) {
    try {
      return converter.apply(data, minOffset);
    } catch (KafkaException e) {
      throw new MirrorException(
          "cannot mirror partition %s from offset %d: %s"
              .formatted(partition.getName(), minOffset, e.getMessage()),
          e);
    }
  }

  private MirrorException createDivergence(String cause) {
    return MirrorException.createForDivergence(
        partition.getSourcePartition().topic(),
        "partition %s of the source was truncated: %s".formatted(partition.getName(), cause));
  }
}
