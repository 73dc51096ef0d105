package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminRequest.Action;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationSpec.Move;
import io.flotilla.catalog.admin.OperationSpec.ReplaceNode;
import io.flotilla.catalog.admin.OperationSpec.Resize;
import io.flotilla.catalog.admin.OperationSpec.RetireNodes;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.catalog.state.CatalogOperation;
import io.flotilla.catalog.state.CatalogState;
import io.flotilla.catalog.state.Plan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Operations that overtake each other never disagree, and each of them ends. */
class OperationOrderTest {
  /** The voters of group 2 that stop it. */
  private static final List<Integer> STOPPED_IDS = List.of(5, 6);

  private FakeCluster cluster;

  /** Groups 1, 2 and 3 are on nodes 1 to 3, 4 to 6 and 7 to 9. Node 10 is empty. */
  private void createCluster(long seed) throws IOException {
    cluster = FakeCluster.create(seed, /* nodeCount= */ 9, /* groupCount= */ 3);
    cluster.addNodes(1);
    assertThat(cluster.listVoterNodeIds(2)).containsExactly(4, 5, 6);
  }

  @Test
  void shrinkWaitsForMoveThatHasOvertakenIt() throws IOException {
    createCluster(1);
    long shrinkId = queueBehindStoppedGroup(new Resize(2, List.of()));
    long moveId = startPausedMove();
    startStoppedNodes();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getOperation(shrinkId).blockedReason())
        .isEqualTo("Waiting for operation %d, which is paused", moveId);

