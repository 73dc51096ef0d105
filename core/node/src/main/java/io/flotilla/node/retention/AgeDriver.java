package io.flotilla.node.retention;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicSetting;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.common.time.AgeClock;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.AppendAges;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Advances the {@link AppendAges} of a group's partitions. Every replica measures the time since it
 * applied the last step, so an election loses none. Each replica also counts ages in memory, with
 * every step of the clock, because the replicated steps can be too long for a later limit.
 */
public final class AgeDriver {
  /** Also applies without an age limit, so that a later limit covers the earlier records. */
  private static final long MAX_STEP_INTERVAL_MILLIS = MINUTES.toMillis(10);

  private static final int STEPS_PER_AGE_LIMIT = 50;

  private final AgeClock ageClock;
  private final ClusterInfo clusterInfo;
  private final Replica replica;
  private final Supplier<GroupState> state;
  private final SlicedWork localStep;
  private Map<PartitionEpoch, AppendAges> localAges = Map.of();
  private long localStepMillis;
  private long intervalStartMillis;

  /** The clock advances less often than {@link #advanceAges} is called. */
  private long checkedElapsedMillis;

  private boolean proposing;

  public AgeDriver(
      Scheduler scheduler,
      AgeClock ageClock,
      ClusterInfo clusterInfo,
      Replica replica,
      Supplier<GroupState> state) {
    this.ageClock = ageClock;
    this.clusterInfo = clusterInfo;
    this.replica = replica;
    this.state = state;
    localStep = new SlicedWork(scheduler);
    restartInterval();
  }

  /** Both kinds of ages are lower bounds, so the one that expires more applies. */
  AppendAges getAges(OwnedPartition partition, long maxAgeMillis) {
    AppendAges local = getLocalAges(partition);
    return local.getExpiredEndOffset(maxAgeMillis)
            > partition.getAges().getExpiredEndOffset(maxAgeMillis)
        ? local
        : partition.getAges();
  }

  /** Returns the offset below which all records are older than {@code ageMillis}. */
  public long getExpiredEndOffset(OwnedPartition partition, long ageMillis) {
    return getAges(partition, ageMillis).getExpiredEndOffset(ageMillis);
  }

  /** Called when the replicated ages can include the time until now. */
  public void restartInterval() {
    intervalStartMillis = ageClock.getStartMillis();
    checkedElapsedMillis = 0;
  }

  /** Called periodically on every replica. */
  public void advanceAges() {
    advanceLocalAges();
    proposeStep();
  }

  private void proposeStep() {
    // A start value includes local time that the clock can fail to confirm, as after a pause. A
    // later start value is then lower, and still yields a lower bound of the interval.
    intervalStartMillis = Math.min(intervalStartMillis, ageClock.getStartMillis());

    long elapsedMillis = ageClock.getElapsedMillis(intervalStartMillis);
    if (proposing || elapsedMillis == checkedElapsedMillis) {
      return;
    }
    checkedElapsedMillis = elapsedMillis;
    if (replica.isLeading() && isStepDue(elapsedMillis)) {
      proposing = true;
      replica.propose(new GroupCommand.AdvanceAges(elapsedMillis).encode(), _ -> proposing = false);
    }
  }

  private AppendAges getLocalAges(OwnedPartition partition) {
    return localAges.getOrDefault(partition.getOwnership(), AppendAges.EMPTY);
  }

  /** The steps are contiguous, so that no time is lost between two of them. */
  private void advanceLocalAges() {
    long confirmedMillis = ageClock.getElapsedMillis(/* startMillis= */ 0);
    long elapsedMillis = confirmedMillis - localStepMillis;
    if (elapsedMillis == 0 || !localStep.isFinished()) {
      return;
    }
    Map<PartitionEpoch, AppendAges> advanced = HashMap.newHashMap(localAges.size());
    localStep.addLoop(
        state.get().getPartitions(),
        partition -> {
          if (partition.getEndOffset() > partition.getStartOffset()) {
            // A partition can have received records since the first slice.
            long overlapMillis = ageClock.getStartMillis() - confirmedMillis;
            advanced.put(
                partition.getOwnership(),
                getLocalAges(partition)
                    .advanceAges(elapsedMillis, partition, overlapMillis)
                    .mergeMarks(partition.getClosedSegments()));
          }
        });
    localStep.addStep(
        () -> {
          localAges = advanced;
          localStepMillis = confirmedMillis;
        });
    localStep.runInSlices();
  }

  private boolean isStepDue(long elapsedMillis) {
    for (OwnedPartition partition : state.get().getPartitions()) {
      if (partition.getEndOffset() > partition.getStartOffset()) {
        Topic topic = clusterInfo.findTopicOfPartition(partition.getPartitionId());
        if (topic != null && elapsedMillis >= getStepIntervalMillis(topic)) {
          return true;
        }
      }
    }
    return false;
  }

  private static long getStepIntervalMillis(Topic topic) {
    long maxAgeMillis = topic.getEffectiveRetention().maxAgeMillis();
    long limitMillis = maxAgeMillis == Retention.UNLIMITED ? Long.MAX_VALUE : maxAgeMillis;
    if (topic.isCompacted()) {
      limitMillis = Math.min(limitMillis, topic.getLongSetting(TopicSetting.DELETE_RETENTION_MS));
    }
    return Math.min(MAX_STEP_INTERVAL_MILLIS, limitMillis / STEPS_PER_AGE_LIMIT);
  }
}
