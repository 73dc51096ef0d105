package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node has a replica of a move's source, and a diverged replica of its destination. */
final class SharedSegmentExportTest extends RecoveryScenarioBase {
  @Test
  void exportKeepsOpenSegmentOfAnotherManifest() {
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    SimulatedNode sharedNode = voters.getFirst();
    cluster.waitForSuccess(
        cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), sharedNode));
    while (findPartition(SOURCE).getActiveSegment() == null) {
      client.appendBatches(1);
    }
    cluster.runFor(CHECKPOINT_DURATION);
    // The next checkpoint is then a whole interval away.
    cluster.restartAfterPowerLoss(List.of(sharedNode));
    movePartition(DESTINATION);
    long survivingEndOffset = client.getEndOffset();
    loseMajorityAfter(voters, () -> client.appendBatches(10));
    client.forgetBatchesFrom(survivingEndOffset);
    client.changeProducerId();
    recoverGroups(DESTINATION);
    resumePartitions();

    cluster.startNode(sharedNode);
    SimulatedDisk disk = sharedNode.getMachine().getDataDisk();
    cluster.waitUntil(
        () -> disk.listAllFiles().stream().anyMatch(path -> path.endsWith("/replica")));
    cluster.restartAfterPowerLoss(List.of(sharedNode));

    assertThat(sharedNode.findNode().getSegmentStore().listSegmentsIncompleteAtStart()).isEmpty();
  }
}
