package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.Retention;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.storage.segment.SegmentStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery keeps the copies of history that other replicas than the survivor have. */
class SurvivingCopyScenarioTest extends RecoveredHistoryScenarioBase {
  @Test
  void keepsHistoryOfHealthyHolderInChainOfMoves() {
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    frames.dropFrames(frame -> frame.isSegmentChunk() && !frame.isAddressedTo(voters.getLast()));
    activateMove(DESTINATION);
    cluster.runFor(ofSeconds(3));
    loseMajorityAfter(voters, () -> operationIds.add(activateMove(THIRD_GROUP)));

    assertThat(recoverGroups(DESTINATION)).hasSize(1);
    cluster.runFor(CHECKPOINT_DURATION);

    client.assertCompleteLog(client::findLeader);
    finishMoves();
  }

  @Test
  void keepsCopiedHistoryOfPartitionThatTheReplaySeals() {
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    SimulatedNode survivor = voters.get(1);
    frames.dropFrames(frame -> frame.isSegmentChunk() && !frame.isAddressedTo(survivor));
    activateMove(DESTINATION);
    client.appendBatches(3);
    cluster.runFor(ofSeconds(3));
    assertThat(findPartition(DESTINATION).getRemoteHistory()).isNotEmpty();
    List<SimulatedNode> holderNodes = cluster.listVoters(SOURCE);
    voters.getLast().getMachine().crashProcess();
    submitMove(THIRD_GROUP);
    cluster.waitUntil(() -> hasUnappliedSeal(survivor));
    voters.getFirst().getMachine().crashProcess();
    crashNodes(holderNodes);
    frames.stopDropping();
    assertThat(hasUnappliedSeal(survivor)).isTrue();

    recoverGroups(SOURCE, DESTINATION);
    cluster.runFor(CHECKPOINT_DURATION);

    assertThat(getRecovery().lostOffsets()).isEmpty();
    client.assertCompleteLog(client::findLeader);
    resumePartitions();
  }

  @Test
  void keepsHistoryWhoseAdoptionTheSurvivorMissed() {
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    frames.dropFrames(frame -> frame.isSegmentChunk() && frame.isAddressedTo(voters.get(1)));
    activateMove(DESTINATION);
    cluster.runFor(ofSeconds(3));
    loseMajorityAfter(
        voters,
        () -> {
          frames.stopDropping();
          cluster.runFor(ofSeconds(5));
          assertThat(getState(SOURCE).isDrained()).isTrue();
          frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
          operationIds.add(activateMove(THIRD_GROUP));
        });

    recoverGroups(DESTINATION);
    cluster.runFor(CHECKPOINT_DURATION);

    client.assertCompleteLog(client::findLeader);
    finishMoves();
  }

  @Test
  void keepsHistoryThatExpiresOnlyForOutdatedOwner() {
    movePartition(THIRD_GROUP);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    activateMove(DESTINATION);
    client.appendBatches(3);
    List<SimulatedNode> ownerNodes = cluster.listVoters(SOURCE);
    loseMajorityAfter(
        cluster.listVoters(DESTINATION), () -> operationIds.add(activateMove(SOURCE)));
    crashNodes(ownerNodes);

    requestRecovery(DESTINATION, false, AdminResponse.RecoveryPlan.class);
    setRetentionMillis(1_000);
    cluster.runFor(ofSeconds(30));
    setRetentionMillis(Retention.UNLIMITED);
    ownerNodes.forEach(cluster::startNode);
    recoverGroups();
    cluster.runFor(CHECKPOINT_DURATION);

    client.assertCompleteLog(client::findLeader);
    finishMoves();
  }

