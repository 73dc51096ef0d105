package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.Lifecycle;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks of which neither the node's own machine nor the running voters have any evidence. */
@ParameterizedClass(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4})
final class UnnoticedRollbackTest {
  @Parameter long seed;

  private ScenarioCluster cluster;
  private ScenarioClient client;
  private PeerFrames frames;
  private int groupId;
  private SimulatedNode holder;
  private SimulatedNode restored;
  private SimulatedNode follower;

  @Test
  void catalogVotersExposeFormerMachine() {
    createCluster(6);
    returnToFormerMachine();
    cluster.runFor(ofSeconds(30));

    assertNoLeaderUntilHolderReturns();
  }

  /** The voter has started as current, so it has not waited for the holder. */
  @Test
  void lateStartCounterSuspendsActiveVoter() {
    createCluster(6);
    returnToFormerMachine();
    frames.dropFrames(frame -> frame.hasEndpoint("register-start"));
    cluster.waitUntil(() -> getLifecycle() == Lifecycle.ACTIVE);

    frames.stopDropping();
    // An election before the next registration is the known loss without an answering catalog.
    frames.dropFrames(frame -> frame.isAddressedTo(follower));
    cluster.runFor(ofMillis(200));
    frames.stopDropping();
    cluster.runFor(ofSeconds(30));

    assertNoLeaderUntilHolderReturns();
  }

  @Test
  void formerMachineWaitsForErasedHolderAfterReboot() {
    createCluster(6);
    returnToFormerMachine();
    holder.getMachine().getDataDisk().erase();
    frames.dropFrames(frame -> frame.hasEndpoint("register-start") && isAddressedToNonVoter(frame));
    cluster.restartAfterPowerLoss(List.of(restored));
    cluster.startNode(holder);
    cluster.runFor(ofSeconds(10));

    assertThat(getLifecycle()).isEqualTo(Lifecycle.STARTING);
  }

  /** Expected failure: only the holder has stored the start on the new machine. */
  @Test
  void formerMachineVotesIfNoRunningNodeHasHeardOfMove() {
    createCluster(3);
    returnToFormerMachine();

    expectLeaderWithoutAppends();
  }

  /** Expected failure: the volatile marker returns with the disks. */
  @Test
  void memorySnapshotVotesWithoutHolder() {
    createCluster(3);
    var snapshots = new MemorySnapshots(List.of(restored));
    follower.getMachine().crashProcess();
    client.appendBatches(3);
    holder.getMachine().crashProcess();
    snapshots.restoreNodes(cluster);
    cluster.startNode(follower);

    expectLeaderWithoutAppends();
  }

  /** Expected failure: each disk equals that of a power failure at the time of its snapshot. */
  @Test
  void blockSnapshotsOfAllVotersVerifyEachOther() {
    createCluster(3);
    var snapshots = new MemorySnapshots(cluster.listNodes());
    client.appendBatches(3);
    snapshots.restoreNodes(cluster);
    cluster.restartAfterPowerLoss(cluster.listNodes());

    expectLeaderWithoutAppends();
  }

