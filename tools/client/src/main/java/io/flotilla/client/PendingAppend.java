package io.flotilla.client;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An append that has no result yet. It holds buffer space until {@link #complete}. */
record PendingAppend(
    Partition partition,
    byte[] value,
    Consumer<AppendResult> callback,
    long deadlineNanos,
    Semaphore bufferBytes) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingAppend.class);
  private static final int OVERHEAD_BYTES = 128;

  static int computeMemoryBytes(byte[] value) {
    return value.length + OVERHEAD_BYTES;
  }

  void complete(AppendResult result) {
    bufferBytes.release(computeMemoryBytes(value));
    try {
      callback.accept(result);
    } catch (RuntimeException exception) {
      // The other appends of the batch still need their results.
      LOGGER.error("Append callback failed: partition={} result={}", partition, result, exception);
    }
  }
}
