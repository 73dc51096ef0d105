package io.flotilla.backup;

/** Receives the progress of a backup, a verification or a restore, on the thread that runs it. */
public interface ProgressListener {
  /** {@code remainingBytes} is an estimate. */
  void reportProgress(long copiedBytes, long remainingBytes);
}