  @Test
  void catalogStopsGroupThatLacksReportedCommit() {
    createCluster(6);
    List<SimulatedNode> voters = cluster.listVoters(groupId);
    var snapshots = new MemorySnapshots(voters);
    client.appendBatches(3);
    cluster.runFor(ofSeconds(2));
    snapshots.restoreNodes(cluster);
    cluster.restartAfterPowerLoss(voters);
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.findLeader(groupId)).isNull();
    assertThat(voters).allMatch(voter -> ScenarioCluster.findReplica(voter, groupId).isClosed());
  }

  /** Expected failure: the follower was down when the setting was turned off. */
  @Test
  void snapshotWithRebootSettingVotesBesideVoterThatMissedItsEnd() {
    createCluster(3);
    cluster.setAutoConfirmReboots(1L);
    var snapshots = new MemorySnapshots(List.of(restored));
    follower.getMachine().crashProcess();
    cluster.setAutoConfirmReboots(null);
    client.appendBatches(3);
    holder.getMachine().crashProcess();
    snapshots.restoreNodes(cluster);
    cluster.restartAfterPowerLoss(List.of(restored, follower));

    expectLeaderWithoutAppends();
  }

  @Test
  void leaderThatIsKilledDirectlyAfterCommitExportsAppendThatGroupHasLost() {
    overwriteLastCommitOfHolder(SimulatedMachine::crashProcess);

    assertThat(hasExport(holder)).isTrue();
  }

  /** The holder's disk equals one with an append that never committed. */
  @Test
  void leaderThatLosesPowerDirectlyAfterCommitKeepsAppendThatGroupHasLost() {
    overwriteLastCommitOfHolder(SimulatedMachine::losePower);

    assertThat(hasCopyOfLastBatch(holder)).isTrue();
  }

  @Test
  void holderThatReturnsAfterItsReplacementKeepsAppendThatGroupHasLost() {
    loseLastCommitOfHolder(SimulatedMachine::losePower);
    cluster.setAdminNode(follower);
    cluster.waitForSuccess(cluster.submitReplacement(holder, cluster.addNodes(1).getFirst()));
    cluster.startNode(holder);
    cluster.runFor(ofSeconds(10));

    assertThat(hasCopyOfLastBatch(holder)).isTrue();
  }

  @Test
  void holderThatNeedsSnapshotKeepsAppendThatGroupHasLost() {
    loseLastCommitOfHolder(SimulatedMachine::losePower);
    // A restart drops the entries that a manifest includes.
    cluster.runFor(ofNanos(2 * cluster.getTuning().checkpointIntervalNanos()));
    List.of(restored, follower).forEach(node -> node.getMachine().crashProcess());
    List.of(restored, follower).forEach(cluster::startNode);
    cluster.waitForLeader(groupId);
    long snapshotCount = cluster.getEventCount("Installed a snapshot");
    cluster.startNode(holder);
    cluster.waitForFullReplication();

    assertThat(cluster.getEventCount("Installed a snapshot")).isGreaterThan(snapshotCount);
    assertThat(hasCopyOfLastBatch(holder)).isTrue();
  }

  /** Expected failure: the follower's state equals one with an append that never committed. */
  @Test
  void followerThatHasNotHeardCommitIsOverwritten() {
    createCluster(3);
    cluster.transferLeadership(groupId, restored);
    cluster.runFor(ofSeconds(1));
    var snapshots = new MemorySnapshots(List.of(restored));
    follower.getMachine().crashProcess();
    client.appendBatches(1);
    cluster.isolateNode(holder);
    snapshots.restoreNodes(cluster);
    cluster.startNode(follower);
    cluster.runFor(ofSeconds(5));
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(10));

    ExpectedFailure.abortIfPromiseHeld(hasExport(holder) || hasCopyOfLastBatch(holder));
  }

  @Test
  void leaderThatLosesPowerDirectlyAfterCommitSavesNothingThatGroupHasKept() {
    createCluster(3);
    SimulatedNode leader = cluster.findLeader(groupId);
    client.appendBatches(1);
    cluster.restartAfterPowerLoss(List.of(leader));
    cluster.waitForFullReplication();

    assertThat(listCopies(leader)).isEmpty();
  }

  private void overwriteLastCommitOfHolder(Consumer<SimulatedMachine> fault) {
    loseLastCommitOfHolder(fault);
    cluster.startNode(holder);
    cluster.runFor(ofSeconds(10));
  }

  /** The operator confirms a snapshot, so that the group continues without the holder's append. */
  private void loseLastCommitOfHolder(Consumer<SimulatedMachine> fault) {
    createCluster(3);
    var snapshots = new MemorySnapshots(List.of(restored));
    follower.getMachine().crashProcess();
    client.appendBatches(1);
    fault.accept(holder.getMachine());
    snapshots.restoreNodes(cluster);
    cluster.restartAfterPowerLoss(List.of(restored));
    cluster.startNode(follower);
    cluster.confirmDisks(List.of(restored));
    cluster.waitForLeader(groupId);
  }

  private boolean hasCopyOfLastBatch(SimulatedNode node) {
    return listCopies(node).stream()
        .anyMatch(path -> path.startsWith("overwritten/" + client.getPartitionId() + "-"));
  }

  private static List<String> listCopies(SimulatedNode node) {
    return node.getMachine().getDataDisk().listAllFiles().stream()
        .filter(path -> path.startsWith("overwritten/"))
        .toList();
  }

  private static boolean hasExport(SimulatedNode node) {
    return node.getMachine().getDataDisk().listAllFiles().stream()
        .anyMatch(path -> path.matches("diverged/group-1-.*[.]log"));
  }

  private void createCluster(int nodeCount) {
    cluster = ScenarioCluster.createWithTopic(seed, nodeCount, nodeCount / 3);
    frames = PeerFrames.install(cluster.getNetwork());
    groupId = nodeCount == 3 ? 1 : cluster.findGroupWithoutCatalogMajority();
    client = cluster.getClient(groupId - 1);
    client.appendBatches(5);
    cluster.runFor(ofSeconds(3));
    List<SimulatedNode> voters = cluster.listVoters(groupId);
    holder = voters.get(0);
    restored = voters.get(1);
    follower = voters.get(2);
  }

  /** The follower is down throughout the run on the new machine. The holder stays down. */
  private void returnToFormerMachine() {
    follower.getMachine().crashProcess();
    restored.getMachine().crashProcess();
    var formerMachine = new MemorySnapshots(List.of(restored));
    cluster.restartAfterPowerLoss(List.of(restored));
    cluster.runFor(ofSeconds(3));
    cluster.setAdminNode(holder);
    cluster.confirmDisks(List.of(restored));
    client.appendBatches(3);
    holder.getMachine().crashProcess();
    formerMachine.restoreNodes(cluster);
    cluster.startNode(follower);
  }

  private boolean isAddressedToNonVoter(PeerFrames.Frame frame) {
    return cluster.listNodes().stream()
        .filter(node -> !List.of(holder, restored, follower).contains(node))
        .anyMatch(frame::isAddressedTo);
  }

  private Lifecycle getLifecycle() {
    var status = restored.getReplicaStatuses().get(groupId);
    return status == null ? null : status.lifecycle();
  }

  private void expectLeaderWithoutAppends() {
    cluster.runFor(ofSeconds(30));
    SimulatedNode leader = cluster.findLeader(groupId);
    ExpectedFailure.abortIfPromiseHeld(
        leader == null
            || ScenarioCluster.getState(leader, groupId)
                    .findPartition(client.getPartitionId())
                    .getEndOffset()
                >= client.getEndOffset());
  }

  private void assertNoLeaderUntilHolderReturns() {
    assertThat(cluster.findLeader(groupId)).isNull();
    assertThat(restored.listAwaitedNodeIds(groupId)).containsExactly(holder.getNodeId());
    cluster.startNode(holder);
    cluster.waitForFullReplication();
    client.assertCompleteLog(client::findLeader);
  }
}
