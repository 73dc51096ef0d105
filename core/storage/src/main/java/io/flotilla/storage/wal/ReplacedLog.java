package io.flotilla.storage.wal;

import io.flotilla.common.runtime.Disk;
import io.flotilla.storage.file.Blocks;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a log whose files {@link Wal#create} has renamed. */
public final class ReplacedLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplacedLog.class);

  private ReplacedLog() {}

  /** Deletes the files of all replaced logs. Blocks. */
  public static void deleteLogs(Disk disk) throws IOException {
    WalDirectory.deleteReplacedLogs(disk);
  }

  /**
   * Replays the log of {@code directoryId} up to its end or its first damaged batch. Replays
   * nothing if that log is missing or no longer has {@code firstSequence}. Blocks.
   */
  public static void replayRecords(
      Disk disk,
      WalOptions options,
      long directoryId,
      long firstSequence,
      Wal.RecordConsumer consumer)
      throws IOException {
    for (WalDirectory directory : WalDirectory.listReplacedLogs(disk)) {
      try {
        new WalReplay(
                directory, directoryId, Blocks.allocateBuffer(options.bufferBytes()), consumer)
            .replayFrom(firstSequence);
      } catch (LostWritesException e) {
        LOGGER.warn("A replaced WAL is damaged: {}", e.getMessage());
      }
    }
  }
}
