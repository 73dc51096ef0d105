package io.flotilla.storage.wal;

/** Ends a recovery that found evidence of lost synced writes. */
public final class LostWritesException extends Exception {
  public LostWritesException(String reason) {
    super(reason);
  }
}
