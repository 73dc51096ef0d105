package io.flotilla.storage.wal;

/** Ends a recovery that found evidence of lost synced writes. */
final class LostWritesException extends Exception {
  LostWritesException(String reason) {
    super(reason);
  }
}
