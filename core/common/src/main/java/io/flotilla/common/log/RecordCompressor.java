package io.flotilla.common.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Applies the compression codec that the header of a batch names. Callable from any thread. */
public interface RecordCompressor {
  /**
   * Returns the records of the compressed {@code batch}. The thread closes it before its next call.
   */
  InputStream openRecords(byte[] batch) throws IOException;

  /**
   * Returns a stream that compresses {@code contentBytes} into {@code target} with the codec of
   * {@code batch}. A {@code highLevel} takes more time for a smaller result.
   */
  OutputStream openCompressor(
      byte[] batch, long contentBytes, OutputStream target, boolean highLevel) throws IOException;
}
