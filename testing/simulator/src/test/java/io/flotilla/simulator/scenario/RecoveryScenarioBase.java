package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;

/** The loss of a majority, and the operator's steps of a recovery. */
abstract class RecoveryScenarioBase extends ScenarioBase {
  /** Runs {@code lostSteps} without the last of {@code voters}, which then is the only survivor. */
  void loseMajorityAfter(List<SimulatedNode> voters, Runnable lostSteps) {
    cluster.runFor(ofMillis(500));
    voters.getLast().getMachine().crashProcess();
    lostSteps.run();
    crashNodes(voters.subList(0, 2));
    cluster.startNode(voters.getLast());
    cluster.runFor(ofSeconds(1));
  }

  void crashNodes(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofSeconds(1));
  }

  <R extends AdminResponse> R requestRecovery(int groupId, boolean dryRun, Class<R> expectedType) {
    return cluster.executeAdminRequest(createRecoveryRequest(groupId, dryRun), expectedType);
  }

  /** Returns a request without a plan ID, which names the lost nodes of a dry run. */
  AdminRequest createRecoveryRequest(int groupId, boolean dryRun) {
    List<Integer> lostIds =
        !dryRun
                && requestRecovery(groupId, true, AdminResponse.class)
                    instanceof AdminResponse.RecoveryPlan plan
            ? plan.lostNodes()
            : List.of();
    return new AdminRequest.RecoverGroup(groupId, true, dryRun, null, null, lostIds);
  }

  /** Waits for the reconciliation, and returns the read-only partitions. */
  List<String> recoverGroups(int... groupIds) {
    for (int groupId : groupIds) {
      requestRecovery(groupId, false, AdminResponse.RecoveryPlan.class);
    }
    for (int attempt = 0; attempt < 100 && getRecovery().running(); attempt++) {
      cluster.runFor(ofMillis(200));
    }
    assertThat(getRecovery().running()).isFalse();
    cluster.runFor(ofMillis(500));
    return getRecovery().readOnlyPartitions();
  }

  AdminResponse.RecoveryStatus getRecovery() {
    return cluster.executeAdminRequest(
        new AdminRequest.GetRecovery(), AdminResponse.RecoveryStatus.class);
  }

  /** Lets a recovery continue without {@code node}, until the returned operation is cancelled. */
  long submitPausedRetirement(SimulatedNode node) {
    // The retirement could finish while the pause waits for a stopped node.
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    long operationId =
        cluster.submitOperation(new OperationSpec.RetireNodes(List.of(node.getNodeId())));
    cluster.executeAdminRequest(
        new AdminRequest.ControlOperation(operationId, AdminRequest.Action.PAUSE),
        AdminResponse.Operation.class);
    return operationId;
  }

  void resumePartitions() {
    assertThat(
            cluster
                .executeAdminRequest(
                    new AdminRequest.ResumePartitions(List.of(), true),
                    AdminResponse.RecoveryStatus.class)
                .readOnlyPartitions())
        .isEmpty();
  }

  void waitForVoters(int groupId) {
    cluster.waitUntil(
        () -> {
          SimulatedNode leader = cluster.findLeader(groupId);
          return leader != null
              && ScenarioCluster.findReplica(leader, groupId)
                      .getAppliedConfiguration()
                      .voters()
                      .size()
                  == 3;
        });
    cluster.runFor(ofSeconds(1));
  }
}
