package io.flotilla.common.log;

import java.util.function.Consumer;

/**
 * Parses the records of forwarded requests at the leader, which has no client connection for them.
 */
public interface RecordParser extends LogService.TimestampParser {
  /** See {@link LogService.AppendCallback#compareRecords}. */
  void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback);

  /** See {@link LogService.AppendCallback#detectOverlap}. */
  void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback);
}