  @Test
  void keepsHistoryThatOnlyVotersOfOwnerHave() {
    SimulatedNode slowVoter = cluster.listVoters(DESTINATION).getLast();
    loseMajorityAfter(
        cluster.listVoters(SOURCE),
        () -> {
          client.appendBatches(1);
          frames.dropFrames(frame -> frame.isSegmentChunk() && frame.isAddressedTo(slowVoter));
          operationIds.add(activateMove(DESTINATION));
          cluster.runFor(ofSeconds(2));
        });

    List<String> listedPartitions = recoverGroups(SOURCE);
    resumePartitions();

    assertThat(findPartition(DESTINATION).getStartOffset()).isZero();
    assertThat(listedPartitions).isEmpty();
    finishMoves();
    assertLocalCopyIsComplete(slowVoter, DESTINATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsHistoryOfOutdatedVoterThatSurvivingLearnerLacks(boolean restartsLearner) {
    SimulatedNode learner = cluster.addNodes(1).getFirst();
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    activateMove(DESTINATION);
    cluster.submitReplacement(voters.getFirst(), learner);
    cluster.waitUntil(() -> cluster.isCaughtUp(learner, DESTINATION));
    frames.stopDropping();
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    frames.dropFrames(frame -> frame.isSegmentChunk() && frame.isAddressedTo(learner));
    cluster.runFor(ofSeconds(5));
    assertThat(getState(SOURCE).isDrained()).isTrue();
    loseMajorityAfter(
        voters,
        () -> {
          client.appendBatches(1);
          cluster.runFor(ofMillis(500));
        });
    if (restartsLearner) {
      crashNodes(List.of(learner));
      cluster.startNode(learner);
      cluster.runFor(ofSeconds(1));
    }

    assertThat(requestRecovery(DESTINATION, false, AdminResponse.RecoveryPlan.class).node())
        .isEqualTo(learner.getNodeId());
    cluster.runFor(ofSeconds(8));
    frames.stopDropping();
    recoverGroups();
    resumePartitions();

    assertThat(findPartition(DESTINATION).getStartOffset()).isZero();
    client.assertCompleteLog(client::findLeader);
  }

  @Test
  void ignoresCorruptionReportWithExtentOfLostMember() {
    SimulatedNode returning = addSourceVoterToDestination();
    SegmentExtent lostExtent = loseAppendsOn(returning, 2);
    client.appendBatches(30);
    activateMove(DESTINATION);
    SimulatedNode leader = cluster.waitForLeader(DESTINATION);
    cluster.runFor(ofSeconds(1));
    reconnectWithoutCatalog(returning);
    byte[] expectedBytes = readSegmentFile(leader, lostExtent.id());

    getStore(leader).reportCorruption(lostExtent);
    cluster.runFor(ofSeconds(3));

    assertThat(readSegmentFile(leader, lostExtent.id())).isNotEmpty().isEqualTo(expectedBytes);
    crashNodes(List.of(returning));
  }

  @Test
  void suspendedGroupAnswersRepeatedActivationWithoutRoute() {
    List<SimulatedNode> sources = cluster.listVoters(SOURCE);
    List<PeerFrames.Frame> activations =
        frames.recordFrames(frame -> frame.hasCommand(GroupCommand.Activate.class));
    frames.dropFrames(
        frame ->
            !activations.isEmpty()
                && frame.hasEndpoint("raft-replication")
                && sources.stream().anyMatch(frame::isAddressedTo));
    operationIds.add(activateMove(DESTINATION));
    cluster.runFor(ofMillis(50));
    crashNodes(sources);
    frames.stopDropping();
    loseMajorityAfter(
        cluster.listVoters(DESTINATION), () -> operationIds.add(activateMove(THIRD_GROUP)));
    requestRecovery(DESTINATION, false, AdminResponse.RecoveryPlan.class);

    // The source has not committed the confirmation, so it delivers its seal again.
    sources.subList(1, 3).forEach(cluster::startNode);
    recoverGroups();
    cluster.startNode(sources.getFirst());

    assertThat(client.findLeader().getNodeId())
        .isEqualTo(cluster.waitForLeader(THIRD_GROUP).getNodeId());
    finishMoves();
  }

  private static boolean hasUnappliedSeal(SimulatedNode node) {
    return SegmentReferences.listControlCommands(
            ScenarioCluster.findReplica(node, DESTINATION).getRaft().listUnappliedEntries())
        .stream()
        .anyMatch(command -> GroupCommand.decode(command) instanceof GroupCommand.Seal);
  }

  private byte[] readSegmentFile(SimulatedNode node, SegmentId id) {
    SegmentStore store = getStore(node);
    CompletableFuture<List<byte[]>> contents = new CompletableFuture<>();
    store.evictFromMemory(
        List.of(id),
        () ->
            store.readRanges(
                List.of(new SegmentRange(id, 0, (int) store.getLength(id))), contents::complete));
    return cluster.waitForResult(contents).getFirst();
  }
}
