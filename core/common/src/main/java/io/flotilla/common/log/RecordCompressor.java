package io.flotilla.common.log;

import java.io.IOException;
import java.io.InputStream;

/** Applies the compression codec that the header of a batch names. Callable from any thread. */
public interface RecordCompressor {
  /**
   * Returns the records of the compressed {@code batch}. The thread closes it before its next call.
   */
  InputStream openRecords(byte[] batch) throws IOException;

  /** Compresses {@code records} with the codec of {@code batch}. */
  byte[] compressRecords(byte[] batch, byte[] records) throws IOException;
}
