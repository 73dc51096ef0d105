package io.flotilla.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.log.Topic;
import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.fault.FaultInjector;
import io.flotilla.simulator.fault.MajorityLoss;
import io.flotilla.simulator.workload.AdminCaller;
import io.flotilla.simulator.workload.OperationRun;
import io.flotilla.simulator.workload.RecoveryOperator;
import io.flotilla.storage.segment.SegmentExtent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The loss of a majority and the recovery from it, under the workloads and faults of a run. */
final class RecoveryPhase {
  /** With fewer nodes, nearly every group shares a segment store with every other. */
  private static final int MIN_NODE_COUNT = 9;

  /** Runs the simulation until no work is pending, and fails after the liveness timeout. */
  interface Waiter {
    void waitUntilDone(Supplier<@Nullable String> pendingWork);
  }

  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final Topic topic;
  private final Workloads workloads;
  private final Waiter waiter;
  private final RandomGenerator random;
  private final RecoveryOperator operator;

  private final boolean mayLoseCatalog;

  /** Whether all other nodes are reachable during the recovery, as the manual asks. */
  private final boolean undisturbed;

  /** The operator accepts the loss of their copies, also if they return. */
  private List<SimulatedNode> lostNodes = List.of();

  private boolean reconciled;

  RecoveryPhase(
      SimulatedCluster cluster,
      FaultInjector faults,
      Topic topic,
      Workloads workloads,
      Waiter waiter) {
    this.cluster = cluster;
    this.faults = faults;
    this.topic = topic;
    this.workloads = workloads;
    this.waiter = waiter;
    random = cluster.getRandom();
    operator = new RecoveryOperator(cluster);
    mayLoseCatalog = random.nextInt(3) == 0;
    undisturbed = mayLoseCatalog || random.nextInt(3) == 0;
  }

  /** Gives the cluster enough groups for a chain of moves. */
  private void growCluster() {
    cluster.addNodes(Math.max(0, MIN_NODE_COUNT - cluster.listNodes().size()));
    runWithin(1_000, 1_500);
    var resize =
        new OperationRun(cluster, new OperationSpec.Resize(random.nextInt(3, 5), List.of()));
    resize.start();
    waiter.waitUntilDone(() -> resize.isFinished() ? null : resize.toString());
  }

  /** Returns when the partitions are resumed, the faults have ended and lost members are fenced. */
  void loseMajorityAndRecover() {
    growCluster();
    workloads.startClients();
    workloads.setLastDataLossNanos(Long.MAX_VALUE);
    cluster.getRecoveries().start(this::recordSurvivor);
    MajorityLoss loss = faults.replaceDiskLossByMajorityLoss();
    // A recovery of the catalog can undo their requests, and their operations delay the moves.
    boolean defersAdminWorkloads = mayLoseCatalog || random.nextInt(3) == 0;
    if (!defersAdminWorkloads) {
      workloads.startAdminWorkloads();
    }
    if (random.nextBoolean()) {
      faults.start();
    }
    runWithin(0, 2_000);
    List<SimulatedNode> formerNodes = cluster.listNodes();
    loss.loseMajority(mayLoseCatalog, this::startMove);
    lostNodes = formerNodes.stream().filter(SimulatedNode::isDecommissioned).toList();
    faults.stop();
    recoverGroups(loss);
    reconciled = true;
    if (defersAdminWorkloads) {
      workloads.startAdminWorkloads();
    }
    checkListedPartitions();
    workloads.restartClients();

    faults.start();
    cluster.scheduleWithin(0, 3_000, loss::resumeCopies);
    cluster.scheduleWithin(0, 3_000, loss::returnLostNodes);
    cluster.scheduleWithin(3_000, 8_000, faults::stop);
    runWithin(0, 2_000);
    operator.resumePartitions();
    runWithin(8_000, 9_000);
    waiter.waitUntilDone(
        () ->
            cluster.getRecoveries().hasUnfencedMember()
                ? "Recovery: a lost member is not fenced"
                : null);
    workloads.setLastDataLossNanos(cluster.getNanoTime());
    waiter.waitUntilDone(operator::retireLostNodes);
    waiter.waitUntilDone(
        () ->
            cluster.getGroupStatuses().values().stream()
                    .allMatch(
                        status ->
                            status.configuration().voters().size() == ClusterRun.REPLICATION_FACTOR)
                ? null
                : "Recovery: a group lacks voters");
  }

  private void recoverGroups(MajorityLoss loss) {
    if (undisturbed) {
      runWithin(3_000, 4_000);
      waiter.waitUntilDone(
          () ->
              operator.advanceRecovery(
                  groupId -> {
                    recordVoters(groupId);
                    loss.delayReconciliation();
                  }));
      return;
    }
    long durationNanos = MILLISECONDS.toNanos(random.nextInt(3_000, 10_000));
    long endNanos = cluster.getNanoTime() + durationNanos;
    faults.start();
    cluster.getSimulation().schedule(durationNanos, faults::stop);
    if (random.nextInt(3) == 0) {
      cluster.scheduleWithin(2_000, 6_000, loss::returnLostNodes);
    }
    waiter.waitUntilDone(
        () -> {
          String pendingWork = operator.advanceRecovery(_ -> loss.delayReconciliation());
          return cluster.getNanoTime() > endNanos ? pendingWork : "Recovery: faults have not ended";
        });
  }

  private void checkListedPartitions() {
    List<String> listedNames = operator.getRecoveryStatus().readOnlyPartitions();
    for (int index = 0; index < topic.partitionIds().length; index++) {
      int partitionId = topic.partitionIds()[index];
      boolean listed = listedNames.contains(getPartitionName(index));
      if (listed != cluster.getRecoveries().mayHaveLostAppends(partitionId)) {
        throw new PromiseViolation(
            "List of read-only partitions is wrong",
            "partitionId=%d listed=%b".formatted(partitionId, listed));
      }
      cluster
          .getLog()
          .recordEvent(
              listed ? "Partition is listed: {}" : "Partition is not listed: {}", partitionId);
    }
  }

  private void startMove(int groupId) {
    var move =
        new OperationSpec.Move(
            IntStream.range(0, topic.partitionIds().length)
                .filter(index -> index == 0 || random.nextInt(4) > 0)
                .mapToObj(this::getPartitionName)
                .toList(),
            groupId);
    cluster.getLog().recordEvent("Operation requested: spec={}", move);
    new AdminCaller(cluster)
        .execute(
            new AdminRequest.SubmitOperation(Long.toHexString(random.nextLong()), move, false),
            _ -> {});
  }

  private String getPartitionName(int index) {
    return topic.name() + ":" + index;
  }

  private void recordVoters(int groupId) {
    for (SimulatedNode node : cluster.listNodes()) {
      node.listReplicas().stream()
          .filter(replica -> replica.getGroupId() == groupId && replica.isVoter())
          .forEach(replica -> recordSurvivor(node, replica));
    }
  }

  private void recordSurvivor(SimulatedNode node, Replica replica) {
    List<SegmentExtent> segments = new ArrayList<>(replica.getGroup().listStoredSegments());
    if (!reconciled && replica.isVoter() && !lostNodes.contains(node)) {
      segments.addAll(replica.getGroup().listIncomingSegments());
    }
    workloads
        .getSurvivors()
        .recordSegments(
            replica.getMember(), requireNonNull(node.findNode()).getSegmentStore(), segments);
  }

  private void runWithin(int minMillis, int maxMillis) {
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(random.nextInt(minMillis, maxMillis)));
  }
}
