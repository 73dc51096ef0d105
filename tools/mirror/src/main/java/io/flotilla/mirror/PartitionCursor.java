package io.flotilla.mirror;

import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
  private final MirroredPartition partition;
  private final Optional<Integer> leaderEpoch;

  /** That of the target. */
  private long endOffset;

  /** The source's start offset, while the target still ends at 0. */
  private long firstOffset;

  private long importedStartOffset;
  private long sourceEndOffset = -1;
  private TailSearch.@Nullable Tail uncheckedTail;

  PartitionCursor(
      MirroredPartition partition,
      Optional<Integer> leaderEpoch,
      long endOffset,
      TailSearch.@Nullable Tail tail) {
    this.partition = partition;
    this.leaderEpoch = leaderEpoch;
    this.endOffset = endOffset;
    uncheckedTail = tail;
  }

  MirroredPartition getPartition() {
    return partition;
  }

  boolean hasLeaderEpoch(Optional<Integer> epoch) {
    return leaderEpoch.equals(epoch);
  }

  /** Returns whether a fetch has succeeded. */
  boolean hasFetched() {
    return sourceEndOffset >= 0;
  }

  /** With an unchecked tail, the first fetch only shows that the source has not become shorter. */
  FetchRequest.PartitionData createFetch(int maxBytes) {
    return new FetchRequest.PartitionData(
        partition.getSourceTopicId(),
        getFetchOffset(),
        FetchRequest.INVALID_LOG_START_OFFSET,
        uncheckedTail != null && getFetchOffset() == endOffset ? 1 : maxBytes,
        leaderEpoch);
  }

  private long getFetchOffset() {
    return uncheckedTail != null && sourceEndOffset > uncheckedTail.offset()
        ? uncheckedTail.offset()
        : Math.max(endOffset, firstOffset);
  }

  /** Handles a source that lacks the offset of the first fetch. */
  void handleMissingOffset(long sourceStartOffset) {
    if (endOffset == 0) {
      firstOffset = sourceStartOffset;
      return;
    }
    throw createDivergence(
        sourceStartOffset > endOffset
            ? "it starts at offset %d, so it has deleted the records from offset %d before they were mirrored"
                .formatted(sourceStartOffset, endOffset)
            : "it ends below offset %d, which the mirror has reached".formatted(endOffset));
  }

  /** Returns the imports that continue the target's log with the result of {@link #createFetch}. */
  List<BatchImport> createImports(FetchResponseData.PartitionData data) {
    long fetchOffset = getFetchOffset();
    sourceEndOffset = data.lastStableOffset() >= 0 ? data.lastStableOffset() : data.highWatermark();
    TailSearch.Tail tail = uncheckedTail;
    if (tail != null) {
      if (tail.offset() < data.logStartOffset()
          || (tail.offset() == fetchOffset && checkTail(tail, convertBatches(data, fetchOffset)))) {
        uncheckedTail = null;
      } else {
        return List.of();
      }
    }
    long minOffset = Math.max(endOffset, firstOffset);
    BatchConverter.Result converted = convertBatches(data, minOffset);
    long startOffset = endOffset == 0 ? minOffset : Math.min(data.logStartOffset(), endOffset);
    return converted.endOffset() == endOffset && startOffset <= importedStartOffset
        ? List.of()
        : divideBatches(converted, Math.max(0, startOffset));
  }

  /** Takes the end offset that the target has reported after {@code batchImport}. */
  void confirmImport(BatchImport batchImport, long newEndOffset) {
    endOffset = newEndOffset;
    if (newEndOffset >= batchImport.endOffset()) {
      importedStartOffset = batchImport.startOffset();
    }
  }

  /** {@code requestNanos} is the time before the latest fetch. */
  void reportProgress(long requestNanos) {
    if (uncheckedTail == null) {
      partition.recordProgress(endOffset, sourceEndOffset, requestNanos);
    }
  }

  /** Returns false if {@code converted} does not reach the tail. */
  private boolean checkTail(TailSearch.Tail tail, BatchConverter.Result converted) {
    if (converted.endOffset() == tail.offset()) {
      return false;
    }
    List<TailSearch.Tail> records =
        converted.batches().stream()
            .takeWhile(batch -> RecordBatches.getBaseOffset(batch, 0) < endOffset)
            .flatMap(batch -> BatchConverter.listRecords(batch).stream())
            .filter(record -> record.offset() < endOffset)
            .map(TailSearch.Tail::describeRecord)
            .toList();
    // The cleaner of either cluster can have removed any other record, and the source's this one.
    if (partition.isCompacted()
        ? records.stream()
            .anyMatch(record -> record.offset() == tail.offset() && !record.equals(tail))
        : !records.equals(List.of(tail))) {
      throw createDivergence(
          "it no longer has the mirrored record at offset %d, or has others after it"
              .formatted(tail.offset()));
    }
    return true;
  }

  private List<BatchImport> divideBatches(BatchConverter.Result converted, long startOffset) {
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
              startOffset,
              index == batches.size()
                  ? converted.endOffset()
                  : RecordBatches.getEndOffset(batches.get(index - 1), 0),
              bytes.array()));
    } while (index < batches.size());
    return imports;
  }

  private BatchConverter.Result convertBatches(
      FetchResponseData.PartitionData data, long minOffset) {
    try {
      return BatchConverter.convertBatches(data, minOffset);
    } catch (KafkaException e) {
      throw new MirrorException(
          "cannot mirror partition %s from offset %d: %s. Select the other topics with --topic"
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
