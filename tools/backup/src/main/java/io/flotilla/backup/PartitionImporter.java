package io.flotilla.backup;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.store.BackupException;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.log.BatchImport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Commits the imports of a worker's partitions in order, through elections and moves. */
final class PartitionImporter {
  private final ClusterClient cluster;
  private final Map<Integer, PartitionRestore> partitionsById = new HashMap<>();
  private final List<BatchImport> pendingImports = new ArrayList<>();
  private int pendingBytes;

  PartitionImporter(ClusterClient cluster, List<PartitionRestore> partitions) {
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
      String failure = sendImports(first.getPartitionId());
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

  /** Makes one attempt at the leader of {@code partitionId}, and returns why imports can remain. */
  private String sendImports(int partitionId) throws BackupException, InterruptedException {
    // Each leader is looked up once, so that a request has all or none of a partition's imports.
    Map<Integer, String> leaders = new HashMap<>();
    pendingImports.forEach(
        pending -> leaders.computeIfAbsent(pending.partitionId(), cluster::getLeaderAddress));
    String leader = requireNonNull(leaders.get(partitionId));
    List<BatchImport> imports =
        pendingImports.stream()
            .filter(pending -> leader.equals(leaders.get(pending.partitionId())))
            .toList();
    BackupResponse response =
        cluster.tryLeader(partitionId, new BackupRequest.ImportBatches(imports));
    if (response instanceof BackupResponse.Failure failure) {
      return failure.message();
    }
    String cause = leader + " does not serve it";
    Set<Integer> committedIds = new HashSet<>();
    for (int index = 0; index < imports.size(); index++) {
      PartitionRestore partition = getPartition(imports.get(index));
      BatchImport.Result result = ((BackupResponse.Imported) response).results().get(index);
      switch (result.outcome()) {
        case OPEN -> {
          partition.confirmImport(imports.get(index), result.endOffset());
          committedIds.add(partition.getPartitionId());
        }
        case CLOSED ->
            throw new BackupException(
                "partition %s was resumed or recovered during the restore; if it is incomplete, delete the topic, and restore it again"
                    .formatted(partition.getName()));
        case DISK_FULL -> cause = "the disks of its group are full";
        case UNAVAILABLE -> {}
      }
    }
    pendingImports.removeIf(pending -> committedIds.contains(pending.partitionId()));
    return cause;
  }

  private PartitionRestore getPartition(BatchImport batchImport) {
    return requireNonNull(partitionsById.get(batchImport.partitionId()));
  }
}
