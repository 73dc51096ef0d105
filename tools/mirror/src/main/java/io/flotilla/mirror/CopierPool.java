package io.flotilla.mirror;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Assigns each partition to a copier of its leader in the source. */
final class CopierPool {
  private static final int MAX_COPIERS_PER_NODE = 8;
  private static final int TARGET_COPIER_COUNT = 64;
  private static final long MIN_REFRESH_INTERVAL_MILLIS = 50;
  private static final long MAX_REFRESH_INTERVAL_MILLIS = 2_000;

  private record CopierKey(int nodeId, int index) {}

  private final Function<Runnable, PartitionCopier> startCopier;
  private final Map<CopierKey, PartitionCopier> copiers = new HashMap<>();
  private final Semaphore refreshRequests = new Semaphore(0);

  /** {@code startCopier} takes the callback with which the copier requests new routes. */
  CopierPool(Function<Runnable, PartitionCopier> startCopier) {
    this.startCopier = startCopier;
  }

  /** Thread-safe. */
  void requestRefresh() {
    refreshRequests.release();
  }

  /** Waits until the routes should be read again. An {@code incomplete} assignment is urgent. */
  void waitForRefresh(boolean incomplete) throws InterruptedException {
    Thread.sleep(MIN_REFRESH_INTERVAL_MILLIS);
    if (!incomplete) {
      var _ = refreshRequests.tryAcquire(MAX_REFRESH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
    refreshRequests.drainPermits();
  }

  /** Throws, after assigning the others, if a partition has no leader. */
  void assignPartitions(List<MirroredPartition> partitions, Map<String, SourceTopic> topics)
      throws IOException {
    long nodeCount =
        topics.values().stream()
            .flatMap(topic -> topic.leadersByIndex().values().stream())
            .map(SourceTopic.Leader::node)
            .distinct()
            .count();
    // A power of two, so that the loss of a node rarely changes it.
    int copiersPerNode =
        Integer.highestOneBit(
            Math.clamp(TARGET_COPIER_COUNT / Math.max(1, nodeCount), 1, MAX_COPIERS_PER_NODE));
    Map<CopierKey, PartitionCopier.Assignment> assignments = new HashMap<>();
    MirroredPartition leaderless = null;
    for (MirroredPartition partition : partitions) {
      SourceTopic.Leader leader = partition.findLeader(topics);
      if (leader == null) {
        leaderless = partition;
        continue;
      }
      assignments
          .computeIfAbsent(
              new CopierKey(leader.node().id(), partition.getPartitionId() % copiersPerNode),
              _ -> new PartitionCopier.Assignment(leader.node(), new LinkedHashMap<>()))
          .leaderEpochs()
          .put(partition, leader.leaderEpoch());
    }
    assignments
        .keySet()
        .forEach(key -> copiers.computeIfAbsent(key, _ -> startCopier.apply(this::requestRefresh)));
    copiers.forEach(
        (key, copier) ->
            copier.setAssignment(assignments.getOrDefault(key, PartitionCopier.Assignment.NONE)));
    if (leaderless != null) {
      throw new IOException(
          "partition %s has no leader at the source".formatted(leaderless.getName()));
    }
  }
}
