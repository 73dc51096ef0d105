package io.flotilla.client;

import java.nio.ByteBuffer;

/** Receives records on the reader's own thread, in offset order per partition. It may block. */
@FunctionalInterface
public interface RecordListener {
  /** {@code value} is valid only during the call. An exception fails the reader. */
  void onRecord(Partition partition, long offset, ByteBuffer value);
}
