package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.Lifecycle;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restarted voter forms a majority without a silent one only on evidence of its disk's age. With
 * three nodes the other voters are its only witnesses; with six the catalog is on other nodes.
 */
@ParameterizedClass(name = "seed={0} nodeCount={1}")
@CsvSource({"1,3", "2,3", "3,6", "4,6"})
final class DiskEvidenceTest {
  private static final Duration CONTACT_LOSS_DURATION = ofSeconds(4);

  @Parameter(0)
  long seed;

  @Parameter(1)
  int nodeCount;

  private ScenarioCluster cluster;
  private ScenarioClient client;
  private int groupId;
  private SimulatedNode holder;
  private SimulatedNode restarted;
  private SimulatedNode follower;
  private SimulatedMachine machine;
  private SimulatedDisk dataBackup;
  private SimulatedDisk stateBackup;

  @BeforeEach
  void createCluster() {
    cluster = ScenarioCluster.createWithTopic(seed, nodeCount, nodeCount / 3);
    groupId = nodeCount == 3 ? 1 : cluster.findGroupWithoutCatalogMajority();
    client = cluster.getClient(groupId - 1);
    client.appendBatches(5);
    cluster.runFor(ofSeconds(3));
    List<SimulatedNode> voters = cluster.listVoters(groupId);
    holder = voters.get(0);
    restarted = voters.get(1);
    follower = voters.get(2);
    machine = restarted.getMachine();
  }

  @ParameterizedTest(name = "rebooted={0}")
  @ValueSource(booleans = {false, true})
  void snapshotOfStoppedNodeDoesNotVote(boolean rebooted) {
    machine.crashProcess();
    takeBackup();
    cluster.startNode(restarted);
    cluster.waitForFullReplication();
    follower.getMachine().crashProcess();
    client.appendBatches(3);
    holder.getMachine().crashProcess();
    restoreSnapshot(rebooted);

    assertNoLeaderUntilHolderReturns();
  }

