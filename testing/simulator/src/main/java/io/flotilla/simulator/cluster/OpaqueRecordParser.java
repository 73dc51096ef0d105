package io.flotilla.simulator.cluster;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordParser;
import java.util.function.Consumer;

/** Simulated records are random bytes, so two different batches share none. */
final class OpaqueRecordParser implements RecordParser {
  @Override
  public void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
    callback.accept(false);
  }

  @Override
  public void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback) {
    callback.accept(false);
  }

  @Override
  public long computeMaxTimestamp(byte[] batch, long minOffset) {
    return RecordBatches.getMaxTimestamp(batch, 0);
  }
}
