package io.flotilla.node.cleaner;

import io.flotilla.common.log.RecordCompressor;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.SegmentReads;
import io.flotilla.node.data.ServingGroup;
import io.flotilla.partition.OwnedPartition;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Visits the compacted partitions that this node leads in turn, and runs one pass at a time. */
public final class LogCleaner {
  /** The retention intervals for which a partition is skipped after a failed pass. */
  private static final int FAILURE_INTERVAL_COUNT = 120;

  private record Candidate(Topic topic, int partitionId) {}

  private final NodeRuntime runtime;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final NodeTuning tuning;
  private final ClusterInfo clusterInfo;
  private final SegmentReads segmentReads;
  private final PartitionRouter router;
  private final TopicService catalog;
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

  /** By partition ID. */
  private final Map<Integer, Long> retryTimesNanos = new HashMap<>();

  public LogCleaner(
      NodeRuntime runtime,
      Scheduler scheduler,
      RandomGenerator random,
      NodeTuning tuning,
      ClusterInfo clusterInfo,
      SegmentReads segmentReads,
      PartitionRouter router,
      TopicService catalog) {
    this.runtime = runtime;
    this.scheduler = scheduler;
    this.random = random;
    this.tuning = tuning;
    this.clusterInfo = clusterInfo;
    this.segmentReads = segmentReads;
    this.router = router;
    this.catalog = catalog;
  }

  /** Called once. */
  public void startCleaning(RecordCompressor compressor) {
    scheduleRound(new CleanerContext(catalog, compressor, runtime.createIoExecutor("cleaner")));
  }

  private void scheduleRound(CleanerContext cleaner) {
    scheduler.schedule(tuning.retentionIntervalNanos(), () -> startRound(cleaner));
  }

  private void startRound(CleanerContext cleaner) {
    retryTimesNanos.values().removeIf(retryNanos -> scheduler.getNanoTime() - retryNanos >= 0);
    for (Topic topic : clusterInfo.listTopics()) {
      if (topic.isCompacted()) {
        for (int partitionId : topic.partitionIds()) {
          if (router.findServingGroup(partitionId) != null
              && !retryTimesNanos.containsKey(partitionId)) {
            candidates.add(new Candidate(topic, partitionId));
          }
        }
      }
    }
    visitCandidate(cleaner);
  }

  /** Each candidate takes a task of its own, so that a round delays no append. */
  private void visitCandidate(CleanerContext cleaner) {
    Candidate candidate = candidates.poll();
    if (candidate == null) {
      scheduleRound(cleaner);
      return;
    }
    Runnable visitNext = () -> scheduler.schedule(0, () -> visitCandidate(cleaner));
    ServingGroup group = router.findServingGroup(candidate.partitionId);
    OwnedPartition partition =
        group == null ? null : group.getState().findPartition(candidate.partitionId);
    if (group == null || partition == null || !group.getState().acceptsCleaning(partition)) {
      visitNext.run();
      return;
    }
    CleaningPlan plan = CleaningPlan.findPlan(candidate.topic, group, partition);
    if (plan == null) {
      visitNext.run();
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
            outcome -> {
              if (outcome == CleaningDriver.Outcome.FAILED) {
                retryTimesNanos.put(
                    candidate.partitionId,
                    scheduler.getNanoTime()
                        + FAILURE_INTERVAL_COUNT * tuning.retentionIntervalNanos());
              }
              visitNext.run();
            })
        .startPass();
  }
}
