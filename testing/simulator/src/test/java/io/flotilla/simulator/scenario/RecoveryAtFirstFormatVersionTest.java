package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Adds the scenarios that need nodes whose reports name no release, like those of 0.1. */
class RecoveryAtFirstFormatVersionTest extends PendingUpgradeScenarioBase {
  @Override
  int getFormatVersion() {
    return FormatVersion.FIRST;
  }

  @Test
  void reportsNodeWithPreviousReleaseUntilItIsUpgraded() {
    SimulatedNode node = cluster.listVoters(SOURCE).getFirst();
    finishUpgradeWithout(List.of(node));
    cluster.startNode(node);
    cluster.runFor(ofSeconds(10));
    client.appendBatches(3);

    assertThat(listProblemCauses())
        .anyMatch(cause -> cause.startsWith("Node %d runs a release".formatted(node.getNodeId())));

    frames.stopDropping();
    cluster.runFor(ofSeconds(10));
    assertThat(listProblemCauses()).isEmpty();
  }

  @Test
  void placesNoReplicaOnNodeWithPreviousRelease() {
    SimulatedNode outdated = cluster.addNodes(1).getFirst();
    finishUpgradeWithout(List.of(outdated));
    cluster.startNode(outdated);
    cluster.runFor(ofSeconds(10));

    cluster.waitForSuccess(
        cluster.submitOperation(
            new OperationSpec.RetireNodes(List.of(cluster.listVoterNodeIds(SOURCE).getFirst()))));

    assertThat(cluster.listVoterNodeIds(SOURCE)).doesNotContain(outdated.getNodeId());
    frames.stopDropping();
  }

  @Test
  void sendsReadableDeletionToLostMembersWithPreviousRelease() {
    List<SimulatedNode> majority = cluster.listVoters(SOURCE).subList(0, 2);
    cluster.runFor(ofSeconds(1));
    finishUpgradeWithout(majority);
    recoverGroups(SOURCE);
    resumePartitions();
    waitForVoters(SOURCE);
    List<PeerFrames.Frame> deletions =
        frames.recordFrames(
            frame ->
                frame.hasEndpoint("delete-replica")
                    && frame.getFormatVersion() == FormatVersion.FIRST);

    majority.forEach(cluster::startNode);
    cluster.runFor(ofSeconds(10));

    // Release 0.1 obeys it. These nodes run the current one, which first needs the new topology.
    assertThat(majority)
        .allMatch(node -> deletions.stream().anyMatch(frame -> frame.isAddressedTo(node)));
    frames.stopDropping();
  }
}
