package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.common.runtime.ClusterSetting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lasting skew, repeated rebalances, and planning in the background. */
class BalanceTest {
  private final FakeCluster cluster;

  BalanceTest() throws IOException {
    cluster = FakeCluster.create(1, 9, 3);
  }

  private void loadFirstGroup(int partitionCount) {
    cluster.groups.get(1).getPartitionIds().stream()
        .limit(partitionCount)
        .forEach(id -> cluster.ratesByPartition.put(id, 2000.0));
  }

  private List<AdminResponse.ProblemKind> listProblemKinds() {
    return cluster
        .execute(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems()
        .stream()
        .map(AdminResponse.Problem::kind)
        .toList();
  }

  private List<AdminResponse.Operation> listOperations() {
    return cluster
        .execute(new AdminRequest.ListOperations(), AdminResponse.OperationList.class)
        .operations();
  }

  private void enableAutoRebalance() {
    assertThat(cluster.execute(new AdminRequest.SetSetting(ClusterSetting.AUTO_REBALANCE, 1L)))
        .isNotInstanceOf(AdminResponse.Failure.class);
  }

  @Test
  void reportsLastingSkewAndCorrectsItOnceWithSetting() {
    loadFirstGroup(3);
    cluster.runFor(Duration.ofSeconds(100));
    assertThat(listProblemKinds()).isEmpty();
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(listProblemKinds()).containsExactly(AdminResponse.ProblemKind.LOAD_SKEW);
    assertThat(listOperations()).isEmpty();

    enableAutoRebalance();
    cluster.runFor(Duration.ofMinutes(5));
    assertThat(listOperations())
        .extracting(AdminResponse.Operation::state)
        .containsExactly(OperationState.SUCCEEDED);
    assertThat(listProblemKinds()).isEmpty();
    for (int groupId = 1; groupId <= 3; groupId++) {
      assertThat(cluster.groups.get(groupId).getPartitionIds())
          .filteredOn(cluster.ratesByPartition::containsKey)
          .hasSize(1);
    }
  }

  @Test
  void ignoresSkewThatNoMoveReduces() {
    loadFirstGroup(4);
    cluster.runOperation(new OperationSpec.Rebalance());
    enableAutoRebalance();
    cluster.runFor(Duration.ofMinutes(5));
    assertThat(listOperations()).hasSize(1);
    assertThat(listProblemKinds()).isEmpty();
  }

  @Test
  void secondRebalanceUsesLoadsFromBeforeMove() {
    loadFirstGroup(9);
    cluster.runOperation(new OperationSpec.Rebalance());
    // A new owner has measured no load yet.
    cluster.ratesByPartition.keySet().retainAll(cluster.groups.get(1).getPartitionIds());
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.runOperation(new OperationSpec.Rebalance()).partitionCount()).isZero();
  }

  @Test
  void plansAgainIfNodeEntersMaintenanceDuringPlanning() throws IOException {
    cluster.addNodes(4);
    cluster.handoffsEnabled = false;
    cluster.submitOperation(new OperationSpec.Move(List.of("t:0", "t:1"), 3));
    long operationId = cluster.submitOperation(new OperationSpec.Resize(4, List.of()));
    FakeNode leader = cluster.getNode(cluster.groups.get(CATALOG_GROUP_ID).leader.nodeId());
    leader.plannerExecutor.setStalled(true);
    cluster.handoffsEnabled = true;
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getOperation(operationId).state()).isEqualTo(OperationState.PENDING);
    assertThat(cluster.execute(new AdminRequest.SetMaintenance(List.of(10), "", true)))
        .isNotInstanceOf(AdminResponse.Failure.class);
    leader.plannerExecutor.setStalled(false);
    cluster.waitForSuccess(operationId);
    assertThat(cluster.listVoterNodeIds(4)).containsExactly(11, 12, 13);
  }
}
