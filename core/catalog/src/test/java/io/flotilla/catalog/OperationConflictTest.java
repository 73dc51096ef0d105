package io.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminRequest.Action;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationSpec.Move;
import io.flotilla.catalog.admin.OperationSpec.ReplaceNode;
import io.flotilla.catalog.admin.OperationSpec.Resize;
import io.flotilla.catalog.admin.OperationSpec.RetireNodes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation that meets a repair, a failure or a paused operation finishes or says why not. */
class OperationConflictTest {
  private FakeCluster cluster;

  /** Groups 1 and 2 and the catalog are on nodes 1 to 3. Node 4 is empty. */
  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.create(/* seed= */ 1, /* nodeCount= */ 3, /* groupCount= */ 2);
    cluster.addNodes(1);
  }

  @Test
  void learnerOnOnlyFreeHostReplacesDeadVoter() throws IOException {
    long operationId = startWithoutCopying(new ReplaceNode(1, 4));
    var learner = cluster.getNode(4).replicas.get(1);
    cluster.getNode(2).kill();
    cluster.copyingEnabled = true;
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(cluster.listVoterNodeIds(1)).containsExactly(1, 3, 4);
    assertThat(cluster.getNode(4).replicas).containsEntry(1, learner);
    assertThat(cluster.getOperation(operationId).blockedReason())
        .contains("node 2 is down", "add a node");

    cluster.addNodes(1);
    cluster.waitForSuccess(operationId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementOvertakesLearnerOfPausedOperation(boolean sameVoter) throws IOException {
    long pausedId =
        startWithoutCopying(
            sameVoter ? new OperationSpec.Rebalance() : new RetireNodes(List.of(2)));
    cluster.execute(new AdminRequest.ControlOperation(pausedId, Action.PAUSE));
    cluster.addNodes(1);
    cluster.copyingEnabled = true;

    cluster.runOperation(new ReplaceNode(1, 5));

    assertThat(cluster.listVoterNodeIds(1)).containsExactly(2, 3, 5);
    cluster.execute(new AdminRequest.ControlOperation(pausedId, Action.RESUME));
    cluster.waitForSuccess(pausedId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operationAdoptsRunningRepair(boolean namesSuccessor) {
    cluster.copyingEnabled = false;
    cluster.getNode(3).kill();
    cluster.runFor(Duration.ofMinutes(16));
    var learner = cluster.getNode(4).replicas.get(1);

    long operationId =
        startWithoutCopying(namesSuccessor ? new ReplaceNode(3, 4) : new RetireNodes(List.of(3)));

    cluster.copyingEnabled = true;
    cluster.waitForSuccess(operationId);
    assertThat(cluster.groups.get(1).configuration.voters()).contains(learner);
  }

  @Test
  void refusesToDropEmptyGroupWithoutQuorum() throws IOException {
    cluster.addNodes(2);
    cluster.handoffsEnabled = false;
    long growId = cluster.submitOperation(new Resize(3, List.of()));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.execute(new AdminRequest.ControlOperation(growId, Action.CANCEL));
    cluster.getNode(4).kill();
    cluster.getNode(5).kill();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getRefusal(new Resize(2, List.of())))
        .contains("group 3, which has no quorum");
  }

  @Test
  void pausedMoveHoldsRetirement() {
    long moveId = startWithoutCopying(new Move(List.of("t:0"), 2));
    cluster.execute(new AdminRequest.ControlOperation(moveId, Action.PAUSE));

    long retirementId = startWithoutCopying(new RetireNodes(List.of(4)));

    assertThat(cluster.getOperation(retirementId).blockedReason())
        .isEqualTo("Waiting for operation 1, which is paused");
  }

  @Test
  void queuedMoveFollowsRecreatedGroupAfterCatalogLoadsSnapshot() throws IOException {
    cluster.addNodes(4);
    long growId = cluster.submitOperation(new Resize(3, List.of()));
    cluster.simulation.runUntil(
        () -> cluster.groups.containsKey(3), Duration.ofSeconds(5).toNanos());
    cluster.getNode(4).kill();
    cluster.getNode(5).kill();
    long moveId = cluster.submitOperation(new Move(List.of("t:0"), 3));
    cluster.execute(new AdminRequest.ControlOperation(moveId, Action.PAUSE));
    cluster.waitForSuccess(growId);
    cluster.groups.get(0).setLeader(null);

    cluster.execute(new AdminRequest.ControlOperation(moveId, Action.RESUME));

    cluster.waitForSuccess(moveId);
    assertThat(cluster.groups.get(4).getPartitionIds()).contains(0);
  }

  private long startWithoutCopying(OperationSpec spec) {
    cluster.copyingEnabled = false;
    long operationId = cluster.submitOperation(spec);
    cluster.runFor(Duration.ofSeconds(3));
    return operationId;
  }
}
