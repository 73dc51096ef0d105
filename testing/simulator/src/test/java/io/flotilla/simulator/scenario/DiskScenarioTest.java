package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskScenarioTest extends ScenarioBase {
  private static final String MANIFEST_PATH = "replicas/group-" + SOURCE + ".manifest";

  @Test
  void appendIsAcknowledgedOnlyAfterFsyncOnMajorityAndSurvivesPowerLossOfAllNodes() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    voters.forEach(node -> node.getMachine().findProcess().setIoStalled(true));
    var result = client.sendAppend(voters.getFirst(), client.createBatch());
    voters.getFirst().getMachine().findProcess().setIoStalled(false);
    cluster.runFor(ofMillis(200));
    assertThat(result).isNotDone();

    voters.getLast().getMachine().findProcess().setIoStalled(false);
    assertThat(cluster.waitForResult(result).error()).isEqualTo(LogError.NONE);
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    // The only copy among the returning voters is on one follower.
    cluster.listNodes().stream()
        .filter(node -> !node.equals(voters.getFirst()))
        .forEach(SimulatedNode::start);
    cluster.runFor(ofSeconds(20));
    assertThat(cluster.findLeader(SOURCE)).as("leader without a witness of the disks").isNull();

    voters.getFirst().getMachine().getDataDisk().erase();
    voters.getFirst().getMachine().getStateDisk().erase();
    cluster.startNode(voters.getFirst());
    cluster.confirmDisks(voters.subList(1, 3));
    assertThat(cluster.measureDuration(() -> cluster.waitForLeader(SOURCE))).isLessThan(MAX_PAUSE);
    assertThat(client.getOffsets(cluster.waitForLeader(SOURCE)).endOffset())
        .isEqualTo(client.getEndOffset());
  }

  @Test
  void powerLossDirectlyAfterManifestWriteLosesNoRecord() {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    Configuration configuration = cluster.getConfiguration(SOURCE);
    client.startLoad();
    for (int round = 0; round < 3; round++) {
      byte[] manifest = readManifest(follower);
      cluster.waitUntil(() -> !Arrays.equals(manifest, readManifest(follower)));
      cluster.restartAfterPowerLoss(List.of(follower));
      cluster.restartAfterPowerLoss(List.of(follower));
    }
    client.stopLoad();

    assertLocalCopyIsComplete(follower, SOURCE);
    assertThat(cluster.getConfiguration(SOURCE)).isEqualTo(configuration);
  }

  @Test
  void powerLossesThroughoutRecoveryAndSnapshotInstallationLoseNoRecord() {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    Configuration configuration = cluster.getConfiguration(SOURCE);
    SimulatedDisk disk = follower.getMachine().getDataDisk();
    follower.getMachine().losePower();
    appendBeyondLogTail();
    for (int operationNumber = 1;
        follower.findNode() == null;
        operationNumber += 1 + operationNumber / 20) {
      disk.armPowerLoss(operationNumber);
      follower.start();
      cluster.waitUntil(() -> follower.findNode() == null || cluster.isCaughtUp(follower, SOURCE));
    }
    disk.disarmFaults();
    cluster.restartAfterPowerLoss(List.of(follower));

    assertLocalCopyIsComplete(follower, SOURCE);
    assertThat(cluster.getConfiguration(SOURCE)).isEqualTo(configuration);
  }

  /** An append causes two file operations on an idle node: the write of the WAL, and its fsync. */
  @ParameterizedTest(name = "operationNumber={0}")
  @ValueSource(ints = {1, 2})
  void writeErrorStopsLeaderAndItsRestartLosesNoRecord(int operationNumber) {
    cluster.runFor(ofSeconds(1));
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    SimulatedProcess process = leader.getMachine().findProcess();
    leader.getMachine().getDataDisk().armIoError(operationNumber);
    client.appendBatches(1);
    assertThat(process.findDiskFault()).isNotNull();
    assertThat(process.isAlive()).isFalse();

    client.startLoad();
    leader.start();
    cluster.runFor(ofMillis(500));
    cluster.restartAfterPowerLoss(List.of(leader));
    client.stopLoad();

    assertLocalCopyIsComplete(leader, SOURCE);
  }

  @Test
  void corruptSegmentIsNeverReturnedAndIsRepairedFromPeer() throws IOException {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    appendBeyondLogTail();
    cluster.runFor(ofSeconds(10));
    SimulatedDisk disk = follower.getMachine().getDataDisk();
    follower.getMachine().losePower();
    String path =
        disk.listAllFiles().stream()
            .filter(name -> name.endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    disk.flipBit(path, disk.getSizeWithoutPadding(path) / 2, 0);
    follower.start();
    cluster.transferLeadership(SOURCE, follower);

    client.assertCompleteLog(() -> follower);
    cluster.runFor(ofSeconds(3));
    assertLocalCopyIsComplete(follower, SOURCE);
  }

  @ParameterizedTest(name = "emptied={0} markerLost={1}")
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void nodeThatLostAcknowledgedEntryHelpsElectNoLeader(boolean emptied, boolean markerLost) {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode leader = voters.getFirst();
    SimulatedNode damaged = voters.get(1);
    SimulatedMachine machine = damaged.getMachine();
    Member oldMember = ScenarioCluster.findReplica(damaged, SOURCE).getMember();
    SimulatedDisk backup = emptied ? new SimulatedDisk(seed) : machine.getDataDisk().copy();
    cluster.isolateNode(voters.getLast());
    client.appendBatches(3);

    leader.getMachine().losePower();
    machine.crashProcess();
    machine.getDataDisk().restoreFrom(backup);
    if (markerLost) {
      machine.getStateDisk().erase();
    }
    damaged.start();
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.findLeader(SOURCE)).isNull();
    assertThat(client.getOffsets(damaged).error()).isEqualTo(LogError.NOT_LEADER);

    leader.start();
    if (emptied || !markerLost) {
      // The damaged node has discarded its replica, so it never answers the rebooted leader.
      cluster.confirmDisks(List.of(leader));
    }
    cluster.waitForFullReplication();
    assertLocalCopyIsComplete(damaged, SOURCE);
    // Without a marker or a leader that remembers the acknowledgment, a rollback equals a lag.
    if (emptied || !markerLost) {
      assertThat(cluster.getConfiguration(SOURCE).voters())
          .noneMatch(voter -> voter.replicaId() == oldMember.replicaId());
    }
  }

  @Test
  void rollbackThatOnlyLeaderCanDetectGetsNewReplicaId() {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    SimulatedMachine machine = follower.getMachine();
    Member oldMember = ScenarioCluster.findReplica(follower, SOURCE).getMember();
    SimulatedDisk dataBackup = machine.getDataDisk().copy();
    SimulatedDisk stateBackup = machine.getStateDisk().copy();
    client.appendBatches(10);
    machine.losePower();
    machine.getDataDisk().restoreFrom(dataBackup);
    machine.getStateDisk().restoreFrom(stateBackup);
    follower.start();
    cluster.waitForFullReplication();

    assertThat(ScenarioCluster.findReplica(follower, SOURCE).getMember().replicaId())
        .isGreaterThan(oldMember.replicaId());
    assertLocalCopyIsComplete(follower, SOURCE);
  }

  @Test
  void idleFollowerDeletesSegmentsWhoseExpirationItAppliesAfterItsCheckpoint() {
    ScenarioClient producer = selectClients(cluster.createTopic("expiring", 3), SOURCE).getFirst();
    producer.appendBytes(3L * cluster.getTuning().segmentBytes());
    cluster.runFor(CHECKPOINT_DURATION);
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    Replica replica = ScenarioCluster.findReplica(follower, SOURCE);
    long expirationIndex = replica.getAppliedIndex() + 1;
    assertThat(producer.listSegmentFiles(follower.getNodeId())).hasSizeGreaterThan(1);

    // The WAL record of the expiration starts a checkpoint before the follower can apply it.
    cluster.setRetentionBytes("expiring", 1);
    cluster.waitUntil(() -> replica.getStatus().lastIndex() == expirationIndex);
    cluster.isolateNode(follower);
    cluster.runFor(ofMillis(150));
    assertThat(replica.getAppliedIndex()).isLessThan(expirationIndex);
    cluster.getNetwork().heal();
    cluster.runFor(CHECKPOINT_DURATION);

    // A later entry would start another checkpoint.
    assertThat(replica.getStatus().lastIndex()).isEqualTo(expirationIndex);
    assertThat(cluster.listVoterNodeIds(SOURCE))
        .contains(follower.getNodeId())
        .allSatisfy(nodeId -> assertThat(producer.listSegmentFiles(nodeId)).hasSizeLessThan(2));
  }

  private static byte[] readManifest(SimulatedNode node) {
    try (DiskFile file = node.getMachine().getDataDisk().open(MANIFEST_PATH)) {
      ByteBuffer contents =
          ByteBuffer.allocate((int) node.getMachine().getDataDisk().getFileSize(MANIFEST_PATH));
      file.read(0, contents);
      return contents.array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
