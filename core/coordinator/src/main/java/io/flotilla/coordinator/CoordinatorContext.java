package io.flotilla.coordinator;

import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What the coordinator needs from its node. */
public record CoordinatorContext(
    int nodeId,
    Scheduler scheduler,
    AgeClock ageClock,
    RandomGenerator random,
    LogService logService,
    LogTrimmer trimmer,
    TopicService topicService,
    Supplier<ClusterView> clusterViews,
    IntSupplier formatVersions,
    CoordinatorLimits limits) {

  /** Frees the start of a partition. */
  public interface LogTrimmer {
    /** May delete records below {@code offset}. A later call repeats one that had no effect. */
    void trimLog(int partitionId, long offset);
  }

  int getFormatVersion() {
    return formatVersions.getAsInt();
  }
}
