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

/**
 * Reads the packs of a restore, and passes each chunk to the worker of its partition. Partitions
 * that fill a worker alone have a second reader. They take longest, and a backup ends with them, so
 * one reader would leave them waiting at first, and running alone at the end.
 */
final class ChunkDispatcher {
  /** For each reader. */
  private static final int MAX_QUEUED_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 8, 256 << 20);

  /** The memory of a queued chunk, without its batches. */
  private static final int CHUNK_OVERHEAD_BYTES = 256;

  /** The workers that one reader supplies. */
  private static final class Lane {
    final List<Worker> workers = new ArrayList<>();
    final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
  }

  /** An empty element ends {@code queue}. */
  private record Worker(
      Lane lane, PartitionImporter importer, BlockingQueue<Optional<ChunkData>> queue) {}

  private record Route(PartitionRestore partition, Worker worker) {}

  private final Map<Boolean, Lane> lanesByExclusiveness = new HashMap<>();
  private final Map<PartitionKey, Route> routes = new HashMap<>();
  private final AtomicLong copiedBytes = new AtomicLong();
  private final AtomicLong skippedBytes = new AtomicLong();

  /** The partitions of {@code assignments} know their end offsets. */
  ChunkDispatcher(ClusterClient cluster, List<List<PartitionRestore>> assignments) {
    var window = new ImportWindow();
    for (List<PartitionRestore> assigned : assignments) {
      Lane lane = lanesByExclusiveness.computeIfAbsent(assigned.size() == 1, _ -> new Lane());
      var worker =
          new Worker(
              lane, new PartitionImporter(cluster, assigned, window), new LinkedBlockingQueue<>());
      lane.workers.add(worker);
      assigned.forEach(
          partition -> routes.put(partition.getSavedKey(), new Route(partition, worker)));
    }
  }

  /** Returns the size of the imported chunks: {@code totalBytes}, less those of an earlier run. */
  long importPacks(
      BackupReader reader, List<Pack> packs, long totalBytes, ProgressListener progress)
      throws IOException, InterruptedException {
    List<Workers.Task> tasks = new ArrayList<>();
    for (Lane lane : lanesByExclusiveness.values()) {
      tasks.add(() -> dispatchChunks(reader, packs, lane));
      lane.workers.forEach(worker -> tasks.add(() -> importChunks(worker)));
    }
    Workers.runTasks(
        tasks,
        () ->
            progress.reportProgress(
                copiedBytes.get(), totalBytes - copiedBytes.get() - skippedBytes.get()));
    return copiedBytes.get();
  }

  private void dispatchChunks(BackupReader reader, List<Pack> packs, Lane lane)
      throws IOException, InterruptedException {
    try (var scanner = new ChunkScanner(reader, packs, chunk -> selectChunk(chunk, lane))) {
      for (ChunkData data = scanner.takeNext(); data != null; data = scanner.takeNext()) {
        lane.freeBytes.acquire(getQueuedBytes(data));
        getRoute(data).worker.queue.add(Optional.of(data));
      }
    }
    lane.workers.forEach(worker -> worker.queue.add(Optional.empty()));
  }

  /** Returns whether {@code lane} must import {@code chunk}, and counts it if it already is. */
  private boolean selectChunk(Chunk chunk, Lane lane) {
    Route route = routes.get(chunk.partition());
    if (route == null || route.worker.lane != lane || route.partition.isExpired(chunk)) {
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
      worker.lane.freeBytes.release(getQueuedBytes(data));
      // A concurrent restore of the same backup can have imported it since its selection.
      if (selectChunk(data.chunk(), worker.lane)) {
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