  @ParameterizedTest(name = "rebooted={0}")
  @ValueSource(booleans = {false, true})
  void snapshotFromStartOfPartitionDoesNotVote(boolean rebooted) {
    takeBackup();
    cluster.isolateNode(follower);
    client.appendBatches(3);
    holder.getMachine().losePower();
    restoreSnapshot(rebooted);

    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void snapshotFromBeforeLastWriteDoesNotVoteAfterSimultaneousCrashes() {
    dropReplicationToFollower();
    takeBackup();
    client.appendBatches(1);
    crashProcesses(holder, restarted);
    restoreSnapshot(/* rebooted= */ true);

    assertNoLeaderUntilHolderReturns();
  }

  /** The node was not idle, so no report has the position of the snapshot or of the last write. */
  @Test
  void snapshotFromBetweenTwoWritesDoesNotVoteAfterSimultaneousCrashes() {
    dropReplicationToFollower();
    client.appendBatches(1);
    takeBackup();
    client.appendBatches(1);
    crashProcesses(holder, restarted);
    restoreSnapshot(/* rebooted= */ true);

    assertNoLeaderUntilHolderReturns();
  }

  /** The witnesses hear nothing after the backup, and then confirm the holder's absence. */
  @Test
  void copiedFilesDoNotVoteAlthoughWitnessesAgreeWithThem() {
    crashProcesses(holder);
    cluster.runFor(CONTACT_LOSS_DURATION);
    machine.crashProcess();
    takeBackup();
    isolateWithHolder();
    cluster.startNode(holder);
    cluster.startNode(restarted);
    client.appendBatches(3);
    holder.getMachine().losePower();
    machine.losePower();
    machine.getDataDisk().restoreFilesFrom(dataBackup);
    machine.getStateDisk().restoreFilesFrom(stateBackup);

    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void snapshotFromAbsenceOfHolderDoesNotVoteAfterWitnessedReturn() {
    crashProcesses(holder);
    cluster.runFor(CONTACT_LOSS_DURATION);
    takeBackup();
    cluster.startNode(holder);
    cluster.transferLeadership(groupId, holder);
    dropReplicationToFollower();
    client.appendBatches(3);
    crashProcesses(holder);
    restoreSnapshot(/* rebooted= */ true);

    assertNoLeaderUntilHolderReturns();
  }

  @ParameterizedTest(name = "stateDirectoryLost={0}")
  @ValueSource(booleans = {false, true})
  void groupWithDeadVoterServesAfterPowerLossOfAnother(boolean stateDirectoryLost) {
    holder.getMachine().losePower();
    cluster.runFor(CONTACT_LOSS_DURATION);
    for (SimulatedNode node : List.of(restarted, follower, restarted)) {
      client.appendBatches(3);
      node.getMachine().losePower();
      if (stateDirectoryLost) {
        node.getMachine().getStateDisk().erase();
      }
      cluster.runFor(ofSeconds(20));
      cluster.startNode(node);
      assertGroupServes();
      cluster.runFor(ofSeconds(2));
    }
  }

  @Test
  void processRestartDuringWaitKeepsAttestation() {
    holder.getMachine().losePower();
    cluster.runFor(CONTACT_LOSS_DURATION);
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofMillis(100));
    machine.crashProcess();
    cluster.startNode(restarted);

    assertGroupServes();
  }

  @Test
  void groupServesAfterRebootThatFollowsSimultaneousCrashesOfIdleNodes() {
    crashProcesses(holder, restarted);
    cluster.restartAfterPowerLoss(List.of(restarted));

    assertGroupServes();
  }

  @Test
  void groupServesAfterLossOfOneStateDirectoryAndAnotherDataDirectory() {
    crashProcesses(holder, restarted);
    machine.getStateDisk().erase();
    holder.getMachine().getDataDisk().erase();
    cluster.startNode(restarted);
    cluster.startNode(holder);

    assertGroupServes();
  }

  @Test
  void rebootedMajorityDoesNotWaitForVoterWhoseManifestWasLostAtEarlierStart() {
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    holder.getMachine().getDataDisk().loseFile("replicas/group-%d.manifest".formatted(groupId));
    cluster.startNode(holder);
    cluster.runFor(ofSeconds(2));
    crashProcesses(holder);
    cluster.listNodes().forEach(cluster::startNode);

    assertGroupServes();
  }

  @Test
  void rebootedMajorityDoesNotWaitForVoterThatIsMissingInBackup() {
    SimulatedDisk disk = holder.getMachine().getDataDisk();
    SimulatedDisk backup = disk.copy();
    holder.getMachine().crashProcess();
    disk.loseFile("replicas/group-%d.manifest".formatted(groupId));
    cluster.startNode(holder);
    cluster.waitForFullReplication();
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    disk.restoreFrom(backup);
    holder.getMachine().getStateDisk().erase();
    cluster.listNodes().forEach(cluster::startNode);

    assertGroupServes();
  }

  @Test
  void formerMachineDoesNotVoteAfterRunOnAnotherOneThatStoppedWitnessHasHeard() {
    crashProcesses(restarted);
    takeBackup();
    SimulatedDisk formerMemory = machine.getVolatileFiles().copy();
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.waitForFullReplication();
    crashProcesses(follower);
    client.appendBatches(3);
    crashProcesses(cluster.listNodes().toArray(SimulatedNode[]::new));
    restoreSnapshot(/* rebooted= */ false);
    machine.getVolatileFiles().restoreFrom(formerMemory);
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(5));
    cluster.listNodes().stream().filter(node -> !node.equals(holder)).forEach(cluster::startNode);

    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void volumeThatReturnsToItsFormerMachineDoesNotWaitForLostVoter() {
    crashProcesses(restarted);
    SimulatedDisk formerMemory = machine.getVolatileFiles().copy();
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.waitForFullReplication();
    client.appendBatches(3);
    crashProcesses(restarted, holder);
    holder.getMachine().getDataDisk().erase();
    machine.getVolatileFiles().restoreFrom(formerMemory);
    cluster.startNode(holder);
    cluster.startNode(restarted);

    assertGroupServes();
  }

  @Test
  void groupWithDeadVoterServesAfterRebootOfNodeThatHadLostItsLink() {
    holder.getMachine().losePower();
    cluster.runFor(CONTACT_LOSS_DURATION);
    cluster.isolateNode(restarted);
    cluster.runFor(CONTACT_LOSS_DURATION);
    machine.losePower();
    cluster.getNetwork().heal();
    cluster.startNode(restarted);

    assertGroupServes();
  }

  /** The snapshot and all witnesses equal those of a plain reboot after a start without a link. */
  @Test
  void snapshotFromStartWithoutLinkDoesNotVoteAfterUnwitnessedReturn() {
    crashProcesses(holder);
    cluster.runFor(CONTACT_LOSS_DURATION);
    crashProcesses(restarted);
    cluster.isolateNode(restarted);
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(2));
    takeBackup();
    isolateWithHolder();
    cluster.startNode(holder);
    client.appendBatches(3);
    holder.getMachine().losePower();
    restoreSnapshot(/* rebooted= */ true);

    assertNoLeaderUntilHolderReturns();
  }

