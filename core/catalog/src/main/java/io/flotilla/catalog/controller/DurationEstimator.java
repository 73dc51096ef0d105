package io.flotilla.catalog.controller;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.catalog.planner.Measurements;
import io.flotilla.catalog.planner.PlanSummary;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.runtime.ClusterSetting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Estimates how long a plan takes. See journal/decisions/converging-balance.md for the constants.
 */
record DurationEstimator(CatalogState state, Measurements measurements, CatalogTuning tuning) {
  /**
   * An assumption, unless max_transfer_rate is lower. The real rate adapts to the spare capacity.
   */
  private static final long COPY_BYTES_PER_SECOND = 400_000_000;

  private static final long HANDOFF_MILLIS = 700;
  private static final long GROUP_CREATION_MILLIS = 400;

  /** A learner must keep up for a second. The rest is the controller's round trips. */
  private static final long PROMOTION_MILLIS = 2000;

  private static final long REMOVAL_MILLIS = 100;

  long estimateMillis(Plan plan) {
    long maxRate =
        state
            .getMaintenance()
            .getSettings()
            .getOrDefault(ClusterSetting.MAX_TRANSFER_RATE, ClusterSetting.UNLIMITED);
    double rate =
        maxRate == ClusterSetting.UNLIMITED
            ? COPY_BYTES_PER_SECOND
            : Math.min(maxRate, COPY_BYTES_PER_SECOND);
    double copyBytes =
        Math.max(PlanSummary.computeMaxIncomingBytes(state, plan), getMaxAddedBytes(plan));
    long copyMillis = Math.round(1000 * copyBytes / rate);
    long waveMillis = estimateWaveMillis(plan);
    // The waves release the bytes quadratically, so the copies of the first half are negligible.
    long moveMillis =
        HANDOFF_MILLIS
            + Math.max(waveMillis, waveMillis / 2 + copyMillis)
            + (plan.newGroups().isEmpty() ? 0 : GROUP_CREATION_MILLIS);
    return Math.max(moveMillis, estimateMembershipMillis(plan) + copyMillis);
  }

  /** The voters of one group are added one after another. */
  private static long getMaxAddedBytes(Plan plan) {
    return plan.voterChanges().stream()
        .mapToLong(change -> change.addedNodeIds().size() * change.replicaBytes())
        .max()
        .orElse(0);
  }

  private long estimateMembershipMillis(Plan plan) {
    Map<Integer, Long> millisByGroup = new HashMap<>();
    plan.replicaMoves()
        .forEach(move -> millisByGroup.merge(move.groupId(), PROMOTION_MILLIS, Long::sum));
    for (Plan.VoterChange change : plan.voterChanges()) {
      millisByGroup.put(
          change.groupId(),
          change.addedNodeIds().size() * PROMOTION_MILLIS
              + change.removedNodeIds().size() * REMOVAL_MILLIS);
    }
    return millisByGroup.values().stream().reduce(0L, Math::max);
  }

  /** Waves to an old group end when the moves have made its sources quiet. */
  private long estimateWaveMillis(Plan plan) {
    Map<Integer, Double> rates = sumRatesByOwner(state.getPartitions().streamPartitionIds());
    Map<Integer, Double> movedRates =
        sumRatesByOwner(plan.partitionMoves().stream().mapToInt(Plan.PartitionMove::partitionId));
    int intervalCount = 0;
    for (List<Plan.PartitionMove> moves :
        plan.partitionMoves().stream()
            .collect(Collectors.groupingBy(Plan.PartitionMove::destinationGroupId))
            .values()) {
      double excessRate = -PartitionReconciler.BUSY_APPENDS_PER_SECOND;
      double movedRate = 0;
      for (int sourceId :
          moves.stream()
              .mapToInt(move -> state.getPartitions().getOwner(move.partitionId()))
              .distinct()
              .toArray()) {
        excessRate += rates.getOrDefault(sourceId, 0.0);
        movedRate += movedRates.getOrDefault(sourceId, 0.0);
      }
      double share =
          plan.createsGroup(moves.getFirst().destinationGroupId())
              ? 1
              : Math.max(0, excessRate) / Math.max(1, movedRate);
      intervalCount = Math.max(intervalCount, SlowStart.countWaveIntervals(moves.size(), share));
    }
    return NANOSECONDS.toMillis(intervalCount * tuning.waveIntervalNanos());
  }

  private Map<Integer, Double> sumRatesByOwner(IntStream partitionIds) {
    Map<Integer, Double> rates = new HashMap<>();
    for (int partitionId : partitionIds.toArray()) {
      GroupResponse.PartitionStatus status = measurements.findPartition(partitionId);
      rates.merge(
          state.getPartitions().getOwner(partitionId),
          status == null ? 0 : status.appendsPerSecond(),
          Double::sum);
    }
    return rates;
  }
}
