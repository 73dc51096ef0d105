package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.raft.Member;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replacement of a voter by a replica on the same node costs the group no usable voter. */
final class InPlaceRepairTest extends ScenarioBase {
  private static final int NEW_GROUP_ID = 4;

  @Override
  int getFormatVersion() {
    return FormatVersion.MIN_RUNNING;
  }

  @ParameterizedTest(name = "upgraded={0}")
  @ValueSource(booleans = {false, true})
  void replayedDeletionKeepsVoterThatHasCaughtUp(boolean upgraded) {
    List<Member> expected = cluster.getConfiguration(SOURCE).voters();
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    SimulatedNode restored = cluster.listVoters(SOURCE).getLast();
    List<PeerFrames.Frame> deletions =
        frames.dropFrames(frame -> frame.hasEndpoint(ControlEndpoints.DELETE_REPLICA.name()));
    rollBackDisk(restored);
    cluster.waitUntil(() -> !deletions.isEmpty());
    cluster.runFor(ofMillis(100));
    restored.getMachine().crashProcess();
    leader.getMachine().crashProcess();
    cluster.startNode(leader);
    cluster.runFor(ofMillis(100));
    cluster.startNode(restored);
    cluster.waitForFullReplication();
    cluster.waitUntil(restored::isRunningOnConfirmedDisk);
    if (upgraded) {
      cluster.finishUpgrade(List.of());
    }

    frames.stopDropping();
    frames.replayFrames(deletions);
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.getConfiguration(SOURCE).listMembers()).isEqualTo(expected);
  }

  @Test
  void initialVoterWhoseCreationWasDelayedVotesAfterLossOfLeader() {
    SimulatedNode lateNode = delayCreationUntilRepairBegins();
    cluster.waitUntil(() -> cluster.isCaughtUp(lateNode, NEW_GROUP_ID));

    cluster.waitForLeader(NEW_GROUP_ID).getMachine().losePower();

    assertThat(cluster.measureDuration(() -> cluster.waitForLeader(NEW_GROUP_ID)))
        .isLessThan(MAX_PAUSE);
  }

  @Test
  void repairDeletesNoVoterThatLeaderHasNotFoundRegressed() {
    SimulatedNode lateNode = delayCreationUntilRepairBegins();
    List<Member> expected = cluster.getConfiguration(NEW_GROUP_ID).voters();
    // The controller abandons the repair once the voter answers its leader.
    frames.dropFrames(
        frame ->
            (frame.hasEndpoint("raft-control") || frame.hasEndpoint("raft-replication"))
                && frame.isAddressedTo(lateNode));
    cluster.runFor(ofSeconds(3));

    frames.stopDropping();
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.getConfiguration(NEW_GROUP_ID).listMembers()).isEqualTo(expected);
  }

  /** Adds a group, and returns the node of the initial voter that does not exist yet. */
  private SimulatedNode delayCreationUntilRepairBegins() {
    SimulatedNode lateNode = cluster.addNodes(3).getLast();
    frames.dropFrames(
        frame ->
            frame.hasEndpoint(ControlEndpoints.CREATE_REPLICA.name())
                && frame.isAddressedTo(lateNode));
    cluster.submitOperation(new OperationSpec.Resize(NEW_GROUP_ID, List.of()));
    cluster.runFor(ofSeconds(3));
    var leader = ScenarioCluster.findReplica(cluster.waitForLeader(NEW_GROUP_ID), NEW_GROUP_ID);
    cluster.waitUntil(() -> !leader.getAppliedConfiguration().learners().isEmpty());
    frames.stopDropping();
    return lateNode;
  }

  private void rollBackDisk(SimulatedNode node) {
    SimulatedDisk backup = node.getMachine().getDataDisk().copy();
    client.appendBatches(3);
    cluster.runFor(ofMillis(100));
    node.getMachine().losePower();
    node.getMachine().getDataDisk().restoreFrom(backup);
    node.getMachine().getStateDisk().erase();
    cluster.startNode(node);
  }
}
