package io.flotilla.simulator.cluster;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.RecordParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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

  @Override
  public InputStream openRecords(byte[] batch) throws IOException {
    throw new IOException("Simulated batches are not compressed");
  }

  @Override
  public OutputStream openCompressor(
      byte[] batch, long contentBytes, OutputStream target, boolean highLevel) throws IOException {
    throw new IOException("Simulated batches are not compressed");
  }
}
