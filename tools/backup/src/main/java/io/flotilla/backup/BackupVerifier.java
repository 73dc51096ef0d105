package io.flotilla.backup;

import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.Chunk;
import io.flotilla.backup.store.Pack;
import java.io.IOException;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Reads every byte of the complete backups in a target. */
public record BackupVerifier(BackupReader reader, ProgressListener progress) {
  private static final int WORKER_COUNT = 8;

  /** Passes each manifest to {@code consumer}, the oldest first, and returns the latest. */
  public BackupManifest verifyBackups(Consumer<BackupManifest> consumer)
      throws IOException, InterruptedException {
    BackupManifest latest = reader.readManifest(reader.requireBackupNumbers().last());
    for (long number = 1; number <= latest.number(); number++) {
      consumer.accept(reader.readManifest(number));
    }
    var _ = reader.checkIndexes(latest);
    Queue<Pack> pendingPacks = new ConcurrentLinkedQueue<>(latest.packs());
    var verifiedBytes = new AtomicLong();
    Workers.Task task =
        () -> {
          for (Pack pack = pendingPacks.poll();
              pack != null && !Thread.currentThread().isInterrupted();
              pack = pendingPacks.poll()) {
            for (Chunk chunk : reader.readIndex(pack)) {
              var _ = reader.readChunk(pack, chunk);
            }
            verifiedBytes.addAndGet(pack.sizeBytes());
          }
        };
    long totalBytes = latest.sumPackBytes();
    Workers.runTasks(
        Collections.nCopies(WORKER_COUNT, task),
        () -> progress.reportProgress(verifiedBytes.get(), totalBytes - verifiedBytes.get()));
    return latest;
  }
}
