package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery neither deletes nor mixes the records that have survived on some replica. */
class RecoveredHistoryScenarioTest extends RecoveredHistoryScenarioBase {
  @Test
  void ignoresLateReleaseByLostMember() {
    List<PeerFrames.Frame> releases =
        frames.dropFrames(frame -> frame.hasCommand(GroupCommand.ReleaseRange.class));
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    operationIds.add(activateMove(DESTINATION));
    cluster.waitUntil(() -> !releases.isEmpty());
    crashNodes(voters);
    frames.stopDropping();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    recoverGroups(DESTINATION);

    frames.replayFrames(releases);
    cluster.runFor(CHECKPOINT_DURATION);

    client.assertCompleteLog(client::findLeader);
    client.changeProducerId();
    finishMoves();
  }

  @Test
  void keepsRecordsBeforeAndAfterGap() {
    long gapStartOffset = client.getEndOffset();
    loseMajorityAfter(
        cluster.listVoters(SOURCE),
        () -> {
          client.appendBatches(5);
          frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
          operationIds.add(activateMove(DESTINATION));
        });
    frames.stopDropping();

    assertThat(recoverGroups(SOURCE)).hasSize(1);
    finishMoves();

    assertThat(findPartition(DESTINATION).getStartOffset()).isZero();
    client.expectGap(gapStartOffset, client.getEndOffset());
    client.assertCompleteLog(client::findLeader);
    client.appendBatches(3);
    movePartition(THIRD_GROUP);
    cluster.restartAfterPowerLoss(cluster.listVoters(THIRD_GROUP));
  }

  @Test
  void keepsPrefixThatVoterOfOwnerHasCopied() {
    StoredBatch firstBatch = loseSourceAfterCopyOfFirstBatch();

    recoverGroups(SOURCE);
    finishMoves();

    assertThat(findPartition(DESTINATION).getStartOffset()).isZero();
    client.expectGap(firstBatch.getEndOffset(), client.getEndOffset());
  }

  @Test
  void restoresEndOffsetOfPartitionThatRetentionHasEmptied() {
    long sealedOffset = client.getEndOffset();
    setRetentionMillis(1_000);
    cluster.waitUntil(() -> findPartition(SOURCE).getStartOffset() == client.getEndOffset());
    loseMajorityAfter(cluster.listVoters(DESTINATION), () -> movePartition(DESTINATION));

    recoverGroups(DESTINATION);
    resumePartitions();

    assertThat(findPartition(DESTINATION).getEndOffset()).isEqualTo(client.getEndOffset());
    assertThat(findPartition(DESTINATION).getStartOffset()).isEqualTo(sealedOffset);
    client = cluster.createTopic("later", 1).getFirst();
  }

  @Test
  void finishesMoveToNodeOfFencedMember() {
    SimulatedNode returning = addSourceVoterToDestination();
    loseAppendsOn(returning, 4);
    cluster.getNetwork().heal();
    cluster.waitUntil(() -> ScenarioCluster.findReplica(returning, SOURCE) == null);

    movePartition(DESTINATION);

    assertLocalCopyIsComplete(returning, DESTINATION);
  }

  @Test
  void healthyGroupDoesNotServeAppendsOfUnfencedMember() {
    SimulatedNode returning = addSourceVoterToDestination();
    loseAppendsOn(returning, 2);
    activateMove(DESTINATION);
    client.appendBatches(3);

    reconnectWithoutCatalog(returning);
    cluster.transferLeadership(DESTINATION, returning);

    client.assertCompleteLog(() -> returning);
    assertThat(getCorruptionCount()).isZero();
  }

