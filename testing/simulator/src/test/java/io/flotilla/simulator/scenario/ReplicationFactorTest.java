package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes of the replication factor. */
class ReplicationFactorTest extends ScenarioBase {
  private static final List<Integer> GROUP_IDS = List.of(CATALOG, 1, SOURCE, DESTINATION);

  private long submitChange(int factor) {
    return cluster.submitOperation(new OperationSpec.SetReplicationFactor(factor));
  }

  private boolean hasVoterCount(int voterCount) {
    return GROUP_IDS.stream()
        .map(cluster::getConfiguration)
        .allMatch(
            members ->
                members.voters().size() == voterCount
                    && members.listMembers().size() == voterCount);
  }

  private List<AdminResponse.ProblemKind> listProblemKinds() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems()
        .stream()
        .map(AdminResponse.Problem::kind)
        .toList();
  }

  @Test
  void changesInBothDirectionsUnderLoad() {
    client.startLoad();
    for (int factor : List.of(5, 3, 1, 3)) {
      cluster.waitForSuccess(submitChange(factor));
      assertThat(hasVoterCount(factor)).as("factor=%d", factor).isTrue();
      cluster.runFor(ofSeconds(2));
      assertThat(cluster.getNode(9).findNode().getClusterView().getReplicationFactor())
          .isEqualTo(factor);
      assertThat(listProblemKinds())
          .isEqualTo(factor < 3 ? List.of(AdminResponse.ProblemKind.LOW_REPLICATION) : List.of());
    }
  }

  @Test
  void toleratesTwoFailuresAfterRaiseToFive() {
    List<SimulatedNode> firstVoters = cluster.listVoters(SOURCE);
    cluster.waitForSuccess(submitChange(5));
    for (SimulatedNode node : cluster.listVoters(SOURCE)) {
      if (!firstVoters.contains(node)) {
        assertLocalCopyIsComplete(node, SOURCE);
      }
    }
    firstVoters.subList(0, 2).forEach(node -> node.getMachine().crashProcess());
    client.appendBatches(5);
  }

  @Test
  void createsLaterGroupsWithNewFactor() {
    cluster.waitForSuccess(submitChange(5));
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(4, List.of())));
    assertThat(cluster.listVoters(4)).hasSize(5);
  }

  @Test
  void restoresPreviousCountAfterCancellation() {
    client.startLoad();
    for (int factor : List.of(5, 1)) {
      long operationId = submitChange(factor);
      cluster.waitUntil(() -> cluster.listVoters(SOURCE).size() != 3);
      cluster.cancelOperation(operationId);
      assertThat(cluster.getOperation(operationId).state()).isEqualTo(OperationState.CANCELLED);
      cluster.runFor(ofSeconds(15));
      assertThat(hasVoterCount(3)).as("factor=%d", factor).isTrue();
    }
  }

  @Test
  void promotesNoLearnerWhilePausedAndResumesUnderNextCatalogLeader() {
    long operationId = submitChange(5);
    cluster.waitUntil(() -> !cluster.getConfiguration(SOURCE).learners().isEmpty());
    controlOperation(operationId, AdminRequest.Action.PAUSE);
    SimulatedNode leader = cluster.waitForLeader(CATALOG);
    leader.getMachine().crashProcess();
    cluster.runFor(ofSeconds(5));
    cluster.startNode(leader);
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.listVoters(SOURCE)).hasSize(3);
    assertThat(listProblemKinds()).doesNotContain(AdminResponse.ProblemKind.MISSING_VOTER);

    controlOperation(operationId, AdminRequest.Action.RESUME);
    cluster.waitForSuccess(operationId);
    assertThat(hasVoterCount(5)).isTrue();
  }

  private void controlOperation(long operationId, AdminRequest.Action action) {
    cluster.executeAdminRequest(
        new AdminRequest.ControlOperation(operationId, action), AdminResponse.Operation.class);
  }

  @Test
  void removesFailedVotersFirst() {
    cluster.waitForSuccess(submitChange(5));
    List<SimulatedNode> failed =
        cluster.listVoters(SOURCE).stream().filter(node -> node.getNodeId() > 3).limit(2).toList();
    failed.forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofSeconds(3));
    cluster.waitForSuccess(submitChange(3));
    GROUP_IDS.forEach(
        id -> assertThat(cluster.listVoters(id)).hasSize(3).doesNotContainAnyElementsOf(failed));
  }

  @Test
  void describesChangeInDryRunAndRefusesTooFewHosts() {
    var plan =
        cluster.executeAdminRequest(
            new AdminRequest.SubmitOperation(
                "dry", new OperationSpec.SetReplicationFactor(7), true),
            AdminResponse.Plan.class);
    assertThat(plan.replicaCount()).isEqualTo(3 * 4 + 2);
    var failure =
        cluster.executeAdminRequest(
            new AdminRequest.SubmitOperation(
                "large", new OperationSpec.SetReplicationFactor(10), false),
            AdminResponse.Failure.class);
    assertThat(failure.message()).contains("replication_factor=10 available_hosts=9");
    assertThat(hasVoterCount(3)).isTrue();
  }
}
