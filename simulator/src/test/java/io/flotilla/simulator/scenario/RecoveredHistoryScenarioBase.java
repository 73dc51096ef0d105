package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.CHECKPOINT_DURATION;
import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.Retention;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentRange;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At every format version, a recovery keeps these records that have survived on some replica. */
abstract class RecoveredHistoryScenarioBase extends RecoveryScenarioBase {
  /** Runs on the nodes of the catalog. */
  static final int THIRD_GROUP = 1;

  final List<Long> operationIds = new ArrayList<>();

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
    // At version 1 the owner cannot become the holder, so a further move could lose the history.
    assertThat(listedPartitions).hasSize(getFormatVersion() == 1 ? 1 : 0);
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

  /** Returns the only batch of the moved history that a voter of the destination has. */
  StoredBatch loseSourceAfterCopyOfFirstBatch() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    operationIds.add(activateMove(DESTINATION));
    SegmentInfo segment =
        findPartition(DESTINATION).getRemoteHistory().getFirst().segments().getFirst();
    StoredBatch firstBatch =
        StoredBatch.parseBatches(
                client.getPartitionId(), client.readBatches(client.findLeader(), 0).batches())
            .getFirst();
    getStore(cluster.listVoters(DESTINATION).getLast())
        .write(segment.id(), 0, firstBatch.bytes(), 0, firstBatch.bytes().length);
    crashNodes(voters);
    frames.stopDropping();
    return firstBatch;
  }

  void finishMoves() {
    resumePartitions();
    frames.stopDropping();
    operationIds.forEach(cluster::waitForSuccess);
  }

  void setRetentionMillis(long maxAgeMillis) {
    cluster.executeAdminRequest(
        new AdminRequest.AlterTopic(TOPIC_NAME, maxAgeMillis, null),
        AdminResponse.TopicDescription.class);
  }

  SimulatedNode addSourceVoterToDestination() {
    SimulatedNode node = cluster.listVoters(SOURCE).getFirst();
    cluster.waitForSuccess(
        cluster.submitReplacement(cluster.listVoters(DESTINATION).getLast(), node));
    return node;
  }

  /**
   * Recovers the source without its last {@code batchCount} batches. {@code lostNode} has them and
   * is isolated. Returns its extent of the last segment that the survivor has too.
   */
  SegmentExtent loseAppendsOn(SimulatedNode lostNode, int batchCount) {
    List<SimulatedNode> others = new ArrayList<>(cluster.listVoters(SOURCE));
    others.remove(lostNode);
    long survivingOffset = client.getEndOffset();
    cluster.setAdminNode(cluster.waitForLeader(CATALOG));
    cluster.runFor(ofMillis(500));
    others.getLast().getMachine().crashProcess();
    client.appendBatches(batchCount);
    cluster.runFor(ofMillis(500));
    cluster.isolateNode(lostNode);
    others.getFirst().getMachine().crashProcess();
    cluster.startNode(others.getLast());
    cluster.runFor(ofSeconds(3));
    recoverGroups(SOURCE);
    client.forgetBatchesFrom(survivingOffset);
    resumePartitions();
    return ScenarioCluster.findReplica(lostNode, SOURCE).getGroup().listStoredSegments().stream()
        .filter(segment -> segment.id().baseOffset() < survivingOffset)
        .toList()
        .getLast();
  }

  void reconnectWithoutCatalog(SimulatedNode node) {
    List<String> catalogAddresses =
        cluster.listVoters(CATALOG).stream().map(voter -> voter.getMachine().getAddress()).toList();
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(node.getMachine().getAddress()), catalogAddresses);
  }

  long getCorruptionCount() {
    return cluster.getEventCount("A segment is corrupt");
  }

  static SegmentStore getStore(SimulatedNode node) {
    return node.findNode().getSegmentStore();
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
