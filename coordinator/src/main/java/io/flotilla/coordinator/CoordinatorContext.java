package io.flotilla.coordinator;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.Scheduler;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What the coordinator needs from its node. */
public record CoordinatorContext(
    int nodeId,
    Scheduler scheduler,
    RandomGenerator random,
    LogService logService,
    LogTrimmer trimmer,
    TopicService topicService,
    Supplier<ClusterView> clusterViews,
    CoordinatorLimits limits) {

  /** Frees the start of a partition. */
  public interface LogTrimmer {
    /** May delete records below {@code offset}. A later call repeats one that had no effect. */
    void trimLog(int partitionId, long offset);
  }
}
