package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The data directories of all nodes are restored from backups. */
final class RestoredClusterTest extends RecoveryScenarioBase {
  private static final int FIRST_GROUP = 1;

  private List<SimulatedNode> voters;

  /** The last appends are only in the WALs, and one voter's backup lacks them. */
  @BeforeEach
  void restoreDataDirectories() {
    client.appendBytes(3L * cluster.getTuning().segmentBytes());
    cluster.runFor(CHECKPOINT_DURATION);
    voters = cluster.listVoters(SOURCE);
    Map<SimulatedNode, SimulatedDisk> backups = new LinkedHashMap<>();
    backups.put(voters.getFirst(), voters.getFirst().getMachine().getDataDisk().copy());
    client.appendBatches(3);
    cluster
        .listNodes()
        .forEach(node -> backups.putIfAbsent(node, node.getMachine().getDataDisk().copy()));
    long backupEndOffset = client.getEndOffset();

    cluster.createTopic("later", 3).forEach(later -> later.appendBatches(1));
    client.appendBatches(3);
    cluster.runFor(ofSeconds(1));

    backups.forEach(
        (node, backup) -> {
          node.getMachine().crashProcess();
          node.getMachine().getDataDisk().restoreFrom(backup);
        });
    client.forgetBatchesFrom(backupEndOffset);
    cluster.runFor(ofSeconds(1));
  }

  @Test
  void recoversBackupsWhoseStateDirectoriesAreEmpty() {
    cluster.listNodes().forEach(node -> node.getMachine().getStateDisk().erase());

    assertBackupsAreRecovered();
  }

  @Test
  void recoversBackupsThatAreBehindTheirMarkers() {
    assertBackupsAreRecovered();
  }

  private void assertBackupsAreRecovered() {
    startNodes();
    cluster.restartAfterPowerLoss(cluster.listNodes());
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.findLeader(CATALOG)).isNull();

    recoverCatalog();
    assertThat(requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class).node())
        .isIn(voters.get(1).getNodeId(), voters.get(2).getNodeId());
    assertThat(recoverGroups(FIRST_GROUP, SOURCE, DESTINATION)).hasSize(3);

    client.assertCompleteLog(client::findLeader);
    List.of(CATALOG, FIRST_GROUP, SOURCE, DESTINATION).forEach(this::waitForVoters);
    resumePartitions();
    assertLocalCopyIsComplete(cluster.listVoters(SOURCE).getLast(), SOURCE);
  }

  @Test
  void keepsOtherCopiesWhileRecoveredGroupHasOneVoter() {
    startNodes();
    List<String> expectedFiles = client.listSegmentFiles(voters.getFirst().getNodeId());
    recoverCatalog();
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));

    recoverGroups(FIRST_GROUP, SOURCE, DESTINATION);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(cluster.listVoters(SOURCE)).hasSize(1);
    assertThat(voters)
        .allSatisfy(
            voter ->
                assertThat(client.listSegmentFiles(voter.getNodeId()))
                    .isNotEmpty()
                    .containsAll(expectedFiles));
    frames.stopDropping();
    resumePartitions();
  }

  private void startNodes() {
    cluster.listNodes().forEach(cluster::startNode);
    cluster.runFor(ofSeconds(3));
  }

  private void recoverCatalog() {
    requestRecovery(CATALOG, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofSeconds(3));
  }
}
