package io.flotilla.simulator.checker;

import io.flotilla.common.log.RecordBatches;
import java.nio.ByteBuffer;

/**
 * Identifies a batch independently of its offset. A rebuilt batch differs in its {@code crc}.
 *
 * @param lastBytes tells batches without a producer ID apart, whose CRCs collide in some runs
 */
record BatchId(int partitionId, long producerId, int baseSequence, int crc, long lastBytes) {
  static BatchId parseBatch(int partitionId, byte[] batch) {
    return new BatchId(
        partitionId,
        RecordBatches.getProducerId(batch, 0),
        RecordBatches.getBaseSequence(batch, 0),
        RecordBatches.getCrc(batch, 0),
        ByteBuffer.wrap(batch).getLong(batch.length - Long.BYTES));
  }
}