    controlOperation(moveId, Action.RESUME);
    cluster.waitForSuccess(moveId);
    cluster.waitForSuccess(shrinkId);
    assertThat(cluster.checkOwnership()).containsExactly(60, 60);
  }

  @Test
  void cancelsMoveWhoseDestinationAnEarlierReleaseHasDropped() throws IOException {
    createCluster(1);
    long shrinkId = queueBehindStoppedGroup(new Resize(2, List.of()));
    long moveId = startPausedMove();
    var plan = new Plan(List.of(), List.of(3), List.of(), List.of(), List.of());
    cluster.catalogLog.add(
        CatalogCommand.CODEC.encode(new CatalogCommand.StartOperation(shrinkId, plan)));
    startStoppedNodes();
    cluster.waitForSuccess(shrinkId);

    controlOperation(moveId, Action.RESUME);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getOperation(moveId))
        .returns(OperationState.CANCELLED, AdminResponse.Operation::state)
        .returns(
            "A resize has dropped group 3, which is a destination of this operation",
            AdminResponse.Operation::blockedReason);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void exceptionOfPassIsReportedAndLeavesOtherWorkRunning() throws IOException {
    createCluster(1);
    cluster.copyingEnabled = false;
    cluster.submitOperation(new ReplaceNode(9, 10));
    long brokenId = cluster.submitOperation(new OperationSpec.Rebalance());
    var unknownPartition = new Plan.PartitionMove(1_000_000, 1, 0);
    var plan = new Plan(List.of(), List.of(), List.of(), List.of(unknownPartition), List.of());
    cluster.catalogLog.add(
        CatalogCommand.CODEC.encode(new CatalogCommand.StartOperation(brokenId, plan)));
    cluster.copyingEnabled = true;
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.listVoterNodeIds(3)).containsExactly(7, 8, 10);
    assertThat(listProblems())
        .anyMatch(problem -> problem.matches(".*IndexOutOfBoundsException.*cancel it"));

    controlOperation(brokenId, Action.CANCEL);
    cluster.runOperation(new Move(List.of("t:0"), 3));
    cluster.runFor(Duration.ofSeconds(31));
    assertThat(listProblems()).noneMatch(problem -> problem.contains("internal error"));
  }

  @Test
  void moveOvertakesResizeThatCannotBePlanned() throws IOException {
    createCluster(1);
    cluster.copyingEnabled = false;
    long replacementId = cluster.submitOperation(new ReplaceNode(9, 10));
    long growthId = cluster.submitOperation(new Resize(4, List.of()));
    stopGroup();
    cluster.copyingEnabled = true;
    cluster.waitForSuccess(replacementId);

    cluster.runOperation(new Move(List.of(findPartition(1)), 3));

    assertThat(cluster.getOperation(growthId).state()).isEqualTo(OperationState.PENDING);
    startStoppedNodes();
    cluster.waitForSuccess(growthId);
  }

  @Test
  void retirementOfDownNodesStartsBesideOperationThatNamesThem() throws IOException {
    createCluster(1);
    cluster.copyingEnabled = false;
    long replacementId = cluster.submitOperation(new ReplaceNode(9, 10));
    cluster.runFor(Duration.ofSeconds(3));
    List.of(6, 9, 10).forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.addNodes(2);
    cluster.copyingEnabled = true;

    cluster.runOperation(new RetireNodes(List.of(6, 9, 10)));

    cluster.waitForSuccess(replacementId);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("order.seedCount", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomOperationsKeepTheirDestinationsAndEnd(long seed) throws IOException {
    createCluster(seed);
    var random = new SplittableRandom(seed);
    cluster.groups.get(1).appendsPerSecond = random.nextInt(2) * 10_000;
    List<Long> operationIds = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      runRandomStep(random, operationIds);
      cluster.runFor(Duration.ofMillis(1L << random.nextInt(13)));
      assertOpenDestinations();
      assertThat(listProblems()).noneMatch(problem -> problem.contains("internal error"));
    }

    startStoppedNodes();
    cluster.copyingEnabled = true;
    cluster.handoffsEnabled = true;
    operationIds.forEach(operationId -> controlOperation(operationId, Action.RESUME));
    for (int second = 0; second < 600 && !listUnfinished(operationIds).isEmpty(); second++) {
      cluster.runFor(Duration.ofSeconds(1));
      assertOpenDestinations();
    }
    assertThat(listUnfinished(operationIds)).isEmpty();
    cluster.checkOwnership();
  }

  private void runRandomStep(RandomGenerator random, List<Long> operationIds) throws IOException {
    switch (random.nextInt(12)) {
      case 0 -> stopGroup();
      case 1 -> startStoppedNodes();
      case 2 -> cluster.copyingEnabled = random.nextBoolean();
      case 3 -> cluster.handoffsEnabled = random.nextBoolean();
      case 4, 5, 6 -> {
        List<AdminResponse.Operation> unfinished = listUnfinished(operationIds);
        if (!unfinished.isEmpty()) {
          controlOperation(
              unfinished.get(random.nextInt(unfinished.size())).operationId(),
              List.of(Action.values()).get(random.nextInt(Action.values().length)));
        }
      }
      default -> {
        if (cluster.execute(cluster.createSubmission(drawSpec(random)))
            instanceof AdminResponse.Submitted submitted) {
          operationIds.add(submitted.operationId());
        }
      }
    }
  }

  private OperationSpec drawSpec(RandomGenerator random) {
    List<AdminResponse.GroupStatus> groups = cluster.getStatus().groups();
    return switch (random.nextInt(6)) {
      case 0 -> new OperationSpec.Rebalance();
      case 1, 2 -> new Resize(random.nextInt(2, 5), List.of());
      default ->
          new Move(
              random.ints(3, 0, FakeCluster.PARTITION_COUNT).mapToObj(i -> "t:" + i).toList(),
              groups.get(random.nextInt(groups.size())).id());
    };
  }

  /** Replays the log, because no response has the plans. */
  private void assertOpenDestinations() {
    CatalogState state = CatalogState.createEmpty();
    IntStream.range(0, cluster.catalogLog.size())
        .forEach(
            index ->
                state.applyCommand(
                    index + 1, CatalogCommand.CODEC.decode(cluster.catalogLog.get(index))));
    for (CatalogOperation operation : state.getOperations().listUnfinished()) {
      if (operation.handoff() == null) {
        assertThat(operation.getPlanOrEmpty().partitionMoves())
            .as("moves of %s", operation.spec())
            .extracting(Plan.PartitionMove::destinationGroupId)
            .allMatch(groupId -> state.getNodeGroupTable().findGroup(groupId) != null)
            .noneMatch(state.getOperations()::isDraining);
      }
    }
    assertThat(state.getOperations().listAll())
        .filteredOn(operation -> operation.state() == OperationState.CANCELLED)
        .allMatch(operation -> operation.outcome().failureReason() == null);
  }

  private List<AdminResponse.Operation> listUnfinished(List<Long> operationIds) {
    return operationIds.stream()
        .map(cluster::getOperation)
        .filter(operation -> !operation.state().isFinished())
        .toList();
  }

  /** Submits {@code spec} behind a replacement in group 2, which then loses its quorum. */
  private long queueBehindStoppedGroup(OperationSpec spec) {
    cluster.copyingEnabled = false;
    cluster.submitOperation(new ReplaceNode(4, 10));
    long operationId = cluster.submitOperation(spec);
    stopGroup();
    cluster.copyingEnabled = true;
    return operationId;
  }

  /** The move to group 3 has a plan, and most of its waves are still to come. */
  private long startPausedMove() {
    cluster.groups.get(1).appendsPerSecond = 10_000;
    cluster.runFor(Duration.ofSeconds(1));
    List<String> names =
        cluster.groups.get(1).getPartitionIds().stream().map(id -> "t:" + id).toList();
    long moveId = cluster.submitOperation(new Move(names, 3));
    while (cluster.getOperation(moveId).state() == OperationState.PENDING) {
      cluster.runFor(Duration.ofMillis(10));
    }
    controlOperation(moveId, Action.PAUSE);
    return moveId;
  }

  private String findPartition(int groupId) {
    return "t:" + cluster.groups.get(groupId).getPartitionIds().iterator().next();
  }

  private void stopGroup() {
    STOPPED_IDS.stream().map(cluster::getNode).filter(FakeNode::isRunning).forEach(FakeNode::kill);
    cluster.runFor(Duration.ofSeconds(5));
  }

  private void startStoppedNodes() throws IOException {
    for (int nodeId : STOPPED_IDS) {
      if (!cluster.getNode(nodeId).isRunning()) {
        cluster.getNode(nodeId).start(/* dataLost= */ false);
      }
    }
  }

  private void controlOperation(long operationId, Action action) {
    cluster.execute(new AdminRequest.ControlOperation(operationId, action));
  }

  private List<String> listProblems() {
    return cluster
        .execute(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems()
        .stream()
        .map(AdminResponse.Problem::cause)
        .toList();
  }
}
