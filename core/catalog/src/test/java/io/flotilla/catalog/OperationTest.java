package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminRequest.Action;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.AdminResponse.NodeState;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationSpec.Move;
import io.flotilla.catalog.admin.OperationSpec.ReplaceNode;
import io.flotilla.catalog.admin.OperationSpec.Resize;
import io.flotilla.catalog.admin.OperationSpec.RetireNodes;
import io.flotilla.catalog.admin.OperationState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationTest {
  private static final Resize GROW = new Resize(3, List.of());

  private FakeCluster cluster;

  /** Groups 1 and 2 are on nodes 1 to 6, and the catalog on 1 to 3. Nodes 7 to 10 are empty. */
  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.create(/* seed= */ 1, /* nodeCount= */ 6, /* groupCount= */ 2);
    cluster.addNodes(4);
  }

  @Test
  void storesEachPartitionAndNodeOfRequestOnce() throws IOException {
    FakeCluster cluster = FakeCluster.create(1, 7, 2);

    var move =
        cluster.runOperation(new OperationSpec.Move(List.of("t:0", "t:2", "t:0", "t:00"), 2));
    var retirement = cluster.runOperation(new OperationSpec.RetireNodes(List.of(7, 7)));

    assertThat(move.description()).isEqualTo("move t:0 t:2 to group 2");
    assertThat(retirement.description()).isEqualTo("retire nodes 7");
  }

  @Test
  void growsOntoEmptyNodesAndShrinksOffTheCatalogsNodes() {
    AdminResponse.Operation grow = cluster.runOperation(GROW);
    assertThat(cluster.listVoterNodeIds(3)).containsExactly(7, 8, 9);
    assertThat(cluster.checkOwnership()).containsExactly(40, 40, 40);
    assertThat(grow.bytesCopied())
        .isEqualTo(grow.bytesTotal())
        .isEqualTo(40 * FakeGroup.PARTITION_BYTES);
    assertThat(grow.handoffMs()).isBetween(0L, grow.durationMs());

    cluster.runOperation(new Resize(2, List.of(1, 2, 3)));
    List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.runFor(Duration.ofSeconds(3));
    AdminResponse.Status status = cluster.getStatus();
    assertThat(status.healthy()).isTrue();
    assertThat(status.groups()).extracting(AdminResponse.GroupStatus::id).containsExactly(2, 3);
    assertThat(status.nodes().subList(0, 3)).allMatch(node -> node.state() == NodeState.RETIRED);
    assertThat(cluster.checkOwnership()).containsExactly(60, 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionsLeaveOnlyBusyGroupInWaves(boolean busy) {
    cluster.groups.get(2).appendsPerSecond = busy ? 10_000 : 500;
    cluster.runFor(Duration.ofSeconds(1));
    long operationId = cluster.submitOperation(new Resize(1, List.of()));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.checkOwnership().getFirst()).isBetween(busy ? 61 : 120, busy ? 70 : 120);
    cluster.waitForSuccess(operationId);
  }

  @Test
  void resumedOperationContinuesInWaves() {
    long operationId = cluster.submitOperation(GROW);
    cluster.runFor(Duration.ofSeconds(2));
    controlOperation(operationId, Action.PAUSE);
    cluster.runFor(Duration.ofSeconds(10));
    controlOperation(operationId, Action.RESUME);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.checkOwnership().getLast()).isBetween(1, 10);
    cluster.waitForSuccess(operationId);
  }

  @Test
  void shrinkWithoutNamesDropsTheNewestGroupOnlyAfterItsHistoryIsReleased() {
    cluster.copyingEnabled = false;
    long operationId = cluster.submitOperation(new Resize(1, List.of()));
    cluster.runFor(Duration.ofSeconds(10));
    AdminResponse.Operation operation = cluster.getOperation(operationId);
    assertThat(operation.state()).isEqualTo(OperationState.RUNNING);
    assertThat(operation.handoffMs()).isNotNull();
    assertThat(operation.bytesCopied()).isZero();
    assertThat(cluster.checkOwnership()).containsExactly(120, 0);

    cluster.copyingEnabled = true;
    cluster.waitForSuccess(operationId);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.checkOwnership()).containsExactly(120);
    assertThat(cluster.getNode(4).replicas).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheNodeOfTheCatalogsLeader(boolean dead) {
    int nodeId = cluster.getStatus().catalog().leader();
    if (dead) {
      cluster.getNode(nodeId).kill();
    }
    cluster.runOperation(new ReplaceNode(nodeId, 9));
    assertThat(cluster.listVoterNodeIds(0)).contains(9).doesNotContain(nodeId);
    assertThat(cluster.listVoterNodeIds(1)).contains(9).doesNotContain(nodeId);
    assertThat(cluster.getStatus().nodes().get(nodeId - 1).state()).isEqualTo(NodeState.RETIRED);
  }

  @Test
  void laggingLearnerIsExplainedAndCancellationDoesNotWaitForIt() {
    cluster.copyingEnabled = false;
    long operationId = cluster.submitOperation(new ReplaceNode(4, 7));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getOperation(operationId).blockedReason())
        .contains("group 2", "node 7", "learner lagging");
    assertThat(cluster.getStatus().nodes().get(3).state()).isEqualTo(NodeState.RETIRING);

    assertThat(controlOperation(operationId, Action.CANCEL)).isEqualTo(OperationState.CANCELLED);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.groups.get(2).configuration.learners()).isEmpty();
    assertThat(cluster.getNode(7).replicas).isEmpty();
    assertThat(cluster.getStatus().nodes().get(3).state()).isEqualTo(NodeState.UP);
  }

  @Test
  void queuedMoveAndItsRetrySkipDeletedTopic() {
    cluster.execute(
        new AdminRequest.CreateTopics("u", List.of("u"), 1), AdminResponse.TopicList.class);
    cluster.handoffsEnabled = false;
    cluster.submitOperation(new Move(List.of("t:4"), 2));
    AdminRequest request = cluster.createSubmission(new Move(List.of("t:0", "u:0", "t:2"), 2));
    var submitted = cluster.execute(request, AdminResponse.Submitted.class);
    long emptiedId = cluster.submitOperation(new Move(List.of("u:0"), 2));
    cluster.execute(new AdminRequest.DeleteTopic("u", null), AdminResponse.TopicDeleted.class);

    assertThat(cluster.execute(request)).isEqualTo(submitted);

    cluster.handoffsEnabled = true;
    cluster.waitForSuccess(submitted.operationId());
    cluster.waitForSuccess(emptiedId);
    assertThat(cluster.checkOwnership()).containsExactly(57, 63);
  }

  @Test
  void cancelledMoveStaysAtTheSourceAndCanBeRepeated() {
    cluster.handoffsEnabled = false;
    Move move = new Move(List.of("t:0", "t:2"), 2);
    long operationId = cluster.submitOperation(move);
    cluster.runFor(Duration.ofSeconds(1));
    controlOperation(operationId, Action.CANCEL);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.handoffsEnabled = true;
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.checkOwnership()).containsExactly(60, 60);

    cluster.runOperation(move);
    assertThat(cluster.checkOwnership()).containsExactly(58, 62);
  }

  @Test
  void pausedOperationHoldsLaterOnesButNotARepair() {
    long growId = cluster.submitOperation(GROW);
    assertThat(controlOperation(growId, Action.PAUSE)).isEqualTo(OperationState.PAUSED);
    long shrinkId = cluster.submitOperation(new Resize(1, List.of()));
    cluster.runOperation(new ReplaceNode(4, 10));
    assertThat(cluster.getOperation(growId).partitionsMoved()).isZero();
    assertThat(cluster.getOperation(shrinkId).blockedReason())
        .isEqualTo("Waiting for operation 1, which is paused");

    controlOperation(growId, Action.RESUME);
    cluster.waitForSuccess(shrinkId);
    assertThat(cluster.getOperation(growId).state()).isEqualTo(OperationState.SUCCEEDED);
    assertThat(cluster.checkOwnership()).containsExactly(120);
  }

  @Test
  void partitionMovesBackBeforeItsHistoryIsAdopted() {
    cluster.copyingEnabled = false;
    long firstId = cluster.submitOperation(new Move(List.of("t:0"), 2));
    long secondId = cluster.submitOperation(new Move(List.of("t:0"), 1));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getOperation(secondId).partitionsMoved()).isEqualTo(1);

    cluster.copyingEnabled = true;
    cluster.waitForSuccess(firstId);
    cluster.waitForSuccess(secondId);
    assertThat(cluster.checkOwnership()).containsExactly(60, 60);
  }

  @Test
  void repeatedRequestAndDryRunCreateNoOperation() {
    var plan =
        cluster.execute(
            new AdminRequest.SubmitOperation("dry", GROW, true), AdminResponse.Plan.class);
    assertThat(plan.partitionCount()).isEqualTo(40);
    assertThat(plan.steps())
        .containsExactly("Create group 3 on nodes 7 8 9", "Move 40 partitions to group 3");

    AdminRequest request = cluster.createSubmission(new ReplaceNode(4, 7));
    assertThat(cluster.execute(request)).isEqualTo(new AdminResponse.Submitted(1));
    cluster.waitForSuccess(1);
    assertThat(cluster.execute(request)).isEqualTo(new AdminResponse.Submitted(1));
    assertThat(
            cluster
                .execute(new AdminRequest.ListOperations(), AdminResponse.OperationList.class)
                .operations())
        .hasSize(1);
  }

  @Test
  void refusesImpossibleOperationsWithTheReason() {
    checkRefusal(new Resize(0, List.of()), "groups=0");
    checkRefusal(new Move(List.of("t:120"), 2), "from 0 to 119");
    checkRefusal(new Move(List.of("t"), 2), "t:INDEX");
    checkRefusal(new Move(List.of("u:0"), 2), "Topic 'u' does not exist");
    checkRefusal(new Move(List.of("t:0"), 0), "Group 0 is not a data group");
    checkRefusal(new ReplaceNode(4, 5), "already has a member of group 2");
    checkRefusal(new RetireNodes(List.of(11)), "Node 11 has not joined");
    checkRefusal(new RetireNodes(List.of(1, 2, 3, 4, 5, 6, 7, 8)), "No node can take the replica");

    IntStream.rangeClosed(1, 8).forEach(nodeId -> cluster.getNode(nodeId).freeDiskBytes = 10_000);
    cluster.runFor(Duration.ofSeconds(1));
    checkRefusal(GROW, "overfill the disk of node 1");
    checkRefusal(new ReplaceNode(4, 8), "overfill the disk of node 8");

    cluster.getNode(4).kill();
    cluster.getNode(5).kill();
    cluster.runFor(Duration.ofSeconds(3));
    checkRefusal(new ReplaceNode(4, 7), "group 2, which has no quorum: nodes 4 5");
  }

  @Test
  void queuedOperationFailsIfItsGroupIsGone() {
    long shrinkId = cluster.submitOperation(new Resize(1, List.of()));
    controlOperation(shrinkId, Action.PAUSE);
    long moveId = cluster.submitOperation(new Move(List.of("t:0"), 2));
    controlOperation(shrinkId, Action.RESUME);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getOperation(moveId).state()).isEqualTo(OperationState.FAILED);
    assertThat(cluster.getOperation(moveId).blockedReason()).contains("Group 2");
  }

  private OperationState controlOperation(long operationId, Action action) {
    return cluster
        .execute(
            new AdminRequest.ControlOperation(operationId, action), AdminResponse.Operation.class)
        .state();
  }

  private void checkRefusal(OperationSpec spec, String expectedText) {
    assertThat(
            cluster.execute(cluster.createSubmission(spec), AdminResponse.Failure.class).message())
        .contains(expectedText);
  }
}
