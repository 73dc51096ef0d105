package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.Lifecycle;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A witness exposes a rollback only after the restored voter has become active. */
@ParameterizedClass(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4})
final class LateWitnessTest {
  private static final int GROUP_ID = 1;
  private static final String ROLLBACK_EVENT =
      "A witness knows of writes that the data directory lacks, so its replicas vote only after"
          + " they have caught up with the other voters";

  @Parameter long seed;

  private ScenarioCluster cluster;
  private ScenarioClient client;
  private PeerFrames frames;
  private SimulatedNode holder;
  private SimulatedNode restored;
  private SimulatedNode follower;
  private SimulatedMachine machine;
  private SimulatedDisk dataSnapshot;
  private SimulatedDisk stateSnapshot;

  @BeforeEach
  void createClusterAndSnapshot() {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    frames = PeerFrames.install(cluster.getNetwork());
    client = cluster.getClient(0);
    client.appendBatches(5);
    cluster.runFor(ofSeconds(3));
    List<SimulatedNode> voters = cluster.listVoters(GROUP_ID);
    holder = voters.get(0);
    restored = voters.get(1);
    follower = voters.get(2);
    machine = restored.getMachine();
    dataSnapshot = machine.getDataDisk().copy();
    stateSnapshot = machine.getStateDisk().copy();
  }

  @Test
  void lateReportOfLostWritesDoesNotSuspendVerifiedVoter() {
    restoreSnapshotAndCatchUp();
    deliverObservations();
    holder.getMachine().losePower();
    cluster.runFor(ofSeconds(30));

    assertThat(cluster.findLeader(GROUP_ID)).isNotNull();
    machine.crashProcess();
    cluster.startNode(restored);
    client.appendBatches(1);
    client.assertCompleteLog(client::findLeader);
  }

  /** Expected failure: asserts the outage of a known issue in the README. */
  @Test
  void lateReportOfLostStartSuspendsVerifiedVoter() {
    machine.crashProcess();
    cluster.startNode(restored);
    restoreSnapshotAndCatchUp();
    deliverObservations();
    holder.getMachine().losePower();
    cluster.runFor(ofSeconds(30));

    ExpectedFailure.abortIfPromiseHeld(cluster.findLeader(GROUP_ID) != null);
    assertNoLeaderUntilHolderReturns();
  }

  /** The volatile marker matches, so the voter has not waited for the holder. */
  @Test
  void lateReportSuspendsVoterThatStartedAsCurrent() {
    var snapshots = new MemorySnapshots(List.of(restored));
    appendWithoutFollower();
    holder.getMachine().losePower();
    snapshots.restoreNodes(cluster, frames);
    waitForCatchUp();
    frames.stopDropping();
    frames.dropFrames(
        frame -> !frame.hasEndpoint("get-run-observations") && !frame.hasEndpoint("report-run"));
    cluster.getNetwork().heal();
    cluster.waitUntil(() -> cluster.getEventCount(ROLLBACK_EVENT) > 0);
    frames.stopDropping();
    cluster.runFor(ofSeconds(30));

    assertNoLeaderUntilHolderReturns();
  }

  /** Only a disk without a known rollback may continue without a voter that is reported as lost. */
  @Test
  void lateReportSuspendsVoterThatExcusedLostVoter() {
    restoreSnapshot();
    holder.getMachine().crashProcess();
    holder.getMachine().getDataDisk().erase();
    frames.dropFrames(frame -> frame.hasEndpoint("create-replica"));
    cluster.listNodes().forEach(cluster::startNode);
    waitForCatchUp();
    deliverObservations();

    assertThat(restored.getReplicaStatuses().get(GROUP_ID).lifecycle())
        .isEqualTo(Lifecycle.STARTING);
  }

  private void appendWithoutFollower() {
    frames.dropFrames(frame -> frame.isAddressedTo(follower) && !frame.hasEndpoint("report-run"));
    client.appendBatches(3);
    cluster.runFor(ofSeconds(2));
    cluster.isolateNode(follower);
  }

  /** Also replaces the leaders, which would detect the rollback by their match indexes. */
  private void restoreSnapshot() {
    client.appendBatches(3);
    cluster.runFor(ofSeconds(2));
    machine.losePower();
    cluster.runFor(ofSeconds(1));
    cluster.isolateNode(holder);
    cluster.runFor(ofSeconds(4));
    cluster.getNetwork().heal();
    client.appendBatches(1);
    machine.getDataDisk().restoreFrom(dataSnapshot);
    machine.getStateDisk().restoreFrom(stateSnapshot);
    frames.dropFrames(frame -> frame.hasEndpoint("get-run-observations"));
  }

  private void restoreSnapshotAndCatchUp() {
    restoreSnapshot();
    cluster.startNode(restored);
    cluster.waitForFullReplication();
    cluster.waitUntil(restored::isRunningOnConfirmedDisk);
    cluster.transferLeadership(GROUP_ID, holder);
  }

  private void waitForCatchUp() {
    cluster.runFor(ofSeconds(5));
    assertThat(restored.findNode().getDiskVerifier().listAwaitedNodes(GROUP_ID)).isEmpty();
    assertThat(restored.isRunningOnConfirmedDisk()).isTrue();
  }

  private void deliverObservations() {
    assertThat(cluster.getEventCount(ROLLBACK_EVENT)).isZero();
    frames.stopDropping();
    cluster.waitUntil(() -> cluster.getEventCount(ROLLBACK_EVENT) > 0);
  }

  private void assertNoLeaderUntilHolderReturns() {
    assertThat(cluster.findLeader(GROUP_ID)).isNull();
    assertThat(restored.findNode().getDiskVerifier().listAwaitedNodes(GROUP_ID))
        .containsExactly(holder.getNodeId());
    cluster.startNode(holder);
    cluster.waitForFullReplication();
    client.assertCompleteLog(client::findLeader);
  }
}
