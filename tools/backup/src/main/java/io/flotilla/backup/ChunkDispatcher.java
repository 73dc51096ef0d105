package io.flotilla.backup;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.store.BackupException;
import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.Chunk;
import io.flotilla.backup.store.ChunkScanner;
import io.flotilla.backup.store.ChunkScanner.ChunkData;
import io.flotilla.backup.store.Pack;
import io.flotilla.common.consumer.ConsumerGroupService.PartitionKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the packs of a restore once, and passes each chunk to the worker of its partition. */
final class ChunkDispatcher {
  private static final int MAX_QUEUED_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 4, 256 << 20);

  /** The memory of a queued chunk, without its batches. */
  private static final int CHUNK_OVERHEAD_BYTES = 256;

  /** An empty element ends {@code queue}. */
  private record Worker(PartitionImporter importer, BlockingQueue<Optional<ChunkData>> queue) {}

  private record Route(PartitionRestore partition, Worker worker) {}

  private final List<Worker> workers = new ArrayList<>();
  private final Map<PartitionKey, Route> routes = new HashMap<>();
  private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicLong skippedBytes = new AtomicLong();

  /** The partitions of {@code assignments} know their end offsets. */
  ChunkDispatcher(ClusterClient cluster, List<List<PartitionRestore>> assignments) {
    for (List<PartitionRestore> assigned : assignments) {
      var worker =
          new Worker(new PartitionImporter(cluster, assigned), new LinkedBlockingQueue<>());
      workers.add(worker);
      assigned.forEach(
          partition -> routes.put(partition.getSavedKey(), new Route(partition, worker)));
    }
  }

  /** Returns the size of the imported chunks: {@code totalBytes}, less those of an earlier run. */
  long importPacks(
      BackupReader reader, List<Pack> packs, long totalBytes, ProgressListener progress)
      throws IOException, InterruptedException {
    List<Workers.Task> tasks = new ArrayList<>();
    tasks.add(() -> dispatchChunks(reader, packs));
    workers.forEach(worker -> tasks.add(() -> importChunks(worker)));
    Workers.runTasks(
        tasks,
        () ->
            progress.reportProgress(
                copiedBytes.get(), totalBytes - copiedBytes.get() - skippedBytes.get()));
    return copiedBytes.get();
  }

  private void dispatchChunks(BackupReader reader, List<Pack> packs)
      throws IOException, InterruptedException {
    try (var scanner = new ChunkScanner(reader, packs, this::selectChunk)) {
      for (ChunkData data = scanner.takeNext(); data != null; data = scanner.takeNext()) {
        freeBytes.acquire(getQueuedBytes(data));
        getRoute(data).worker.queue.add(Optional.of(data));
      }
    }
    workers.forEach(worker -> worker.queue.add(Optional.empty()));
  }

  /** Returns whether {@code chunk} must be imported, and counts it if it already is. */
  private boolean selectChunk(Chunk chunk) {
    Route route = routes.get(chunk.partition());
    if (route == null || route.partition.isExpired(chunk)) {
      return false;
    }
    if (route.partition.hasImported(chunk)) {
      skippedBytes.addAndGet(chunk.sizeBytes());
      return false;
    }
    return true;
  }

  private void importChunks(Worker worker) throws BackupException, InterruptedException {
    for (var next = worker.queue.take(); next.isPresent(); next = worker.queue.take()) {
      ChunkData data = next.get();
      freeBytes.release(getQueuedBytes(data));
      // A concurrent restore of the same backup can have imported it since its selection.
      if (selectChunk(data.chunk())) {
        worker.importer.addImport(
            getRoute(data).partition.createImport(data.chunk(), data.batches()));
        copiedBytes.addAndGet(data.batches().length);
      }
    }
    worker.importer.commitImports();
  }

  private Route getRoute(ChunkData data) {
    return requireNonNull(routes.get(data.chunk().partition()));
  }

  private static int getQueuedBytes(ChunkData data) {
    return Math.min(MAX_QUEUED_BYTES, data.batches().length + CHUNK_OVERHEAD_BYTES);
  }
}
