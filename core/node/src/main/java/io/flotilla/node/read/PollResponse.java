package io.flotilla.node.read;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Route;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.storage.segment.ReadResult;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Gathers one attempt at the response to a poll. Its reads run concurrently. */
final class PollResponse {
  private static final byte[] NO_BATCHES = {};

  private final SegmentReads segmentReads;
  private final int maxBytes;
  private final List<Cursor> cursors = new ArrayList<>();
  private final List<PartitionData> partitions = new ArrayList<>();
  private final SequencedSet<Cursor> deferredCursors = new LinkedHashSet<>();

  /** The size of the completed reads plus an estimate for the pending ones. */
  private long reservedBytes;

  /** The size of the batches in {@code partitions}. */
  private long heldBytes;

  private int pendingReadCount;
  private boolean failed;
  private boolean held;

  /**
   * Whether a read has ended before the end of its partition, so that waiting adds nothing to it.
   */
  private boolean truncated;

  private @Nullable Runnable completionCallback;

  PollResponse(SegmentReads segmentReads, int maxBytes) {
    this.segmentReads = segmentReads;
    this.maxBytes = maxBytes;
  }

  boolean hasRoom() {
    return reservedBytes == 0 || reservedBytes < maxBytes;
  }

  boolean hasRecords() {
    return reservedBytes > 0;
  }

  boolean hasHeldCursor() {
    return held;
  }

  boolean isSufficient(int minBytes) {
    return failed || truncated || reservedBytes >= minBytes || !hasRoom();
  }

  void markHeld() {
    held = true;
  }

  void addError(Cursor cursor, LogError error, @Nullable Route route) {
    addPartition(cursor, new PartitionData(cursor.partitionId, error, -1, -1, NO_BATCHES, route));
  }

  void addBounds(Cursor cursor, LogError error, OwnedPartition partition) {
    addPartition(
        cursor,
        new PartitionData(
            cursor.partitionId,
            error,
            partition.getStartOffset(),
            partition.getEndOffset(),
            NO_BATCHES,
            null));
  }

  void addRecords(Cursor cursor, Replica replica, OwnedPartition partition) {
    int index = partitions.size();
    addBounds(cursor, LogError.NONE, partition);
    // Empty batches would take a response per 2^31 offsets, and each doubles librdkafka's fetch
    // size.
    long offset = SegmentReads.findRecordOffset(partition, cursor.offset);
    if (offset == partition.getEndOffset()) {
      // Advances the consumer to the end offset. It counts as no data, so the poll waits for
      // records.
      byte[] emptyBatch = RecordBatches.createEmptyBatch(offset - 1, 1);
      setResult(
          index,
          new PartitionData(
              cursor.partitionId,
              LogError.NONE,
              partition.getStartOffset(),
              offset,
              emptyBatch,
              null));
      return;
    }
    int limitBytes = (int) Math.max(1, Math.min(cursor.maxBytes, maxBytes - reservedBytes));
    long estimatedBytes = Math.min(limitBytes, SegmentReads.estimateBytes(partition, offset));
    reservedBytes += estimatedBytes;
    pendingReadCount++;
    segmentReads.readBatches(
        replica,
        partition,
        offset,
        limitBytes,
        result -> {
          reservedBytes += result.batches().length - estimatedBytes;
          boolean found = result.status() == ReadResult.Status.DATA;
          failed |= !found;
          PartitionData bounds = partitions.get(index);
          truncated |= found && result.nextOffset() < bounds.endOffset();
          // After a failed local read, a peer also returns the batches that were applied meanwhile.
          long endOffset =
              found ? Math.max(bounds.endOffset(), result.nextOffset()) : bounds.endOffset();
          setResult(
              index,
              new PartitionData(
                  cursor.partitionId,
                  found ? LogError.NONE : LogError.UNAVAILABLE,
                  bounds.startOffset(),
                  endOffset,
                  result.batches(),
                  null));
          if (--pendingReadCount == 0 && completionCallback != null) {
            completionCallback.run();
          }
        });
  }

  /**
   * Each read returns a whole batch, however small its estimate was, so the batches that cannot be
   * sent are dropped before the last read ends.
   */
  void setResult(int index, PartitionData data) {
    partitions.set(index, data);
    heldBytes += data.batches().length;
    if (heldBytes > (long) maxBytes + RecordBatches.MAX_BATCH_BYTES) {
      removeExcessBatches();
    }
  }

  void awaitReads(Runnable callback) {
    if (pendingReadCount == 0) {
      callback.run();
    } else {
      completionCallback = callback;
    }
  }

  /** Returns the partitions. Only the first one with records may exceed a byte limit. */
  List<PartitionData> collectPartitions() {
    cursors.forEach(cursor -> cursor.reported = true);
    removeExcessBatches();
    return partitions;
  }

  private void removeExcessBatches() {
    long totalBytes = 0;
    for (int i = 0; i < partitions.size(); i++) {
      Cursor cursor = cursors.get(i);
      int sizeBytes = partitions.get(i).getRecordBytes();
      if (totalBytes > 0
          && sizeBytes > 0
          && (sizeBytes > cursor.maxBytes || totalBytes + sizeBytes > maxBytes)) {
        partitions.set(i, removeBatches(partitions.get(i)));
        deferredCursors.add(cursor);
      } else {
        totalBytes += sizeBytes;
      }
    }
    heldBytes = totalBytes;
  }

  /** Returns the cursors whose records {@link #collectPartitions} has left out. */
  SequencedSet<Cursor> getDeferredCursors() {
    return deferredCursors;
  }

  private void addPartition(Cursor cursor, PartitionData data) {
    cursors.add(cursor);
    partitions.add(data);
    failed |= data.error() != LogError.NONE;
  }

  private static PartitionData removeBatches(PartitionData data) {
    return new PartitionData(
        data.partitionId(), LogError.NONE, data.startOffset(), data.endOffset(), NO_BATCHES, null);
  }
}
