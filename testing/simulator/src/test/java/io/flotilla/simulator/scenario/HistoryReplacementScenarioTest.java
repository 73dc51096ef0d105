package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.RecoveredHistoryScenarioBase.THIRD_GROUP;
import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No concurrent or delayed step deletes a segment that a recovery has put into a history. */
class HistoryReplacementScenarioTest extends RecoveryScenarioBase {
  private long moveOperationId;

  @Test
  void defersReplacementOfOnlyVoterWithHistoryOfLostHolder() {
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    SimulatedNode voter = selectFollowerOfDestination();
    loseSourceAfterCopyTo(voter);

    long operationId = cluster.submitReplacement(voter, spare);
    cluster.runFor(ofSeconds(8));

    assertThat(cluster.listVoters(DESTINATION)).contains(voter);
    assertThat(cluster.getOperation(operationId).blockedReason()).contains("only copy");
    assertThat(recoverGroups(SOURCE)).isEmpty();
    finishMove();
    cluster.waitForSuccess(operationId);
    assertLocalCopyIsComplete(spare, DESTINATION);
  }

  @Test
  void ignoresHistoryFromVoterThatWasRemovedAfterSurvey() {
    SimulatedNode spare = cluster.addNodes(1).getFirst();
    SimulatedNode voter = selectFollowerOfDestination();
    List<PeerFrames.Frame> promotions = dropPromotions();
    cluster.submitReplacement(voter, spare);
    cluster.waitUntil(() -> cluster.isCaughtUp(spare, DESTINATION) && !promotions.isEmpty());
    loseSourceAfterCopyTo(voter);
    List<PeerFrames.Frame> replacements = beginRecoveryWithoutHistoryReplacement();

    frames.stopDropping();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    dropHistoryReplacements();
    frames.replayFrames(promotions);
    cluster.waitUntil(() -> ScenarioCluster.findReplica(voter, DESTINATION) == null);
    cluster.runFor(ofSeconds(1));
    frames.stopDropping();
    frames.replayFrames(replacements);
    recoverGroups();
    finishMove();

    client.expectGap(0, client.getEndOffset());
  }

  @Test
  void ignoresDelayedHistoryReplacementAfterLaterOne() {
    SimulatedNode voter = selectFollowerOfDestination();
    loseSourceAfterCopyTo(voter);
    dropPromotions();
    crashNodes(List.of(voter));
    cluster.runFor(ofSeconds(3));
    long retirementId = submitPausedRetirement(voter);
    List<PeerFrames.Frame> emptyReplacements =
        List.copyOf(beginRecoveryWithoutHistoryReplacement());
    cluster.cancelOperation(retirementId);
    cluster.startNode(voter);
    cluster.runFor(ofSeconds(8));
    frames.stopDropping();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    assertThat(recoverGroups()).isEmpty();

    frames.replayFrames(emptyReplacements);
    cluster.runFor(ofSeconds(1));

    client.assertCompleteLog(client::findLeader);
    finishMove();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresReleaseThatHealthyGroupQueuedBeforeRecovery(boolean recoversHolder) {
    List<SimulatedNode> holders = cluster.listVoters(SOURCE);
    frames.dropFrames(
        frame ->
            frame.hasCommand(GroupCommand.ReleaseRange.class)
                && holders.stream().anyMatch(frame::isAddressedTo));
    activateMove(THIRD_GROUP);
    cluster.waitUntil(() -> findPartition(THIRD_GROUP).getRemoteHistory().isEmpty());
    moveOperationId = activateMove(DESTINATION);
    cluster.runFor(ofSeconds(3));
    assertThat(getState(THIRD_GROUP).getMoveTable().getHeldCopies()).isEmpty();
    crashNodes(cluster.listVoters(DESTINATION));

    if (recoversHolder) {
      crashNodes(holders.subList(0, 2));
      frames.stopDropping();
      requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
      cluster.runFor(ofSeconds(5));
    }
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    recoverGroups(DESTINATION);
    frames.stopDropping();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    cluster.runFor(CHECKPOINT_DURATION);

    client.assertCompleteLog(client::findLeader);
    client.changeProducerId();
    finishMove();
  }

  private SimulatedNode selectFollowerOfDestination() {
    SimulatedNode leader = cluster.waitForLeader(DESTINATION);
    return cluster.listVoters(DESTINATION).stream()
        .filter(voter -> !voter.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  /** Afterwards only {@code voter} has the history, and no other node receives segment bytes. */
  private void loseSourceAfterCopyTo(SimulatedNode voter) {
    List<SimulatedNode> holders = cluster.listVoters(SOURCE);
    frames.dropFrames(frame -> frame.isSegmentChunk() && !frame.isAddressedTo(voter));
    moveOperationId = activateMove(DESTINATION);
    cluster.runFor(ofSeconds(2));
    crashNodes(holders);
    cluster.runFor(ofSeconds(3));
  }

  /** Returns the dropped requests to replace the history. Further ones are dropped too. */
  private List<PeerFrames.Frame> beginRecoveryWithoutHistoryReplacement() {
    List<PeerFrames.Frame> requests = dropHistoryReplacements();
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    cluster.waitUntil(() -> !requests.isEmpty());
    return requests;
  }

  private List<PeerFrames.Frame> dropHistoryReplacements() {
    return frames.dropFrames(
        frame ->
            frame.findGroupRequest() instanceof GroupRequest.Reconcile reconcile
                && reconcile.step() instanceof Recovery.Step.ReplaceHistories);
  }

  private List<PeerFrames.Frame> dropPromotions() {
    return frames.dropFrames(
        frame -> frame.findGroupRequest() instanceof GroupRequest.ReplaceVoter);
  }

  private void finishMove() {
    resumePartitions();
    frames.stopDropping();
    cluster.waitForSuccess(moveOperationId);
  }
}
