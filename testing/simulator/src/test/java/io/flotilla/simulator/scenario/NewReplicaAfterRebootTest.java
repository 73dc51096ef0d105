package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A node reboots between the creation of a group and that of its own replica. */
@ParameterizedClass(name = "seed={0} addedNodeCount={1}")
@CsvSource({"1,2", "2,2", "3,3", "4,3"})
final class NewReplicaAfterRebootTest {
  private static final int GROUP_ID = 2;

  @Parameter(0)
  long seed;

  @Parameter(1)
  int addedNodeCount;

  private ScenarioCluster cluster;
  private PeerFrames frames;
  private long resizeId;
  private SimulatedNode follower;
  private SimulatedNode restarted;
  private SimulatedNode holder;

  @BeforeEach
  void createGroupWithoutOneReplica() {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    cluster.addNodes(addedNodeCount);
    cluster.runFor(ofSeconds(3));
    follower = cluster.getNode(4);
    restarted = cluster.getNode(5);
    frames = PeerFrames.install(cluster.getNetwork());
    frames.dropFrames(
        frame -> frame.hasEndpoint("create-replica") && frame.isAddressedTo(restarted));
    resizeId = cluster.submitOperation(new OperationSpec.Resize(2, List.of()));
    List<SimulatedNode> voters = cluster.listVoters(GROUP_ID);
    assertThat(voters).contains(follower, restarted);
    holder =
        voters.stream()
            .filter(node -> !node.equals(follower) && !node.equals(restarted))
            .findFirst()
            .orElseThrow();
    cluster.runFor(ofSeconds(2));
  }

  @Test
  void groupServesAfterProcessRestart() {
    restarted.getMachine().crashProcess();
    createReplicaAfterLossOfHolder();

    assertThat(cluster.findLeader(GROUP_ID)).isNotNull();
  }

  @Test
  void groupWaitsForLostVoterAfterRebootUntilDiskIsConfirmed() {
    restarted.getMachine().losePower();
    createReplicaAfterLossOfHolder();
    assertHolderIsAwaited();

    cluster.confirmDisks(List.of(restarted));

    cluster.waitForLeader(GROUP_ID);
  }

  @Test
  void groupWaitsForLostVoterAfterReboot() {
    restarted.getMachine().losePower();
    createReplicaAfterLossOfHolder();

    assertHolderIsAwaited();
    holder.getMachine().getDataDisk().erase();
    holder.getMachine().getStateDisk().erase();
    cluster.startNode(holder);
    cluster.runFor(ofSeconds(10));
    assertHolderIsAwaited();

    cluster.confirmDisks(List.of(restarted));
    cluster.waitForFullReplication();
  }

  /** The disks equal those of {@link #groupWaitsForLostVoterAfterReboot}. */
  @Test
  void snapshotFromBeforeCreationDoesNotVote() {
    SimulatedMachine machine = restarted.getMachine();
    SimulatedDisk dataSnapshot = machine.getDataDisk().copy();
    SimulatedDisk stateSnapshot = machine.getStateDisk().copy();
    frames.stopDropping();
    cluster.waitForSuccess(resizeId);
    cluster.waitForSuccess(
        cluster.submitOperation(new OperationSpec.Move(List.of("events:0"), GROUP_ID)));
    cluster.isolateNode(follower);
    ScenarioClient client = cluster.getClient(0);
    client.appendBatches(3);
    holder.getMachine().losePower();
    machine.losePower();
    machine.getDataDisk().restoreFrom(dataSnapshot);
    machine.getStateDisk().restoreFrom(stateSnapshot);
    cluster.runFor(ofSeconds(1));
    cluster.getNetwork().heal();
    createReplicaAfterLossOfHolder();
    assertHolderIsAwaited();

    cluster.startNode(holder);
    cluster.waitForFullReplication();
    client.assertCompleteLog(client::findLeader);
  }

  private void createReplicaAfterLossOfHolder() {
    cluster.startNode(restarted);
    cluster.runFor(ofSeconds(1));
    holder.getMachine().losePower();
    frames.stopDropping();
    cluster.runFor(ofSeconds(30));
  }

  private void assertHolderIsAwaited() {
    assertThat(cluster.findLeader(GROUP_ID)).isNull();
    assertThat(restarted.listAwaitedNodeIds(GROUP_ID)).containsExactly(holder.getNodeId());
  }
}
