package io.flotilla.kafka.batch;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Finds a record by timestamp within one stored batch. */
public final class TimestampSearch {
  /** A record that matches. */
  public record Match(long offset, long timestamp, int leaderEpoch) {}

  private TimestampSearch() {}

  /**
   * Returns the first record from {@code minOffset} on whose timestamp is at least {@code
   * timestamp}. If the producer's header overstates the highest timestamp and no record qualifies,
   * the batch's first record stands in, so that a reader skips nothing.
   */
  public static Match findRecord(byte[] bytes, long minOffset, long timestamp) {
    MutableRecordBatch batch =
        MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).batches().iterator().next();
    try (var records = batch.skipKeyValueIterator(BufferSupplier.NO_CACHING)) {
      while (records.hasNext()) {
        var candidate = records.next();
        if (candidate.timestamp() >= timestamp && candidate.offset() >= minOffset) {
          return new Match(candidate.offset(), candidate.timestamp(), batch.partitionLeaderEpoch());
        }
      }
    }
    return new Match(
        Math.max(minOffset, batch.baseOffset()),
        batch.maxTimestamp(),
        batch.partitionLeaderEpoch());
  }
}
