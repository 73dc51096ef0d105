package io.flotilla.node.cleaner;

import static java.util.stream.Collectors.toSet;

import io.flotilla.cluster.protocol.CleanerStall;
import io.flotilla.common.log.CleanedOffsets;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.RecordCompressor;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.OwnedPartition;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Visits the compacted partitions that this node leads in turn, and runs one pass at a time. */
public final class LogCleaner {
  /** The retention intervals for which a partition is skipped after a failed pass. */
  private static final int FAILURE_INTERVAL_COUNT = 120;

  /** The same after a pass that lacked disk space, which has read the whole partition. */
  private static final int FULL_DISK_INTERVAL_COUNT = 6;

  private static final int MAX_REPORTED_STALL_COUNT = 100;

  private record Candidate(Topic topic, int partitionId) {}

  private final NodeRuntime runtime;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final NodeTuning tuning;
  private final ClusterInfo clusterInfo;
  private final SegmentReads segmentReads;
  private final PartitionRouter router;
  private final TopicService catalog;
  private final IntSupplier formatVersion;
  private final DiskSpaceMonitor diskMonitor;
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

  /** By partition ID. */
  private final Map<Integer, Long> retryTimesNanos = new HashMap<>();

  /** By partition ID. */
  private final Map<Integer, CleanerStall> stalls = new TreeMap<>();

  /** Whether a pass of the current round has ended at a full key map. */
  private boolean hasBacklog;

  public LogCleaner(
      NodeRuntime runtime,
      Scheduler scheduler,
      RandomGenerator random,
      NodeTuning tuning,
      ClusterInfo clusterInfo,
      SegmentReads segmentReads,
      PartitionRouter router,
      TopicService catalog,
      IntSupplier formatVersion,
      DiskSpaceMonitor diskMonitor) {
    this.runtime = runtime;
    this.scheduler = scheduler;
    this.random = random;
    this.tuning = tuning;
    this.clusterInfo = clusterInfo;
    this.segmentReads = segmentReads;
    this.router = router;
    this.catalog = catalog;
    this.formatVersion = formatVersion;
    this.diskMonitor = diskMonitor;
  }

  /** Called once. */
  public void startCleaning(RecordCompressor compressor) {
    scheduleRound(
        new CleanerContext(
            catalog, compressor, runtime.createIoExecutor("cleaner"), formatVersion, diskMonitor));
  }

  /** Returns, by partition ID, some of the partitions that are due and cannot be cleaned. */
  public Map<Integer, CleanerStall> listStalls() {
    Map<Integer, CleanerStall> reported = new TreeMap<>();
    if (formatVersion.getAsInt() >= CleanerStall.MIN_FORMAT_VERSION) {
      stalls.entrySet().stream()
          .filter(entry -> router.findServingGroup(entry.getKey()) != null)
          .limit(MAX_REPORTED_STALL_COUNT)
          .forEach(entry -> reported.put(entry.getKey(), entry.getValue()));
    }
    return reported;
  }

  /** See {@link LogService#findCleanerState}. */
  public LogService.@Nullable CleanerState findCleanerState(int partitionId) {
    ServingGroup group = router.findServingGroup(partitionId);
    OwnedPartition partition = group == null ? null : group.getState().findPartition(partitionId);
    if (partition == null) {
      return null;
    }
    return new LogService.CleanerState(
        formatVersion.getAsInt() < CleanedOffsets.MIN_FORMAT_VERSION
            ? null
            : partition.findCleanedOffsets());
  }

  /** A backlog continues in a further round, so that every other partition has a turn before. */
  private void scheduleRound(CleanerContext cleaner) {
    scheduler.schedule(hasBacklog ? 0 : tuning.retentionIntervalNanos(), () -> startRound(cleaner));
    hasBacklog = false;
  }

  private void startRound(CleanerContext cleaner) {
    retryTimesNanos.values().removeIf(retryNanos -> scheduler.getNanoTime() - retryNanos >= 0);
    for (Topic topic : clusterInfo.listTopics()) {
      if (topic.isCompacted()) {
        for (int partitionId : topic.partitionIds()) {
          if (router.findServingGroup(partitionId) != null) {
            candidates.add(new Candidate(topic, partitionId));
          }
        }
      }
    }
    if (!stalls.isEmpty()) {
      stalls.keySet().retainAll(candidates.stream().map(Candidate::partitionId).collect(toSet()));
    }
    candidates.removeIf(candidate -> retryTimesNanos.containsKey(candidate.partitionId));
    visitCandidate(cleaner);
  }

  /** Each candidate takes a task of its own, so that a round delays no append. */
  private void visitCandidate(CleanerContext cleaner) {
    Candidate candidate = candidates.poll();
    if (candidate == null) {
      scheduleRound(cleaner);
      return;
    }
    CleaningDriver.Callback callback =
        stall -> {
          recordStall(candidate.partitionId, stall);
          scheduler.schedule(0, () -> visitCandidate(cleaner));
        };
    ServingGroup group = router.findServingGroup(candidate.partitionId);
    OwnedPartition partition =
        group == null ? null : group.getState().findPartition(candidate.partitionId);
    if (group == null || partition == null || !group.getState().acceptsCleaning(partition)) {
      callback.handleEnd(/* stall= */ null);
      return;
    }
    // An ordinary pass can fill a disk that has space again when its output is discarded.
    boolean lowSpace =
        !group.getReplica().hasDiskSpace()
            || stalls.get(candidate.partitionId) == CleanerStall.FULL_DISK;
    CleaningPlan plan = CleaningPlan.findPlan(candidate.topic, group, partition, lowSpace);
    if (plan == null) {
      callback.handleEnd(/* stall= */ null);
      return;
    }
    new CleaningDriver(
            scheduler,
            random,
            tuning,
            clusterInfo,
            segmentReads,
            cleaner,
            candidate.topic,
            group,
            partition,
            plan,
            stall -> {
              hasBacklog |= plan.isPartlyCleaned(partition.getCleaningProgress().cleanEndOffset());
              callback.handleEnd(stall);
            })
        .startPass();
  }

  private void recordStall(int partitionId, @Nullable CleanerStall stall) {
    stalls.compute(partitionId, (_, _) -> stall);
    int intervalCount =
        switch (stall) {
          case OVERSIZED_OUTPUT, MALFORMED_BATCH -> FAILURE_INTERVAL_COUNT;
          case FULL_DISK -> FULL_DISK_INTERVAL_COUNT;
          case DAMAGED_SEGMENT, MEMBER_BEHIND -> 0;
          case null -> 0;
        };
    if (intervalCount > 0) {
      retryTimesNanos.put(
          partitionId, scheduler.getNanoTime() + intervalCount * tuning.retentionIntervalNanos());
    }
  }
}
