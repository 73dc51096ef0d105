package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The surviving replica of the catalog has missed changes that the topology does not show. */
final class OutdatedCatalogRecoveryTest extends RecoveryScenarioBase {
  /** Shares its nodes with the catalog. */
  private static final int COLOCATED_GROUP_ID = 1;

  private static final int NEW_GROUP_ID = 4;

  @Test
  void keepsGroupWhoseFirstElectionTheSurvivorMissed() {
    cluster.addNodes(3);
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    List<PeerFrames.Frame> creations =
        frames.dropFrames(frame -> frame.hasEndpoint(ControlEndpoints.CREATE_REPLICA.name()));
    long resizeId = cluster.submitOperation(new OperationSpec.Resize(4, List.of()));
    cluster.waitUntil(() -> !creations.isEmpty());
    loseMajorityAfter(
        voters,
        () -> {
          frames.stopDropping();
          cluster.waitForSuccess(resizeId);
          movePartition(NEW_GROUP_ID);
          client.appendBatches(5);
        });
    List<SimulatedNode> owners = cluster.listVoters(NEW_GROUP_ID);
    crashNodes(owners);

    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(25));
    owners.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(3));

    assertThat(owners).allMatch(node -> ScenarioCluster.findReplica(node, NEW_GROUP_ID) != null);
    recoverGroups(COLOCATED_GROUP_ID);
  }

  @Test
  void exceedsFenceEpochOfRecoveriesThatTheSurvivorMissed() {
    cluster.addNodes(4);
    loseMajorityAfter(
        cluster.listVoters(CATALOG),
        () -> {
          for (int groupId : List.of(SOURCE, DESTINATION)) {
            loseMajorityAfter(cluster.listVoters(groupId), () -> {});
            recoverGroups(groupId);
            resumePartitions();
            waitForVoters(groupId);
          }
        });
    int lostFenceEpoch = getState(SOURCE).getRecovery().getFenceEpoch();

    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(4));
    recoverGroups(COLOCATED_GROUP_ID);

    assertThat(getState(SOURCE).getRecovery().getFenceEpoch()).isGreaterThan(lostFenceEpoch);
    movePartition(DESTINATION);
  }
}
