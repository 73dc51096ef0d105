package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Requests and responses from before a recovery have no effect after its fence. */
class RecoveryFenceScenarioTest extends RecoveryScenarioBase {
  /** Runs on the nodes of the catalog. */
  private static final int THIRD_GROUP = 1;

  @Test
  void lostMajorityRefusesReleaseOfRecoveredCopy() {
    List<SimulatedNode> lostNodes = cluster.listVoters(SOURCE).subList(0, 2);
    List<SimulatedNode> uninformedNodes =
        Stream.concat(lostNodes.stream(), cluster.listVoters(DESTINATION).stream()).toList();
    Predicate<PeerFrames.Frame> hidesRecovery =
        frame ->
            (frame.hasEndpoint("fetch-topology")
                    && uninformedNodes.stream().anyMatch(frame::isAddressedTo))
                || frame.hasEndpoint(ControlEndpoints.DELETE_REPLICA.name())
                || frame.hasEndpoint(Recovery.CLOSE.name())
                || frame.hasEndpoint(ControlEndpoints.CREATE_REPLICA.name())
                || (frame.hasCommand(GroupCommand.ReleaseRange.class)
                    && lostNodes.stream().noneMatch(frame::isAddressedTo));
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    long operationId = activateMove(DESTINATION);
    frames.dropFrames(hidesRecovery);
    crashNodes(lostNodes);
    recoverGroups(SOURCE);
    resumePartitions();
    GroupState recovered = getState(SOURCE);
    lostNodes.forEach(cluster::startNode);

    frames.stopDropping();
    frames.dropFrames(hidesRecovery);
    cluster.runFor(ofSeconds(10));
    assertThat(lostNodes).anyMatch(node -> ScenarioCluster.findReplica(node, SOURCE).isLeading());
    assertThat(findPartition(DESTINATION).getRemoteHistory()).isEmpty();
    frames.stopDropping();
    cluster.waitForSuccess(operationId);

    assertThat(recovered.getMoveTable().getHeldCopies()).isEmpty();
  }

  @Test
  void groupThatIsCreatedLaterInheritsFence() {
    recoverSourceAndRegainVoters();
    int laterGroupId = DESTINATION + 1;

    cluster.waitForSuccess(
        cluster.submitOperation(new OperationSpec.Resize(laterGroupId, List.of())));
    movePartition(laterGroupId);

    assertThat(getState(laterGroupId).getRecovery().getFenceEpoch())
        .isEqualTo(getState(SOURCE).getRecovery().getFenceEpoch());
    movePartition(SOURCE);
  }

  @Test
  void refusesDeletionOfRestoredPartitionByLostCatalog() {
    int[] partitionIds = {client.getPartitionId()};
    crashNodes(cluster.listVoters(SOURCE));
    client.forgetBatchesFrom(0);
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    GroupState state = getState(SOURCE);
    cluster.waitUntil(() -> state.findPartition(client.getPartitionId()) != null);

    var response =
        cluster.callNode(
            cluster.waitForLeader(SOURCE),
            ControlEndpoints.GROUP,
            new GroupRequest.DeletePartitions(
                SOURCE, partitionIds, /* generation= */ 1, /* fenceEpoch= */ 0));

    assertThat(response.toString()).contains("precedes a recovery");
    assertThat(recoverGroups()).hasSize(1);
    resumePartitions();
  }

  @Test
  void refusesResumptionOfEarlierRecovery() {
    crashNodes(cluster.listVoters(SOURCE).subList(0, 2));
    recoverGroups(SOURCE);

    cluster.callNode(
        cluster.waitForLeader(SOURCE),
        ControlEndpoints.GROUP,
        new GroupRequest.ResumePartitions(
            SOURCE, List.of(client.getPartitionId()), /* generation= */ 1, /* fenceEpoch= */ 0));

    assertThat(getState(SOURCE).getRecovery().isReadOnly(client.getPartitionId())).isTrue();
    resumePartitions();
  }

  @Test
  void secondRecoveryFromSameCatalogBackupHasHigherFence() {
    List<SimulatedNode> voters = cluster.listVoters(CATALOG);
    SimulatedNode survivor = voters.getLast();
    SimulatedDisk backup = survivor.getMachine().getDataDisk().copy();
    frames.dropFrames(frame -> frame.hasEndpoint(ControlEndpoints.CREATE_REPLICA.name()));

    for (int round = 0; round < 2; round++) {
      int previousFenceEpoch = getState(SOURCE).getRecovery().getFenceEpoch();
      crashNodes(voters);
      survivor.getMachine().getDataDisk().restoreFrom(backup);
      cluster.startNode(survivor);
      cluster.setAdminNode(cluster.waitForLeader(SOURCE));
      cluster.runFor(ofSeconds(2));
      requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
      cluster.runFor(ofSeconds(4));
      recoverGroups(THIRD_GROUP);

      assertThat(getState(SOURCE).getRecovery().getFenceEpoch()).isGreaterThan(previousFenceEpoch);
    }
  }

  private void recoverSourceAndRegainVoters() {
    List<SimulatedNode> lostNodes = cluster.listVoters(SOURCE).subList(0, 2);
    crashNodes(lostNodes);
    lostNodes.forEach(node -> node.getMachine().getDataDisk().erase());
    lostNodes.forEach(cluster::startNode);
    recoverGroups(SOURCE);
    resumePartitions();
    waitForVoters(SOURCE);
  }
}
