package io.flotilla.client;

import static java.util.Objects.requireNonNull;

import java.util.Objects;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** A reader's position in one partition. Owned by the reader's event loop. */
final class ReadCursor {
  /** Half of the shortest gap of a recovery, which can begin below the cursor. */
  private static final long MAX_CLEANED_OFFSET_COUNT = 250_000_000_000L;

  private record BatchId(long lastOffset, int leaderEpoch, long checksum, int recordCount) {
    BatchId(RecordBatch batch) {
      this(
          batch.lastOffset(),
          batch.partitionLeaderEpoch(),
          batch.checksum(),
          Objects.requireNonNullElse(batch.countOrNull(), 1));
    }

    /**
     * The cleaner keeps the leader epoch, and shortens a batch. One leader assigns an offset once.
     */
    boolean canBeCleanedTo(RecordBatch batch) {
      return !batch.hasProducerId()
          && batch.partitionLeaderEpoch() == leaderEpoch
          && batch.lastOffset() == lastOffset
          && new BatchId(batch).recordCount < recordCount;
    }
  }

  /**
   * What a new leader must show before the cursor continues, because a restore can reuse offsets.
   */
  private enum Check {
    NONE,
    SAME_BATCH,
    EXPIRED_BATCH
  }

  final Partition partition;

  /** Fixed, because {@code nextOffset} has no meaning in a later topic of the same name. */
  final Uuid topicId;

  final long endOffset;
  final Backoff backoff = new Backoff();
  long nextOffset;

  /** The route by which the cursor was assigned to its fetch session. */
  Partition.@Nullable Route route;

  /** The session that fetches the cursor, or null between sessions. */
  @Nullable FetchSession session;

  /** Whether the session has yet to send the fetch offset. */
  boolean changed;

  /** Orders the cursors of a session by when they last received records. */
  long deliveryNumber;

  /** The last delivered batch that has records. */
  private @Nullable BatchId lastBatch;

  private Check check = Check.NONE;

  ReadCursor(ReadRange range) {
    partition = range.partition();
    topicId = partition.getTopicId();
    nextOffset = range.startOffset();
    endOffset = range.endOffset();
  }

  boolean isFinished() {
    return nextOffset >= endOffset;
  }

  void setRoute(Partition.@Nullable Route newRoute) {
    if (lastBatch != null && !Objects.equals(route, newRoute)) {
      check = Check.SAME_BATCH;
    }
    route = newRoute;
  }

  long getFetchOffset() {
    return check == Check.SAME_BATCH ? requireNonNull(lastBatch).lastOffset() : nextOffset;
  }

  /** Returns whether the fetch offset was that of the last batch, which retention can delete. */
  boolean skipExpiredBatch() {
    if (check != Check.SAME_BATCH) {
      return false;
    }
    check = Check.EXPIRED_BATCH;
    return true;
  }

  /** Throws if the leader's log does not continue the records that were delivered. */
  void checkContinuity(MemoryRecords records, long startOffset) {
    RecordBatch firstBatch = check == Check.NONE ? null : records.firstBatch();
    if (firstBatch == null) {
      return;
    }
    BatchId expected = requireNonNull(lastBatch);
    boolean isReplaced =
        firstBatch.baseOffset() < nextOffset
            && !Objects.equals(firstBatch.countOrNull(), 0)
            && !expected.equals(new BatchId(firstBatch))
            && !expected.canBeCleanedTo(firstBatch);
    boolean isSkipped = firstBatch.baseOffset() - nextOffset > MAX_CLEANED_OFFSET_COUNT;
    if (startOffset <= expected.lastOffset() && (isReplaced || isSkipped)) {
      throw new ClientException(
          "Cannot read %s at offset %d: a recovery has lost the record at offset %d, which was already read"
              .formatted(partition, nextOffset, expected.lastOffset()));
    }
    check = Check.NONE;
  }

  /**
   * Delivers the complete batches in {@code records}. Only the records before the fetch offset are
   * dropped, so a gap or a repetition in a response is visible to the listener.
   */
  void deliverRecords(MemoryRecords records, RecordSink sink) {
    try {
      deliverBatches(records, sink);
    } catch (KafkaException exception) {
      throw new ClientException(
          "Invalid batch in %s at offset %d: %s"
              .formatted(partition, nextOffset, exception.getMessage()));
    }
  }

  private void deliverBatches(MemoryRecords records, RecordSink sink) {
    long fetchOffset = nextOffset;
    for (RecordBatch batch : records.batches()) {
      batch.ensureValid();
      if (!batch.isControlBatch()) {
        for (var record : batch) {
          if (record.offset() >= fetchOffset && record.offset() < endOffset) {
            sink.acceptRecord(partition, record);
          }
        }
      }
      if (batch.nextOffset() > nextOffset && !Objects.equals(batch.countOrNull(), 0)) {
        lastBatch = new BatchId(batch);
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }
  }
}
