package io.flotilla.backup;

import static java.util.Objects.requireNonNull;

import io.flotilla.backup.store.BackupException;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/**
 * Repeats reads of a worker's partitions at their leaders, through elections, moves and deletions.
 */
record PartitionFetcher(ClusterClient cluster, Set<UUID> deletedTopicIds) {
  private static final int MIN_REQUEST_PARTITION_COUNT = 4;

  /** The effect of one partition's response. */
  enum Outcome {
    UNCHANGED,
    ADVANCED,
    COMPLETE
  }

  /** Handles one partition's response. */
  interface DataHandler {
    Outcome handleData(PartitionBackup partition, BackupResponse.PartitionData data)
        throws IOException;
  }

  /** Returns when each of {@code partitions} is complete, or its topic is deleted. */
  void fetchPartitions(
      List<PartitionBackup> partitions,
      Function<List<PartitionBackup>, BackupRequest> createRequest,
      DataHandler handler)
      throws IOException, InterruptedException {
    SequencedMap<Integer, PartitionBackup> pending = new LinkedHashMap<>();
    partitions.forEach(partition -> pending.put(partition.getPartitionId(), partition));
    var timer = new RetryTimer();
    int partitionLimit = MIN_REQUEST_PARTITION_COUNT;
    while (!pending.isEmpty()) {
      PartitionBackup first = pending.firstEntry().getValue();
      String leader = cluster.getLeaderAddress(first.getPartitionId());
      List<PartitionBackup> requested =
          pending.values().stream()
              .filter(
                  partition -> cluster.getLeaderAddress(partition.getPartitionId()).equals(leader))
              .limit(partitionLimit)
              .toList();
      BackupResponse response =
          cluster.tryLeader(first.getPartitionId(), createRequest.apply(requested));
      int advancedCount =
          response instanceof BackupResponse.Partitions(List<BackupResponse.PartitionData> results)
              ? handleResults(results, pending, handler)
              : 0;
      // A request names about twice as many partitions as fit into a response.
      partitionLimit =
          Math.clamp(
              2L * advancedCount, MIN_REQUEST_PARTITION_COUNT, BackupRequest.MAX_PARTITION_COUNT);
      if (advancedCount > 0) {
        timer.recordSuccess();
        continue;
      }
      timer.waitForRetry(
          "cannot read partition %s (%s)"
              .formatted(
                  first.getName(),
                  response instanceof BackupResponse.Failure failure
                      ? failure.message()
                      : leader + " does not serve it"));
      pending.putLast(first.getPartitionId(), first);
      cluster.refreshRoutes();
      if (timer.isStalled()) {
        removeDeletedPartitions(pending);
      }
    }
  }

  private static int handleResults(
      List<BackupResponse.PartitionData> results,
      Map<Integer, PartitionBackup> pending,
      DataHandler handler)
      throws IOException {
    int advancedCount = 0;
    for (BackupResponse.PartitionData data : results) {
      Outcome outcome = handler.handleData(requireNonNull(pending.get(data.partitionId())), data);
      advancedCount += outcome == Outcome.UNCHANGED ? 0 : 1;
      if (outcome == Outcome.COMPLETE) {
        pending.remove(data.partitionId());
      }
    }
    return advancedCount;
  }

  private void removeDeletedPartitions(Map<Integer, PartitionBackup> pending)
      throws BackupException, InterruptedException {
    for (int partitionId : cluster.findDeletedPartitions(pending.keySet())) {
      deletedTopicIds.add(requireNonNull(pending.remove(partitionId)).getKey().topicId());
    }
  }
}
