package io.flotilla.node.read;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader.PartitionData;
import io.flotilla.common.log.PollMemory;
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
  private final PollMemory memory;
  private final List<Cursor> cursors = new ArrayList<>();
  private final List<PartitionData> partitions = new ArrayList<>();
  private final SequencedSet<Cursor> deferredCursors = new LinkedHashSet<>();

  /** The size of the completed reads plus an estimate for the pending ones. */
  private long reservedBytes;

  /** The size of the batches in {@code partitions}. */
  private long heldBytes;

  /** The size of the completed reads plus an upper bound for the pending local ones. */
  private long boundBytes;

  /** Whether {@code memory} has refused a read. */
  private boolean blocked;

  private boolean discarded;
  private int pendingReadCount;
  private boolean failed;
  private boolean held;

  /**
   * Whether a read has ended before the end of its partition, so that waiting adds nothing to it.
   */
  private boolean truncated;

  private @Nullable Runnable completionCallback;

  PollResponse(SegmentReads segmentReads, int maxBytes, PollMemory memory) {
    this.segmentReads = segmentReads;
    this.memory = memory;
    this.maxBytes = maxBytes;
  }

  boolean hasRoom() {
    return !blocked && (reservedBytes == 0 || reservedBytes < maxBytes);
  }

  boolean isBlocked() {
    return blocked;
  }

  boolean hasError() {
    return failed;
  }

  /** Returns the most that {@link #setResult} keeps. */
  long getMaxHeldBytes() {
    return (long) maxBytes + RecordBatches.MAX_BATCH_BYTES;
  }

  /** Frees the batches, which a pending read would keep reachable. */
  void discardResults() {
    discarded = true;
    partitions.clear();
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

  /** Returns false, and adds nothing, if the records get no memory. */
  boolean tryAddRecords(Cursor cursor, Replica replica, OwnedPartition partition) {
    int index = partitions.size();
    // Empty batches would take a response per 2^31 offsets, and each doubles librdkafka's fetch
    // size.
    long offset = SegmentReads.findRecordOffset(partition, cursor.offset);
    if (offset == partition.getEndOffset()) {
      // Advances the consumer to the end offset. It counts as no data, so the poll waits for
      // records.
      addBounds(cursor, LogError.NONE, partition);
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
      return true;
    }
    int limitBytes = (int) Math.max(1, Math.min(cursor.maxBytes, maxBytes - reservedBytes));
    long maxLocalBytes = segmentReads.getMaxLocalBytes(partition, offset, limitBytes);
    if (!tryChargeBytes(maxLocalBytes)) {
      return false;
    }
    addBounds(cursor, LogError.NONE, partition);
    long estimatedBytes = Math.min(limitBytes, SegmentReads.estimateBytes(partition, offset));
    reservedBytes += estimatedBytes;
    pendingReadCount++;
    segmentReads.readBatches(
        replica,
        partition,
        offset,
        limitBytes,
        result -> {
          if (discarded) {
            return;
          }
          reservedBytes -= estimatedBytes;
          boundBytes -= maxLocalBytes;
          // A remote read has its own limit until here, so that a silent holder delays no other
          // poll.
          if (tryChargeBytes(result.batches().length)) {
            addResult(index, result);
          } else {
            deferredCursors.add(cursor);
          }
          if (--pendingReadCount == 0 && completionCallback != null) {
            completionCallback.run();
          }
        });
    return true;
  }

  private boolean tryChargeBytes(long sizeBytes) {
    long neededBytes = Math.min(boundBytes + sizeBytes, getMaxHeldBytes());
    // Doubled, so that a poll of many partitions reserves only a few times.
    if (memory.coversBytes(neededBytes)
        || memory.tryReserveBytes(Math.min(2 * neededBytes, getMaxHeldBytes()))) {
      boundBytes += sizeBytes;
      return true;
    }
    blocked = true;
    return false;
  }

  private void addResult(int index, ReadResult result) {
    reservedBytes += result.batches().length;
    boolean found = result.status() == ReadResult.Status.DATA;
    failed |= !found;
    PartitionData bounds = partitions.get(index);
    truncated |= found && result.nextOffset() < bounds.endOffset();
    // After a failed local read, a peer also returns the batches that were applied meanwhile.
    long endOffset = found ? Math.max(bounds.endOffset(), result.nextOffset()) : bounds.endOffset();
    setResult(
        index,
        new PartitionData(
            bounds.partitionId(),
            found ? LogError.NONE : LogError.UNAVAILABLE,
            bounds.startOffset(),
            endOffset,
            result.batches(),
            null));
  }

  /**
   * Each read returns a whole batch, however small its estimate was, so the batches that cannot be
   * sent are dropped before the last read ends.
   */
  void setResult(int index, PartitionData data) {
    partitions.set(index, data);
    heldBytes += data.batches().length;
    if (heldBytes > getMaxHeldBytes()) {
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
        partitions.set(i, partitions.get(i).withoutBatches());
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
}
