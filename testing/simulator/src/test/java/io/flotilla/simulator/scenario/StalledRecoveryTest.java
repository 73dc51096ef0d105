package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery ends although a node searches its segments slowly, or loses one meanwhile. */
final class StalledRecoveryTest extends RecoveredHistoryScenarioBase {
  @Test
  void outlastsSlowSearchOnVotersOfOwner() {
    long endOffset = loseSourceAfterCopyOfFirstBatch().getEndOffset();
    cluster.runFor(ofSeconds(10));
    delaySearches();

    recoverSlowly(SOURCE);

    client.expectGap(endOffset, client.getEndOffset());
    finishMoves();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithoutSegmentThatVanishesFromPeer(boolean searchesSlowly) {
    long endOffset = findPartition(SOURCE).getActiveSegment().capture().endOffset();
    SegmentId id = findPartition(SOURCE).getActiveSegment().getId();
    SimulatedNode peer = loseSegmentOnSurvivor();
    cluster.getDisk(peer.getNodeId()).loseFile(getStore(peer).findPath(id));
    getStore(peer).evictFromMemory(List.of(id), () -> {});
    if (searchesSlowly) {
      delaySearches();
    }

    recoverSlowly(SOURCE);

    resumePartitions();
    client.expectGap(id.baseOffset(), endOffset);
  }

  /** Leaves a learner without its open segment, and returns the only other replica's node. */
  private SimulatedNode loseSegmentOnSurvivor() {
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    cluster.submitReplacement(voters.get(1), learner);
    cluster.waitUntil(() -> cluster.isCaughtUp(learner, SOURCE));
    SegmentId id = findPartition(SOURCE).getActiveSegment().getId();
    cluster.runFor(CHECKPOINT_DURATION);
    voters.getLast().getMachine().crashProcess();
    cluster.transferLeadership(SOURCE, voters.get(1));
    cluster.runFor(ofMillis(500));
    String path = getStore(learner).findPath(id);
    crashNodes(List.of(voters.get(0), voters.get(1), learner));
    cluster.getDisk(learner.getNodeId()).loseFile(path);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    cluster.startNode(voters.getLast());
    cluster.startNode(learner);
    cluster.runFor(ofSeconds(3));
    assertThat(requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class).node())
        .isEqualTo(learner.getNodeId());
    frames.stopDropping();
    return voters.getLast();
  }

  private void delaySearches() {
    frames.delayFrames(
        frame -> frame.hasEndpoint(Recovery.FIND_SEGMENTS.name()),
        ofSeconds(3),
        cluster.getSimulation());
  }

  private void recoverSlowly(int groupId) {
    requestRecovery(groupId, false, AdminResponse.RecoveryPlan.class);
    cluster.runFor(ofMinutes(1));
    recoverGroups();
  }
}
