package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.RefusalException;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.Plan;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.runtime.ClusterSetting;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds groups whose load stays far above what a rebalance can reach. It reports them, or with
 * {@link ClusterSetting#AUTO_REBALANCE} submits that rebalance.
 */
final class SkewMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The number of consecutive samples in which a group must be skewed. */
  private static final int LASTING_SAMPLE_COUNT = 12;

  /** Of a group's rate to the larger of the mean and its busiest partition. */
  private static final double MAX_RATE_RATIO = 1.25;

  /** A lower rate costs no group a noticeable latency. */
  private static final double MIN_APPENDS_PER_SECOND = 1000;

  /** The part of its load that a rebalance must take from a group. */
  private static final double MIN_RELIEF_FRACTION = 0.1;

  private final ControllerContext context;
  private final BackgroundPlanner planner;
  private Map<Integer, Integer> skewedSampleCountsByGroup = new TreeMap<>();

  /** The groups with lasting skew that the planner can relieve. */
  private List<Integer> confirmedGroupIds = List.of();

  private long lastSampleNanos;

  SkewMonitor(ControllerContext context, BackgroundPlanner planner) {
    this.context = context;
    this.planner = planner;
    lastSampleNanos = context.scheduler().getNanoTime();
  }

  void reconcile() {
    long nowNanos = context.scheduler().getNanoTime();
    if (!isSteady()) {
      skewedSampleCountsByGroup.clear();
      confirmedGroupIds = List.of();
    } else if (nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos = nowNanos;
      double meanRate = computeMeanRate();
      context
          .descriptions()
          .describeGroups(
              context.state().listOpenGroupIds().stream()
                  .filter(id -> isSkewed(getRate(id), meanRate))
                  .toList(),
              descriptions -> recordSample(descriptions, meanRate));
    }
  }

  private boolean isSteady() {
    return context.steps().getMessenger().getFormatVersion() >= 4
        && context.getOperations().listUnfinished().isEmpty()
        && !context.state().getRecovery().isRunning()
        && !context.outages().hasRecentOutage();
  }

  private static boolean isSkewed(double rate, double lowestPossibleRate) {
    return rate >= MIN_APPENDS_PER_SECOND && rate > MAX_RATE_RATIO * lowestPossibleRate;
  }

  private double getRate(int groupId) {
    NodeMonitor.Leader leader = context.nodes().findLeader(groupId);
    return leader == null ? 0 : leader.leadership().appendsPerSecond();
  }

  private double computeMeanRate() {
    return context.state().selectPartitionOwners(context.listStoppedGroupIds()).stream()
        .mapToDouble(this::getRate)
        .average()
        .orElse(0);
  }

  private void recordSample(
      SortedMap<Integer, PartitionMonitor.Description> descriptions, double meanRate) {
    Map<Integer, Integer> counts = new TreeMap<>();
    descriptions.forEach(
        (groupId, description) -> {
          var rates =
              description.response().partitions().stream()
                  .mapToDouble(GroupResponse.PartitionStatus::appendsPerSecond)
                  .summaryStatistics();
          if (isSkewed(rates.getSum(), Math.max(meanRate, rates.getMax()))) {
            counts.put(groupId, skewedSampleCountsByGroup.getOrDefault(groupId, 0) + 1);
          }
        });
    skewedSampleCountsByGroup = counts;
    confirmedGroupIds = confirmedGroupIds.stream().filter(counts::containsKey).toList();
    if (counts.values().stream().anyMatch(count -> count % LASTING_SAMPLE_COUNT == 0)) {
      context
          .descriptions()
          .surveyGroups(() -> planner.createPlan(new OperationSpec.Rebalance(), this::confirmSkew));
    } else {
      submitRebalanceIfEnabled();
    }
  }

  /** Three equally busy partitions in two groups are skewed too, but no move helps. */
  private void confirmSkew(BackgroundPlanner.Result result) {
    try {
      BackgroundPlanner.Proposal proposal = result.getProposal();
      confirmedGroupIds =
          skewedSampleCountsByGroup.entrySet().stream()
              .filter(entry -> entry.getValue() >= LASTING_SAMPLE_COUNT)
              .map(Map.Entry::getKey)
              .filter(groupId -> isRelieved(groupId, proposal))
              .toList();
      submitRebalanceIfEnabled();
    } catch (RefusalException _) {
      // The cause, such as a full disk, is a problem of its own.
      confirmedGroupIds = List.of();
    }
  }

  private boolean isRelieved(int groupId, BackgroundPlanner.Proposal proposal) {
    double removedLoad = 0;
    for (Plan.PartitionMove move : proposal.plan().partitionMoves()) {
      double load = proposal.movedLoads().get(move.partitionId());
      removedLoad += context.getPartitions().getOwner(move.partitionId()) == groupId ? load : 0;
      removedLoad -= move.destinationGroupId() == groupId ? load : 0;
    }
    return removedLoad >= MIN_RELIEF_FRACTION * getRate(groupId);
  }

  private void submitRebalanceIfEnabled() {
    if (!confirmedGroupIds.isEmpty()
        && isSteady()
        && context.getMaintenance().getSettings().getOrDefault(ClusterSetting.AUTO_REBALANCE, 0L)
            == 1) {
      context
          .steps()
          .propose(
              List.of("auto-rebalance"),
              new CatalogCommand.SubmitOperation(
                  "auto-rebalance-" + context.state().getAppliedIndex(),
                  new OperationSpec.Rebalance(),
                  context.scheduler().getWallClockMillis()));
    }
  }

  void addProblem(ProblemCollector problems) {
    if (confirmedGroupIds.isEmpty()) {
      return;
    }
    problems.addProblem(
        AdminResponse.ProblemKind.LOAD_SKEW,
        "Groups %s have been far busier than necessary for minutes: up to %d appends/s, against a mean of %d. 'flotilla config set auto_rebalance true' corrects this automatically"
            .formatted(
                NameFormatter.formatList(confirmedGroupIds),
                Math.round(
                    confirmedGroupIds.stream().mapToDouble(this::getRate).max().orElseThrow()),
                Math.round(computeMeanRate())),
        problems.selectPartitionsOfGroups(new IntOpenHashSet(confirmedGroupIds)),
        "flotilla rebalance --wait");
  }
}
