package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.raft.Lifecycle;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restarted voter forms a majority without a silent one only if its volatile marker matches, or
 * if its disk is confirmed. With six nodes, the catalog keeps its quorum.
 */
@ParameterizedClass(name = "seed={0} nodeCount={1}")
@CsvSource({"1,3", "2,3", "3,6", "4,6"})
final class DiskEvidenceTest {
  private static final Duration OUTAGE_DURATION = ofSeconds(4);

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

  @Test
  void copiedFilesDoNotVoteAfterRunThatOnlyHolderHasHeard() {
    assertCopiedFilesDoNotVote();
  }

  private void assertCopiedFilesDoNotVote() {
    crashProcesses(holder);
    cluster.runFor(OUTAGE_DURATION);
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
  void snapshotFromAbsenceOfHolderDoesNotVoteAfterItsReturn() {
    crashProcesses(holder);
    cluster.runFor(OUTAGE_DURATION);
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
  void groupWithDeadVoterServesAfterPowerLossAndConfirmation(boolean stateDirectoryLost) {
    // A replacement of the dead voter would let the group serve without the rebooted one.
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.DEAD_NODE_DELAY, 900_000L),
        AdminResponse.SettingList.class);
    holder.getMachine().losePower();
    cluster.runFor(OUTAGE_DURATION);
    for (SimulatedNode node : List.of(restarted, follower, restarted)) {
      client.appendBatches(3);
      node.getMachine().losePower();
      if (stateDirectoryLost) {
        node.getMachine().getStateDisk().erase();
      }
      cluster.runFor(ofSeconds(20));
      cluster.startNode(node);
      assertGroupServesOnlyAfterConfirmation(node);
      cluster.runFor(ofSeconds(2));
    }
  }

  @Test
  void processRestartDoesNotEndWait() {
    holder.getMachine().losePower();
    cluster.runFor(OUTAGE_DURATION);
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofMillis(100));
    machine.crashProcess();
    cluster.startNode(restarted);

