package io.flotilla.node.forward;

import io.flotilla.common.log.LogService;
import io.flotilla.common.log.ProducerTraits;
import io.flotilla.common.log.RecordBatches;
import java.util.function.Consumer;

/** An append of a migrating connection. A subclass receives its outcome before the client does. */
abstract class ClientAppend implements LogService.AppendCallback {
  final int partitionId;
  final byte[] batch;
  final LogService.AppendCallback callback;

  ClientAppend(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    this.partitionId = partitionId;
    this.batch = batch;
    this.callback = callback;
  }

  static boolean isIdempotent(byte[] batch) {
    return RecordBatches.getProducerId(batch, 0) > RecordBatches.NO_PRODUCER_ID;
  }

  @Override
  public final void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> handler) {
    callback.compareRecords(batch, storedBatch, handler);
  }

  @Override
  public final void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> handler) {
    callback.detectOverlap(batch, storedBatch, handler);
  }

  @Override
  public final ProducerTraits getProducerTraits() {
    return callback.getProducerTraits();
  }

  @Override
  public final long getAuthorizingTopologyVersion() {
    return callback.getAuthorizingTopologyVersion();
  }

  @Override
  public final long getTimeoutNanos() {
    return callback.getTimeoutNanos();
  }
}
