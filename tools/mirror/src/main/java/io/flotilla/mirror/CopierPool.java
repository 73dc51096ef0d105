package io.flotilla.mirror;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Assigns each partition to a copier of its leader in the source. */
final class CopierPool {
  private static final int MAX_COPIERS_PER_NODE = 8;
  private static final int TARGET_COPIER_COUNT = 64;
  private static final long MIN_REFRESH_INTERVAL_MILLIS = 50;

  private record CopierKey(SourceNode node, int index) {}

  private final BiFunction<SourceNode, Runnable, PartitionCopier> startCopier;
  private final Map<CopierKey, PartitionCopier> copiers = new HashMap<>();
  private final Semaphore refreshRequests = new Semaphore(0);

  /** {@code startCopier} takes its leader, and the callback with which it requests new routes. */
  CopierPool(BiFunction<SourceNode, Runnable, PartitionCopier> startCopier) {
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
      refreshRequests.acquire();
    }
    refreshRequests.drainPermits();
  }

  /** Throws, after assigning the others, if a partition has no leader. Thread-safe. */
  synchronized void assignPartitions(Supplier<List<MirroredPartition>> listPartitions)
      throws IOException {
    List<MirroredPartition> partitions = listPartitions.get();
    long nodeCount =
        partitions.stream().map(partition -> partition.getLeader().node()).distinct().count();
    // A power of two, so that the loss of a node rarely changes it.
    int copiersPerNode =
        Integer.highestOneBit(
            Math.clamp(TARGET_COPIER_COUNT / Math.max(1, nodeCount), 1, MAX_COPIERS_PER_NODE));
    Map<CopierKey, Map<MirroredPartition, SourceTopic.Leader>> assignments = new HashMap<>();
    MirroredPartition leaderless = null;
    for (MirroredPartition partition : partitions) {
      SourceTopic.Leader leader = partition.getLeader();
      if (leader.node() == null) {
        leaderless = partition;
        continue;
      }
      assignments
          .computeIfAbsent(
              new CopierKey(leader.node(), partition.getPartitionId() % copiersPerNode),
              _ -> new LinkedHashMap<>())
          .put(partition, leader);
    }
    for (CopierKey key : assignments.keySet()) {
      copiers.computeIfAbsent(key, _ -> startCopier.apply(key.node(), this::requestRefresh));
    }
    copiers.forEach((key, copier) -> copier.setAssignment(assignments.getOrDefault(key, Map.of())));
    if (leaderless != null) {
      throw new IOException(leaderless.describeMissingLeader());
    }
  }
}
