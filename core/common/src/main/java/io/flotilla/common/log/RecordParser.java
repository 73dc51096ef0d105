package io.flotilla.common.log;

import java.util.function.Consumer;

/** Parses records where no client connection does: for forwarded requests, and for the cleaner. */
public interface RecordParser extends LogService.TimestampParser, RecordCompressor {
  /** See {@link LogService.AppendCallback#compareRecords}. */
  void compareRecords(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback);

  /** See {@link LogService.AppendCallback#detectOverlap}. */
  void detectOverlap(byte[] batch, byte[] storedBatch, Consumer<Boolean> callback);
}