  @Test
  void repeatedRequestDoesNotReplaceRestartingSurvivor() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    loseMajorityAfter(voters, () -> {});
    var plan = requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class);
    var request =
        new AdminRequest.RecoverGroup(SOURCE, true, false, plan.generation(), plan.planId());
    cluster.executeAdminRequest(request, AdminResponse.RecoveryPlan.class);
    crashNodes(voters);
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.executeAdminRequest(request, AdminResponse.RecoveryPlan.class).hasReplica())
        .isTrue();

    cluster.startNode(voters.getLast());
    recoverGroups();
    resumePartitions();
  }

  @Test
  void refusesDelayedRequestAfterGroupHasRegainedQuorum() {
    List<SimulatedNode> majority = cluster.listVoters(SOURCE).subList(0, 2);
    crashNodes(majority);
    cluster.runFor(ofSeconds(3));
    var plan = requestRecovery(SOURCE, true, AdminResponse.RecoveryPlan.class);
    var request =
        new AdminRequest.RecoverGroup(SOURCE, true, false, plan.generation(), plan.planId());
    majority.forEach(cluster::startNode);
    client.appendBatches(3);
    crashNodes(majority);
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.executeAdminRequest(request, AdminResponse.Failure.class).message())
        .contains("plan_id=" + plan.planId());
    majority.forEach(cluster::startNode);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefersLongerReplayToCopiedPrefixOnlyIfTheyAgree(boolean replicatesTail) {
    SimulatedNode survivor = cluster.waitForLeader(SOURCE);
    List<SimulatedNode> lostNodes =
        cluster.listVoters(SOURCE).stream().filter(node -> !node.equals(survivor)).toList();
    long tailStartOffset = client.getEndOffset();
    List<ProducedBatch> tail = Stream.generate(client::createBatch).limit(5).toList();
    frames.dropFrames(
        frame ->
            frame.isAddressedTo(survivor)
                || (!replicatesTail && lostNodes.stream().anyMatch(frame::isAddressedTo)));
    var results = tail.stream().map(batch -> client.sendAppend(survivor, batch)).toList();
    cluster.runFor(ofMillis(100));
    assertThat(results).noneMatch(CompletableFuture::isDone);
    crashNodes(List.of(survivor));
    frames.stopDropping();
    if (!replicatesTail) {
      client.forgetBatchesFrom(tailStartOffset);
      tail = Stream.generate(client::createBatch).limit(5).toList();
    }
    tail.forEach(client::appendBatch);
    long copiedEndOffset = client.getOffset(tail.get(1));
    long tailEndOffset = client.getEndOffset();
    client.appendBatches(3);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    operationIds.add(activateMove(DESTINATION));
    copyHistoryToVoter(copiedEndOffset);
    crashNodes(lostNodes);
    cluster.startNode(survivor);
    cluster.runFor(ofSeconds(1));

    recoverGroups(SOURCE);
    if (!replicatesTail) {
      assertThat(getRecovery().copyingGroups()).containsExactly(DESTINATION);
    }
    finishMoves();

    assertThat(getRecovery().copyingGroups()).isEmpty();
    client.expectGap(replicatesTail ? tailEndOffset : copiedEndOffset, client.getEndOffset());
  }

  /** Stores the remote history below {@code endOffset} on one voter of the destination. */
  private void copyHistoryToVoter(long endOffset) {
    SegmentStore store = getStore(cluster.listVoters(DESTINATION).getLast());
    for (SegmentInfo segment :
        findPartition(DESTINATION).getRemoteHistory().getFirst().segments()) {
      SegmentId id = segment.id();
      byte[] bytes = client.readBatches(client.findLeader(), id.baseOffset()).batches();
      for (StoredBatch batch : StoredBatch.parseBatches(id.partitionId(), bytes)) {
        if (batch.getEndOffset() <= Math.min(endOffset, segment.endOffset())) {
          store.write(id, store.getLength(id), batch.bytes(), 0, batch.bytes().length);
        }
      }
    }
  }

  @Test
  void regainsVotersAlthoughSurvivorLacksSegmentFile() throws IOException {
    movePartition(DESTINATION);
    SegmentInfo segment = findPartition(DESTINATION).getClosedSegments().getFirst();
    client.appendBatches(3);
    cluster.runFor(CHECKPOINT_DURATION);
    List<SimulatedNode> voters = cluster.listVoters(DESTINATION);
    crashNodes(voters);
    int survivorId = voters.getLast().getNodeId();
    cluster.getDisk(survivorId).delete(Collections.min(client.listSegmentFiles(survivorId)));
    cluster.startNode(voters.getLast());
    cluster.runFor(ofSeconds(1));

    recoverGroups(DESTINATION);
    resumePartitions();

    waitForVoters(DESTINATION);
    client.expectGap(0, segment.endOffset());
  }

  @Test
  void adoptionIgnoresReportAboutReplacedHistory() {
    long gapStartOffset = client.getEndOffset();
    SimulatedNode absentVoter = cluster.listVoters(DESTINATION).getLast();
    loseMajorityAfter(
        cluster.listVoters(SOURCE),
        () -> {
          client.appendBatches(5);
          frames.dropFrames(frame -> frame.isSegmentChunk() && !frame.isAddressedTo(absentVoter));
          operationIds.add(activateMove(DESTINATION));
          cluster.runFor(ofSeconds(2));
          crashNodes(List.of(absentVoter));
        });
    frames.stopDropping();
    requestRecovery(SOURCE, false, AdminResponse.RecoveryPlan.class);
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    long retirementId = submitPausedRetirement(absentVoter);
    recoverGroups();
    cluster.cancelOperation(retirementId);

    frames.dropFrames(
        frame -> frame.hasEndpoint("raft-replication") && frame.isAddressedTo(absentVoter));
    cluster.startNode(absentVoter);
    cluster.runFor(ofSeconds(3));

    assertThat(findPartition(DESTINATION).getRemoteHistory()).isNotEmpty();
    finishMoves();
    client.expectGap(gapStartOffset, client.getEndOffset());
  }
}