    assertGroupServesOnlyAfterConfirmation(restarted);
  }

  @Test
  void groupServesAfterRebootThatFollowsSimultaneousCrashesOfIdleNodes() {
    crashProcesses(holder, restarted);
    cluster.restartAfterPowerLoss(List.of(restarted));

    assertGroupServesOnlyAfterConfirmation(restarted);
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
  void rebootedMajorityWaitsForVoterWhoseManifestWasLostAtEarlierStart() {
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    holder.getMachine().getDataDisk().loseFile("replicas/group-%d.manifest".formatted(groupId));
    cluster.startNode(holder);
    cluster.runFor(ofSeconds(2));
    crashProcesses(holder);
    cluster.listNodes().forEach(cluster::startNode);

    assertGroupServesOnlyAfterConfirmation(restarted, follower);
  }

  @Test
  void rebootedMajorityWaitsForVoterThatIsMissingInBackup() {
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

    assertGroupServesOnlyAfterConfirmation(holder, restarted, follower);
  }

  @Test
  void formerMachineDoesNotVoteAfterRunOnAnotherOne() {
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
  void volumeThatReturnsToItsFormerMachineCanBeConfirmedBesideLostVoter() {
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

    assertGroupServesOnlyAfterConfirmation(restarted);
  }

  @Test
  void groupWithDeadVoterServesAfterRebootOfNodeThatHadLostItsLink() {
    holder.getMachine().losePower();
    cluster.runFor(OUTAGE_DURATION);
    cluster.isolateNode(restarted);
    cluster.runFor(OUTAGE_DURATION);
    machine.losePower();
    cluster.getNetwork().heal();
    cluster.startNode(restarted);

    assertGroupServesOnlyAfterConfirmation(restarted);
  }

  /** The snapshot equals the disk of a plain reboot after a start without a link. */
  @Test
  void snapshotFromStartWithoutLinkDoesNotVoteAfterReturnInPartition() {
    crashProcesses(holder);
    cluster.runFor(OUTAGE_DURATION);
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

  @Test
  void startCounterThatRepairedRollbackHasLostDoesNotSuspendIntactDisk() {
    crashProcesses(restarted);
    takeBackup();
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofSeconds(2));
    restoreSnapshot(/* rebooted= */ false);
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(2));
    cluster.waitForFullReplication();
    cluster.waitUntil(restarted::isRunningOnConfirmedDisk);

    crashProcesses(restarted, holder);
    cluster.startNode(restarted);

    assertGroupServes();
  }

  @Test
  void manyStartsThatNoPeerHearsDoNotSuspendIntactDisk() {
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
  void confirmationSurvivesRestartOfAllProcesses() {
    holder.getMachine().losePower();
    cluster.runFor(OUTAGE_DURATION);
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofMillis(100));
    cluster.confirmDisks(List.of(restarted));
    cluster.waitUntil(
        () -> restarted.getReplicaStatuses().get(groupId).lifecycle() == Lifecycle.ACTIVE);
    crashProcesses(cluster.listNodes().toArray(SimulatedNode[]::new));
    cluster.listNodes().stream().filter(node -> !node.equals(holder)).forEach(cluster::startNode);

    assertGroupServes();
  }

  @Test
  void snapshotWithStoredConfirmationDoesNotVoteAfterReturnOfHolder() {
    holder.getMachine().losePower();
    cluster.runFor(OUTAGE_DURATION);
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofMillis(100));
    cluster.confirmDisks(List.of(restarted));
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

  /** No other node hears the restarted one between the snapshot and the reboot. */
  @Test
  void snapshotFromAbsenceOfHolderDoesNotVoteAfterItsReturnInPartition() {
    crashProcesses(holder);
    cluster.runFor(OUTAGE_DURATION);
    takeBackup();
    isolateWithHolder();
    cluster.startNode(holder);
    client.appendBatches(3);
    holder.getMachine().losePower();
    restoreSnapshot(/* rebooted= */ true);

    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void powerFailureWithoutOneMachineNeedsConfirmationOfBothVoters() {
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    cluster.listNodes().stream().filter(node -> !node.equals(holder)).forEach(cluster::startNode);

    assertGroupServesOnlyAfterConfirmation(restarted, follower);
  }

  /** A change of the owner gives the files new change times, as a copy does. */
  @Test
  void confirmationEndsWaitAfterChangeOfOwnerOnAllVoters() {
    for (SimulatedNode node : List.of(holder, restarted, follower)) {
      node.getMachine().losePower();
      SimulatedDisk disk = node.getMachine().getDataDisk();
      disk.restoreFilesFrom(disk.copy());
    }
    cluster.listNodes().forEach(cluster::startNode);

    assertGroupServesOnlyAfterConfirmation(holder, restarted, follower);
  }

  /** Without a reboot the volatile marker has the proof, and with one the follower's counter. */
  @ParameterizedTest(name = "rebooted={0}")
  @ValueSource(booleans = {false, true})
  void provenRollbackIsNotConfirmedEvenAfterAnotherReboot(boolean rebooted) {
    cluster.setAutoConfirmReboots(1L);
    takeBackup();
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.waitForFullReplication();
    crashProcesses(follower);
    client.appendBatches(3);
    crashProcesses(holder);
    restoreSnapshot(rebooted);
    cluster.startNode(follower);
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(5));
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofSeconds(5));

    AdminResponse.Failure failure = requestConfirmation(restarted.getNodeId());

    assertThat(failure.kind()).isEqualTo(AdminResponse.FailureKind.REFUSED);
    assertThat(failure.message()).contains("lacks writes");
    assertThat(getOutage().cause()).contains("were rolled back");
    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void invalidRequestConfirmsNoDisk() {
    holder.getMachine().losePower();
    cluster.restartAfterPowerLoss(List.of(restarted));
    cluster.runFor(ofSeconds(2));

    assertThat(requestConfirmation().message()).contains("nodes is empty");
    assertThat(requestConfirmation(restarted.getNodeId(), 99).message()).contains("99");
    assertThat(requestConfirmation(restarted.getNodeId(), holder.getNodeId()).message())
        .contains("Node %d is down".formatted(holder.getNodeId()));
    assertGroupServesOnlyAfterConfirmation(restarted);
  }

  @Test
  void delayedConfirmationDoesNotApplyToLaterProcess() {
    PeerFrames frames = PeerFrames.install(cluster.getNetwork());
    List<PeerFrames.Frame> confirmations =
        frames.recordFrames(frame -> frame.hasEndpoint("confirm-disk"));
    cluster.setAdminNode(follower);
    cluster.confirmDisks(List.of(restarted));
    takeBackup();
    crashProcesses(follower);
    client.appendBatches(3);
    crashProcesses(holder);
    restoreSnapshot(/* rebooted= */ true);
    cluster.startNode(restarted);
    cluster.startNode(follower);
    cluster.runFor(ofSeconds(2));

    frames.replayFrames(confirmations);

    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void settingConfirmsRebootsWithoutCatalogUntilItIsTurnedOff() {
    cluster.setAutoConfirmReboots(1L);
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    cluster.listNodes().stream().filter(node -> !node.equals(holder)).forEach(cluster::startNode);
    assertGroupServes();

    cluster.setAutoConfirmReboots(null);
    cluster.restartAfterPowerLoss(List.of(restarted));
    assertGroupServesOnlyAfterConfirmation(restarted);
  }

  @Test
  void snapshotFromBeforeSettingWasTurnedOffDoesNotVote() {
    cluster.setAutoConfirmReboots(1L);
    takeBackup();
    cluster.setAutoConfirmReboots(null);
    crashProcesses(follower);
    client.appendBatches(3);
    crashProcesses(holder);
    restoreSnapshot(/* rebooted= */ true);

    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void settingConfirmsRebootsBesideEmptyVoter() {
    cluster.setAutoConfirmReboots(1L);
    cluster.listNodes().forEach(node -> node.getMachine().losePower());
    holder.getMachine().getDataDisk().erase();
    cluster.listNodes().forEach(cluster::startNode);

    assertGroupServes();
  }

  @Test
  void settingDoesNotConfirmCopiedFiles() {
    cluster.setAutoConfirmReboots(1L);

    assertCopiedFilesDoNotVote();
  }

  private AdminResponse.Failure requestConfirmation(Integer... nodeIds) {
    return cluster.executeAdminRequest(
        new AdminRequest.ConfirmDisks(List.of(nodeIds)), AdminResponse.Failure.class);
  }

  private AdminResponse.Problem getOutage() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems()
        .stream()
        .filter(problem -> problem.cause().startsWith("No leader in group " + groupId))
        .findFirst()
        .orElseThrow();
  }

  private void assertGroupServesOnlyAfterConfirmation(SimulatedNode... nodes) {
    cluster.runFor(ofSeconds(20));
    assertThat(cluster.findLeader(groupId)).isNull();
    assertThat(getOutage().nextCommand())
        .isEqualTo(
            Stream.of(nodes)
                .map(node -> " " + node.getNodeId())
                .sorted()
                .collect(Collectors.joining("", "flotilla node confirm-disk", "")));

    assertThat(cluster.confirmDisks(List.of(nodes)).nodes())
        .hasSize(nodes.length)
        .allMatch(disk -> disk.groups().contains(groupId));
    assertGroupServes();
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
