package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lost voter of a recovered source is also a voter of the destination, which lacks history. */
class AcceptedLossTest extends RecoveredHistoryScenarioBase {
  @Test
  void recoveryDoesNotWaitForLostNode() {
    SimulatedNode lostNode = beginRecoveryWithoutSharedVoter();
    frames.stopDropping();

    assertThat(recoverGroups()).hasSize(1);

    retireNodeAndFinishMove(lostNode);
  }

  @Test
  void recoveryDoesNotWaitForLostNodeAfterCatalogElection() {
    SimulatedNode lostNode = beginRecoveryWithoutSharedVoter();
    List<SimulatedNode> followers = new ArrayList<>(cluster.listVoters(CATALOG));
    followers.remove(cluster.waitForLeader(CATALOG));
    cluster.transferLeadership(CATALOG, followers.getFirst());
    frames.stopDropping();
    assertThat(recoverGroups()).hasSize(1);
    retireNodeAndFinishMove(lostNode);
  }

  @Test
  void recoveryWaitsForLostNodeThatHasReturned() {
    SimulatedNode lostNode = beginRecoveryWithoutSharedVoter();
    cluster.startNode(lostNode);
    cluster.runFor(ofSeconds(2));
    crashNodes(List.of(lostNode));
    frames.stopDropping();

    cluster.runFor(ofSeconds(20));

    assertThat(getRecovery().awaitedGroups()).containsExactly(DESTINATION);
    retireNodeAndFinishMove(lostNode);
  }

  /** The reconciliation cannot finish before {@link PeerFrames#stopDropping}. */
  private SimulatedNode beginRecoveryWithoutSharedVoter() {
    SimulatedNode lostNode = addSourceVoterToDestination();
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    long survivingOffset = client.getEndOffset();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    loseMajorityAfter(
        cluster.listVoters(SOURCE),
        () -> {
          client.appendBatches(2);
          operationIds.add(activateMove(DESTINATION));
        });
    client.expectGap(survivingOffset, client.getEndOffset());
    assertThat(requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class).lostNodes())
        .contains(lostNode.getNodeId());
    frames.dropFrames(frame -> frame.hasEndpoint("find-segments"));
    return lostNode;
  }

  private void retireNodeAndFinishMove(SimulatedNode lostNode) {
    operationIds.add(
        cluster.submitOperation(new OperationSpec.RetireNodes(List.of(lostNode.getNodeId()))));
    assertThat(recoverGroups()).hasSize(1);
    finishMoves();
  }
}
