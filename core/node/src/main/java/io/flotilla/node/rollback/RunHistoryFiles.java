package io.flotilla.node.rollback;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Disk;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link RunHistory}, and exposes a copy of its files by their change times, which no
 * program can set. Each of the two files has the other's, so one stays right if a crash separates
 * their writes. All methods block.
 */
final class RunHistoryFiles {
  private static final String HISTORY_PATH = "replicas/runs";
  private static final String STAMP_PATH = "replicas/runs-stamp";
  private static final Codec<StoredHistory> HISTORY_CODEC = Codec.create(StoredHistory.class);
  private static final Codec<Stamp> STAMP_CODEC = Codec.create(Stamp.class);

  private record StoredHistory(RunHistory history, @Nullable Long stampChangeTime) {}

  private record Stamp(long historyChangeTime) {}

  private final Disk disk;
  private final AtomicFile historyFile;
  private final AtomicFile stampFile;

  RunHistoryFiles(Disk disk) {
    this.disk = disk;
    historyFile = new AtomicFile(disk, HISTORY_PATH, FileFormat.create("FLRH", 1));
    stampFile = new AtomicFile(disk, STAMP_PATH, FileFormat.create("FLRS", 1));
  }

  RunHistory readHistory() throws IOException {
    StoredHistory stored = VerificationFiles.readFile(historyFile, HISTORY_CODEC);
    return stored == null ? RunHistory.EMPTY : stored.history;
  }

  /** Returns whether the files are those that a node has written, and not copies of them. */
  boolean isOriginal() throws IOException {
    StoredHistory stored = VerificationFiles.readFile(historyFile, HISTORY_CODEC);
    Stamp stamp = VerificationFiles.readFile(stampFile, STAMP_CODEC);
    return stored != null
        && stamp != null
        && (stamp.historyChangeTime == disk.getChangeTime(HISTORY_PATH)
            || Objects.equals(stored.stampChangeTime, disk.getChangeTime(STAMP_PATH)));
  }

  void writeHistory(long clusterId, RunHistory history) throws IOException {
    Long stampChangeTime = disk.exists(STAMP_PATH) ? disk.getChangeTime(STAMP_PATH) : null;
    historyFile.write(clusterId, HISTORY_CODEC.encode(new StoredHistory(history, stampChangeTime)));
    stampFile.write(clusterId, STAMP_CODEC.encode(new Stamp(disk.getChangeTime(HISTORY_PATH))));
  }
}
