package io.flotilla.backup;

import io.flotilla.backup.store.BackupManifest;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.ChunkScanner;
import io.flotilla.backup.store.Pack;
import io.flotilla.backup.store.ParallelReads;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Reads every byte of the complete backups in a target. */
public record BackupVerifier(BackupReader reader, ProgressListener progress) {
  /** {@code totalBytes} is the size of the packs of {@code latest} and all earlier backups. */
  public record Result(BackupManifest latest, long totalBytes) {}

  /** Passes each manifest to {@code consumer}, the oldest first. */
  public Result verifyBackups(Consumer<BackupManifest> consumer)
      throws IOException, InterruptedException {
    BackupManifest latest = reader.readManifest(reader.requireBackupNumbers().last());
    List<Long> numbers = LongStream.rangeClosed(1, latest.number()).boxed().toList();
    try (var manifests = ParallelReads.readAll(numbers, reader::readManifest)) {
      for (var manifest = manifests.takeNext(); manifest != null; manifest = manifests.takeNext()) {
        consumer.accept(manifest);
      }
    }
    List<Pack> packs = reader.listPacks(latest);
    var _ = reader.checkIndexes(latest, packs);
    var verifiedBytes = new AtomicLong();
    Workers.Task task =
        () -> {
          try (var scanner = new ChunkScanner(reader, packs, _ -> true)) {
            for (var data = scanner.takeNext(); data != null; data = scanner.takeNext()) {
              verifiedBytes.addAndGet(data.batches().length);
            }
          }
        };
    long totalBytes = packs.stream().mapToLong(Pack::sizeBytes).sum();
    Workers.runTasks(
        List.of(task),
        () -> progress.reportProgress(verifiedBytes.get(), totalBytes - verifiedBytes.get()));
    return new Result(latest, totalBytes);
  }
}
