package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Lifecycle;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter whose disk can be outdated helps to elect no leader that lacks acknowledged appends. */
@ParameterizedClass(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
final class RestoredDiskTest {
  private static final int GROUP_ID = 2;
  private static final String POSSIBLE_BACKUP =
      "The data directory can be a backup, so its replicas vote only after they have caught up"
          + " with the other voters";

  @Parameter long seed;

  private final Map<SimulatedNode, SimulatedDisk> backupsBeforeResize = new HashMap<>();
  private ScenarioCluster cluster;
  private ScenarioClient client;
  private SimulatedNode leader;
  private SimulatedNode restored;
  private SimulatedNode laggingFollower;
  private SimulatedDisk dataDisk;
  private SimulatedDisk stateDisk;

  @BeforeEach
  void createCluster() {
    cluster = new ScenarioCluster(seed);
    cluster.initializeNodes(3, 1);
    cluster
        .addNodes(3)
        .forEach(node -> backupsBeforeResize.put(node, node.getMachine().getDataDisk().copy()));
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(2, List.of())));
    client = cluster.createTopic(TOPIC_NAME, 2).get(GROUP_ID - 1);
    client.appendBatches(5);
    cluster.runFor(ofSeconds(3));
    List<SimulatedNode> voters = cluster.listVoters(GROUP_ID);
    leader = voters.get(0);
    restored = voters.get(1);
    laggingFollower = voters.get(2);
    dataDisk = restored.getMachine().getDataDisk();
    stateDisk = restored.getMachine().getStateDisk();
  }

  @Test
  void recreatedInitialVoterDoesNotVoteAfterSecondRestart() {
    cluster.isolateNode(laggingFollower);
    client.appendBatches(10);
    restored.getMachine().losePower();
    dataDisk.restoreFrom(backupsBeforeResize.get(restored));
    stateDisk.erase();
    // CreateReplica arrives after the node has run without a replica.
    cluster.isolateNode(restored);
    cluster.startNode(restored);
    cluster.runFor(ofMillis(150));
    cluster.getNetwork().heal();
    cluster.isolateNode(leader);
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.findLeader(GROUP_ID)).as("leader after the first restart").isNull();

    restartProcess(restored);

    assertAcknowledgedAppendsSurvive();
  }

  @ParameterizedTest(name = "rebooted={0}")
  @ValueSource(booleans = {false, true})
  void detectedRegressionSurvivesRestart(boolean rebooted) {
    SimulatedDisk dataBackup = dataDisk.copy();
    SimulatedDisk stateBackup = stateDisk.copy();
    SimulatedDisk memoryBackup = restored.getMachine().getVolatileFiles().copy();
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    frames.dropFrames(
        frame -> frame.hasEndpoint("raft-replication") && frame.isAddressedTo(laggingFollower));
    client.appendBatches(3);
    restored.getMachine().crashProcess();
    if (rebooted) {
      restored.getMachine().losePower();
    } else {
      restored.getMachine().getVolatileFiles().restoreFrom(memoryBackup);
    }
    dataDisk.restoreFrom(dataBackup);
    stateDisk.restoreFrom(stateBackup);
    cluster.startNode(restored);
    cluster.waitUntil(
        () -> restored.getReplicaStatuses().get(GROUP_ID).lifecycle() == Lifecycle.REGRESSED);
    cluster.runFor(ofSeconds(2));

    leader.getMachine().crashProcess();
    restored.getMachine().crashProcess();
    cluster.runFor(ofMillis(100));
    frames.stopDropping();
    cluster.startNode(restored);

    assertAcknowledgedAppendsSurvive();
  }

  @Test
  void diskThatLosesSyncedWritesInPowerLossLosesNoAppendIfLeaderStartsLate() {
    SimulatedDisk persisted = dataDisk.copy();
    cluster.isolateNode(laggingFollower);
    client.appendBatches(3);
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    dataDisk.restoreFrom(persisted);
    cluster.getNetwork().heal();
    cluster.listNodes().stream().filter(node -> !node.equals(leader)).forEach(cluster::startNode);
    cluster.runFor(ofSeconds(3));
    cluster.confirmDisks(List.of(laggingFollower));
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.findLeader(GROUP_ID)).isNull();

    // A node that finds the loss by its state directory discards its replica, and never answers.
    cluster.startNode(leader);
    cluster.confirmDisks(List.of(leader));

    assertAcknowledgedAppendsSurvive();
  }

  /** The marker that the first backup's WAL has set is below the second backup's WAL. */
  @Test
  void newerBackupDoesNotMatchMarkerOfOlderBackup() {
    SimulatedDisk olderBackup = dataDisk.copy();
    client.appendBytes(2 * cluster.getTuning().logTailBytes());
    SimulatedDisk newerBackup = dataDisk.copy();
    restoreWithoutStateDirectory(olderBackup);
    cluster.transferLeadership(GROUP_ID, leader);
    cluster.isolateNode(laggingFollower);
    client.appendBatches(3);

    leader.getMachine().crashProcess();
    restored.getMachine().crashProcess();
    dataDisk.restoreFrom(newerBackup);
    cluster.runFor(ofMillis(100));
    cluster.getNetwork().heal();
    cluster.startNode(restored);

    assertAcknowledgedAppendsSurvive();
  }

  @Test
  void replicaThatHasCaughtUpFormsMajorityAfterProcessCrash() {
    SimulatedDisk backup = dataDisk.copy();
    client.appendBatches(3);
    restoreWithoutStateDirectory(backup);

    leader.getMachine().losePower();
    restartProcess(restored);
    restartProcess(laggingFollower);

    assertThat(cluster.measureDuration(() -> client.appendBatches(1))).isLessThan(ofSeconds(2));
    client.assertCompleteLog(client::findLeader);
  }

  @Test
  void rebootedMajorityWaitsForVoterWithEmptiedDiskUntilConfirmation() {
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    dataDisk.erase();
    cluster.listNodes().forEach(cluster::startNode);
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.findLeader(GROUP_ID)).isNull();

    cluster.confirmDisks(List.of(leader, laggingFollower));

    assertThat(cluster.measureDuration(() -> client.appendBatches(1))).isLessThan(ofSeconds(2));
    client.assertCompleteLog(client::findLeader);
  }

  @Test
  void rebootedMajorityWaitsForVoterThatLostPowerWithIt() {
    leader.getMachine().losePower();
    cluster.restartAfterPowerLoss(List.of(restored, laggingFollower));
    cluster.runFor(ofSeconds(60));
    assertThat(cluster.findLeader(GROUP_ID)).isNull();

    cluster.startNode(leader);
    assertThat(cluster.measureDuration(() -> cluster.waitForLeader(GROUP_ID)))
        .isLessThan(ofSeconds(2));
    client.assertCompleteLog(client::findLeader);
  }

  @Test
  void confirmedMajorityServesWithoutVoterThatFailedEarlier() {
    leader.getMachine().losePower();
    cluster.runFor(ofSeconds(4));
    cluster.restartAfterPowerLoss(List.of(restored, laggingFollower));
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.findLeader(GROUP_ID)).isNull();
    cluster.confirmDisks(List.of(restored, laggingFollower));

    assertThat(cluster.measureDuration(() -> cluster.waitForLeader(GROUP_ID)))
        .isLessThan(ofSeconds(4));
    client.assertCompleteLog(client::findLeader);
  }

  /** The second backup has a start of the other node that the first restore has undone. */
  @Test
  void backupOfPeerLeavesRepairedDiskConfirmable() {
    SimulatedDisk firstBackup = dataDisk.copy();
    restartProcess(restored);
    cluster.runFor(ofSeconds(2));
    SimulatedDisk secondBackup = leader.getMachine().getDataDisk().copy();
    secondBackup.loseFile("replicas/group-%d.manifest".formatted(GROUP_ID));
    restartProcess(restored);
    cluster.runFor(ofSeconds(2));
    restoreAfterPowerLossOfAllNodes(restored, firstBackup);
    cluster.runFor(ofSeconds(3));
    cluster.waitUntil(restored::isRunningOnConfirmedDisk);
    cluster.waitForFullReplication();

    restoreAfterPowerLossOfAllNodes(leader, secondBackup);
    cluster.runFor(ofSeconds(3));
    cluster.confirmDisks(List.of(restored, laggingFollower));

    assertThat(cluster.measureDuration(() -> client.appendBatches(1))).isLessThan(ofSeconds(4));
    client.assertCompleteLog(client::findLeader);
  }

  @Test
  void interruptedStartsAreNotTakenForRestore() {
    restored.getMachine().losePower();
    for (int operationNumber = 1; restored.findNode() == null; operationNumber++) {
      stateDisk.armPowerLoss(operationNumber);
      cluster.startNode(restored);
    }
    stateDisk.disarmFaults();
    assertThat(cluster.getEventCount(POSSIBLE_BACKUP)).isZero();

    restoreWithoutStateDirectory(dataDisk.copy());

    assertThat(cluster.getEventCount(POSSIBLE_BACKUP)).isOne();
  }

  @Test
  void snapshotWhoseOtherVotersWereRebuiltSinceDoesNotVote() {
    SimulatedDisk dataSnapshot = dataDisk.copy();
    SimulatedDisk stateSnapshot = stateDisk.copy();
    for (SimulatedNode node : List.of(leader, laggingFollower)) {
      node.getMachine().losePower();
      node.getMachine().getDataDisk().erase();
      cluster.startNode(node);
      cluster.waitForFullReplication();
    }
    cluster.transferLeadership(GROUP_ID, leader);
    cluster.isolateNode(laggingFollower);
    client.appendBatches(3);

    leader.getMachine().crashProcess();
    restored.getMachine().losePower();
    dataDisk.restoreFrom(dataSnapshot);
    stateDisk.restoreFrom(stateSnapshot);
    cluster.runFor(ofMillis(100));
    cluster.getNetwork().heal();
    cluster.startNode(restored);

    assertAcknowledgedAppendsSurvive();
  }

  @Test
  void regressedVoterThatHasCaughtUpSinceIsNotDeleted() {
    Configuration expected = cluster.getConfiguration(GROUP_ID);
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    List<PeerFrames.Frame> deletions =
        frames.dropFrames(frame -> frame.hasEndpoint(ControlEndpoints.DELETE_REPLICA.name()));
    SimulatedDisk backup = dataDisk.copy();
    client.appendBatches(3);
    cluster.runFor(ofMillis(100));
    restored.getMachine().losePower();
    dataDisk.restoreFrom(backup);
    stateDisk.erase();
    cluster.startNode(restored);
    cluster.waitUntil(() -> !deletions.isEmpty());
    restored.getMachine().crashProcess();
    restartProcess(leader);
    cluster.runFor(ofMillis(100));
    cluster.startNode(restored);
    cluster.waitForFullReplication();

    frames.stopDropping();
    frames.replayFrames(deletions);
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.getConfiguration(GROUP_ID).listMembers()).isEqualTo(expected.voters());
    assertThat(cluster.isFullyReplicated()).isTrue();
  }

  /** Restarts the leader too, so that the replica catches up instead of being replaced. */
  private void restoreWithoutStateDirectory(SimulatedDisk backup) {
    restored.getMachine().losePower();
    restartProcess(leader);
    cluster.runFor(ofMillis(100));
    dataDisk.restoreFrom(backup);
    stateDisk.erase();
    cluster.startNode(restored);
    cluster.waitForFullReplication();
    cluster.runFor(ofSeconds(1));
  }

  private void restoreAfterPowerLossOfAllNodes(SimulatedNode node, SimulatedDisk backup) {
    cluster.listNodes().forEach(other -> other.getMachine().losePower());
    node.getMachine().getDataDisk().restoreFrom(backup);
    node.getMachine().getStateDisk().erase();
    cluster.runFor(ofMillis(100));
    cluster.listNodes().forEach(cluster::startNode);
  }

  private void restartProcess(SimulatedNode node) {
    node.getMachine().crashProcess();
    cluster.startNode(node);
  }

  /** The former leader returns after 3 s. */
  private void assertAcknowledgedAppendsSurvive() {
    cluster.runFor(ofSeconds(3));
    SimulatedNode newLeader = cluster.findLeader(GROUP_ID);
    if (newLeader != null) {
      assertThat(client.getOffsets(newLeader).endOffset())
          .as("end offset on nodeId=%d", newLeader.getNodeId())
          .isEqualTo(client.getEndOffset());
    }
    cluster.getNetwork().heal();
    cluster.startNode(leader);
    cluster.runFor(ofSeconds(5));
    client.assertCompleteLog(client::findLeader);
  }
}
