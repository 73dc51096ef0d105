package io.flotilla.backup;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.store.BackupException;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.log.BatchImport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Commits the imports of a worker's partitions in order, through elections and moves. */
final class PartitionImporter {
  private final ClusterClient cluster;
  private final ImportWindow window;
  private final Map<Integer, PartitionRestore> partitionsById = new HashMap<>();
  private final List<BatchImport> pendingImports = new ArrayList<>();
  private int pendingBytes;

  /** For imports without records, which need no shared window. */
  PartitionImporter(ClusterClient cluster, List<PartitionRestore> partitions) {
    this(cluster, partitions, new ImportWindow());
  }

  PartitionImporter(ClusterClient cluster, List<PartitionRestore> partitions, ImportWindow window) {
    this.window = window;
    this.cluster = cluster;
    partitions.forEach(partition -> partitionsById.put(partition.getPartitionId(), partition));
  }

  /** Queues {@code batchImport}, after committing the earlier ones if they fill a request. */
  void addImport(BatchImport batchImport) throws BackupException, InterruptedException {
    if (pendingBytes + batchImport.batches().length > BackupRequest.MAX_BATCH_BYTES
        || pendingImports.size() == BackupRequest.MAX_PARTITION_COUNT) {
      commitImports();
    }
    pendingImports.add(batchImport);
    pendingBytes += batchImport.batches().length;
  }

  /** Commits the queued imports, and one more for each partition. */
  void commitForAllPartitions(Function<PartitionRestore, BatchImport> createImport)
      throws BackupException, InterruptedException {
    for (PartitionRestore partition : partitionsById.values()) {
      addImport(createImport.apply(partition));
    }
    commitImports();
  }

  void commitImports() throws BackupException, InterruptedException {
    var timer = new RetryTimer();
    while (!pendingImports.isEmpty()) {
      PartitionRestore first = getPartition(pendingImports.getFirst());
      int previousCount = pendingImports.size();
      String failure;
      long startNanos = window.startRequest();
      try {
        failure = sendImports();
      } finally {
        window.finishRequest(startNanos, pendingImports.size() < previousCount);
      }
      if (pendingImports.size() < previousCount) {
        timer.recordSuccess();
        continue;
      }
      timer.waitForRetry(
          "cannot import into partition %s (%s)".formatted(first.getName(), failure));
      cluster.refreshRoutes();
      if (timer.isStalled()
          && !cluster.findDeletedPartitions(List.of(first.getPartitionId())).isEmpty()) {
        throw new BackupException(
            "the topic of partition %s was deleted during the restore".formatted(first.getName()));
      }
    }
    pendingBytes = 0;
  }

  /** Makes one attempt at the leader of the first import, and returns why imports can remain. */
  private String sendImports() throws BackupException, InterruptedException {
    ClusterClient.ImportAttempt attempt = cluster.tryImports(pendingImports);
    for (int index = 0; index < attempt.imports().size(); index++) {
      PartitionRestore partition = getPartition(attempt.imports().get(index));
      BatchImport.Result result = attempt.results().get(index);
      switch (result.outcome()) {
        case OPEN -> partition.confirmImport(attempt.imports().get(index), result.endOffset());
        case CLOSED ->
            throw new BackupException(
                "partition %s was resumed or recovered during the restore; if it is incomplete, delete the topic, and restore it again"
                    .formatted(partition.getName()));
        case DISK_FULL, UNAVAILABLE -> {}
      }
    }
    attempt.removeImportsFrom(pendingImports);
    return attempt.failureCause();
  }

  private PartitionRestore getPartition(BatchImport batchImport) {
    return requireNonNull(partitionsById.get(batchImport.partitionId()));
  }
}