  /** The follower hears the run that the rollback loses, but not the run that repairs it. */
  @Test
  void witnessOfRepairedRollbackDoesNotSuspendIntactDisk() {
    crashProcesses(restarted);
    takeBackup();
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(2));
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    frames.dropFrames(
        frame ->
            frame.isAddressedTo(follower)
                && (frame.hasEndpoint("report-run") || frame.hasEndpoint("get-run-observations")));
    restoreSnapshot(/* rebooted= */ false);
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(2));
    cluster.waitForFullReplication();
    cluster.waitUntil(restarted::isRunningOnConfirmedDisk);
    crashProcesses(restarted, holder);
    frames.stopDropping();
    cluster.startNode(restarted);

    assertGroupServes();
  }

  @Test
  void manyStartsThatNoWitnessHearsDoNotSuspendIntactDisk() {
    crashProcesses(holder);
    cluster.isolateNode(restarted);
    for (int startCount = 0; startCount < 70; startCount++) {
      crashProcesses(restarted);
      cluster.startNode(restarted);
      cluster.runFor(ofMillis(50));
    }
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(3));

    assertGroupServes();
  }

  @Test
  void attestationSurvivesRestartOfNodeAndItsWitnesses() {
    holder.getMachine().losePower();
    cluster.runFor(CONTACT_LOSS_DURATION);
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofMillis(100));
    cluster.waitUntil(
        () -> restarted.getReplicaStatuses().get(groupId).lifecycle() == Lifecycle.ACTIVE);
    crashProcesses(cluster.listNodes().toArray(SimulatedNode[]::new));
    cluster.listNodes().stream().filter(node -> !node.equals(holder)).forEach(cluster::startNode);

    assertGroupServes();
  }

  @Test
  void snapshotWithStoredAttestationDoesNotVoteAfterReturnOfHolder() {
    holder.getMachine().losePower();
    cluster.runFor(CONTACT_LOSS_DURATION);
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofMillis(100));
    cluster.waitUntil(
        () -> restarted.getReplicaStatuses().get(groupId).lifecycle() == Lifecycle.ACTIVE);
    takeBackup();
    cluster.startNode(holder);
    cluster.waitForFullReplication();
    crashProcesses(follower);
    client.appendBatches(3);
    crashProcesses(cluster.listNodes().toArray(SimulatedNode[]::new));
    restoreSnapshot(/* rebooted= */ true);
    cluster.listNodes().stream().filter(node -> !node.equals(holder)).forEach(cluster::startNode);

    assertNoLeaderUntilHolderReturns();
  }

  private void isolateWithHolder() {
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .partition(
            List.of(machine.getAddress(), holder.getMachine().getAddress()),
            cluster.listNodes().stream()
                .filter(node -> !node.equals(restarted) && !node.equals(holder))
                .map(node -> node.getMachine().getAddress())
                .toList());
  }

  private void dropReplicationToFollower() {
    PeerFrames.install(cluster.getNetwork())
        .dropFrames(
            frame ->
                holder.findNode() != null
                    && restarted.findNode() != null
                    && !machine.getDataDisk().isDamaged()
                    && frame.hasEndpoint("raft-replication")
                    && frame.isAddressedTo(follower));
  }

  private void crashProcesses(SimulatedNode... nodes) {
    Stream.of(nodes).forEach(node -> node.getMachine().crashProcess());
    cluster.runFor(ofMillis(100));
  }

  private void takeBackup() {
    dataBackup = machine.getDataDisk().copy();
    stateBackup = machine.getStateDisk().copy();
  }

  private void restoreSnapshot(boolean rebooted) {
    machine.crashProcess();
    if (rebooted) {
      machine.losePower();
    }
    machine.getDataDisk().restoreFrom(dataBackup);
    machine.getStateDisk().restoreFrom(stateBackup);
  }

  private void assertGroupServes() {
    assertThat(cluster.measureDuration(() -> client.appendBatches(1))).isLessThan(ofSeconds(4));
    client.assertCompleteLog(client::findLeader);
  }

  private void assertNoLeaderUntilHolderReturns() {
    cluster.runFor(ofMillis(100));
    cluster.getNetwork().heal();
    cluster.startNode(follower);
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(60));
    assertThat(cluster.findLeader(groupId)).isNull();

    cluster.startNode(holder);
    cluster.waitForFullReplication();
    client.assertCompleteLog(client::findLeader);
  }
}
