package io.flotilla.storage.wal;

/** The outcome of {@link Wal#open}. */
public sealed interface WalRecovery {
  /**
   * The log is intact.
   *
   * @param markerMatches true if the marker shows that this data directory is current. False if the
   *     marker is absent or unreadable, and then also after restarts until {@link
   *     Wal#confirmMarker}: the directory could be an old copy.
   */
  record Opened(Wal wal, boolean markerMatches) implements WalRecovery {}

  /**
   * The log is missing, behind its marker, of another directory, or damaged in synced records. No
   * file was changed. The caller discards the replayed records and calls {@link Wal#create}.
   */
  record LostSyncedWrites(String reason) implements WalRecovery {}
}
