package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.common.log.LogError;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HandoffScenarioTest extends ScenarioBase {
  @Test
  void cancellationBeforeSealWinsAlthoughDestinationHasPrepared() {
    // A forwarded response would cause the seal before the replay.
    frames.dropFrames(frame -> frame.hasEndpoint("forward-call"));
    List<PeerFrames.Frame> prepareResponses = dropResponsesOfDestinationLeader();
    long operationId = submitMove(DESTINATION);
    cluster.waitUntil(() -> !prepareResponses.isEmpty());
    cluster.cancelOperation(operationId);
    cluster.runFor(ofMillis(500));
    Replica leader = ScenarioCluster.findReplica(cluster.waitForLeader(SOURCE), SOURCE);
    long cancellationIndex = leader.getAppliedIndex();
    frames.stopDropping();
    frames.replayFrames(prepareResponses);
    cluster.runFor(ofSeconds(1));

    assertThat(leader.getAppliedIndex())
        .as("index of the late seal")
        .isGreaterThan(cancellationIndex);
    assertSoleOwner(SOURCE);
    movePartition(DESTINATION);
    assertSoleOwner(DESTINATION);
  }

  @Test
  void cancellationAfterSealDoesNotUnseal() {
    cluster.cancelOperation(sealMove());
    cluster.runFor(ofSeconds(3));
    ProducedBatch batch = client.createBatch();
    assertThat(client.tryAppend(cluster.waitForLeader(SOURCE), batch).error())
        .isEqualTo(LogError.NOT_LEADER);

    frames.stopDropping();
    client.appendBatch(batch);
    assertSoleOwner(DESTINATION);
  }

  @Test
  void sourceDoesNotSealWhileDestinationHasNoQuorum() {
    List<PeerFrames.Frame> prepares =
        frames.dropFrames(frame -> frame.hasCommand(GroupCommand.Prepare.class));
    long operationId = submitMove(DESTINATION);
    cluster.waitUntil(() -> !prepares.isEmpty());
    cluster.listVoters(DESTINATION).subList(1, 3).forEach(cluster::isolateNode);
    frames.stopDropping();
    frames.replayFrames(prepares);
    cluster.runFor(ofSeconds(2));
    assertThat(findPartition(SOURCE)).isNotNull();
    client.appendBatches(3);

    cluster.getNetwork().heal();
    cluster.waitForSuccess(operationId);
    assertSoleOwner(DESTINATION);
  }

  @ParameterizedTest(name = "groupId={0}")
  @ValueSource(ints = {SOURCE, DESTINATION, CATALOG})
  void moveSurvivesLeaderFailureBetweenSealAndActivation(int groupId) {
    long operationId = sealMove();
    SimulatedNode leader = cluster.waitForLeader(groupId);
    leader.getMachine().losePower();
    frames.stopDropping();

    assertAppendsResumeInTime();
    leader.start();
    cluster.waitForSuccess(operationId);
    assertSoleOwner(DESTINATION);
  }

  @Test
  void followerDeliversSealAfterSourceAndCatalogLoseTheirQuorums() {
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    sealMove();
    cluster.runFor(ofMillis(100));
    List<SimulatedNode> failed =
        Stream.concat(voters.stream().limit(2), cluster.listVoters(CATALOG).stream()).toList();
    failed.forEach(node -> node.getMachine().losePower());
    frames.stopDropping();

    assertAppendsResumeInTime();
  }

  @Test
  void sealedMoveActivatesAndDataGroupsFailOverWithoutCatalog() {
    List<SimulatedNode> catalogNodes = cluster.listVoters(CATALOG);
    long operationId = sealMove();
    catalogNodes.forEach(node -> node.getMachine().losePower());
    frames.stopDropping();
    assertAppendsResumeInTime();

    for (int round = 0; round < 3; round++) {
      SimulatedNode leader = cluster.waitForLeader(DESTINATION);
      leader.getMachine().losePower();
      assertAppendsResumeInTime();
      client.assertCompleteLog(client::findLeader);
      leader.start();
      cluster.runFor(ofSeconds(1));
    }
    // Without a relay, the former owner still learns where to send its clients.
    cluster.runFor(ofSeconds(3));
    assertThat(client.getOffsets(cluster.waitForLeader(SOURCE)).route().leaderNodeId())
        .isEqualTo(cluster.waitForLeader(DESTINATION).getNodeId());

    catalogNodes.forEach(SimulatedNode::start);
    cluster.waitForSuccess(operationId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsInFlightAtSealAreStoredBeforeItOrRedirectedWithoutOffset(boolean waitsForFsync) {
    SimulatedNode sourceLeader = cluster.waitForLeader(SOURCE);
    int sourceEpoch = client.getOffsets(sourceLeader).route().leaderEpoch();
    List<PeerFrames.Frame> prepareResponses = dropResponsesOfDestinationLeader();
    submitMove(DESTINATION);
    cluster.waitUntil(() -> !prepareResponses.isEmpty());
    frames.stopDropping();
    List<ProducedBatch> batches = Stream.generate(client::createBatch).limit(40).toList();
    List<CompletableFuture<ScenarioClient.AppendResult>> results = new ArrayList<>();
    for (ProducedBatch batch : batches) {
      results.add(client.sendAppend(sourceLeader, batch));
      cluster.runFor(Duration.ofNanos(100_000));
      if (results.size() == 10) {
        if (waitsForFsync) {
          cluster.waitForResult(results.getLast());
        }
        frames.replayFrames(prepareResponses);
      }
    }
    cluster.runFor(MAX_PAUSE);

    int storedCount =
        (int)
            results.stream()
                .takeWhile(result -> result.getNow(null).error() == LogError.NONE)
                .count();
    // The seal can overtake appends that wait for the leader's fsync.
    assertThat(storedCount).isBetween(waitsForFsync ? 10 : 1, 20);
    SimulatedNode destinationLeader = cluster.waitForLeader(DESTINATION);
    for (var result : results.subList(storedCount, results.size())) {
      assertThat(result.getNow(null).error()).isEqualTo(LogError.NOT_LEADER);
      assertThat(result.join().route().leaderNodeId()).isEqualTo(destinationLeader.getNodeId());
      assertThat(result.join().route().leaderEpoch()).isGreaterThan(sourceEpoch);
    }
    assertThat(client.getOffsets(destinationLeader).endOffset())
        .isEqualTo(client.getOffset(batches.get(storedCount)));
    assertThat(client.tryAppend(destinationLeader, batches.getLast()).error())
        .isEqualTo(LogError.SEQUENCE_GAP);
    batches.subList(storedCount, batches.size()).forEach(client::appendBatch);
  }

  @Test
  void delayedStepsOfEarlierMovesHaveNoEffect() {
    List<PeerFrames.Frame> steps = recordSteps();
    for (int groupId : new int[] {DESTINATION, SOURCE, DESTINATION, SOURCE}) {
      movePartition(groupId);
      client.appendBatches(5);
      frames.replayFrames(steps);
      cluster.runFor(ofSeconds(1));
      assertSoleOwner(groupId);
    }
  }

  @Test
  void partitionMovesBackAndForthBeforeAnyHistoryIsCopied() {
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    long operationId = 0;
    for (int groupId : new int[] {DESTINATION, SOURCE, DESTINATION}) {
      operationId = activateMove(groupId);
      client.appendBatches(5);
      client.assertCompleteLog(client::findLeader);
    }
    frames.stopDropping();
    cluster.waitForSuccess(operationId);

    assertLocalCopyIsComplete(cluster.listVoters(DESTINATION).getLast(), DESTINATION);
  }

  @Test
  void delayedReleaseDoesNotDeleteCopyOfLaterVisit() {
    List<PeerFrames.Frame> releases =
        frames.recordFrames(frame -> frame.hasCommand(GroupCommand.ReleaseRange.class));
    movePartition(DESTINATION);
    movePartition(SOURCE);
    client.appendBatches(5);
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    activateMove(DESTINATION);
    frames.replayFrames(releases);
    waitForCheckpoints();

    assertThat(getState(SOURCE).getMoveTable().getHeldCopies()).isNotEmpty();
  }

  @Test
  void holderKeepsItsCopyUntilEveryVoterOfOwnerHasIt() {
    SimulatedNode slowVoter = cluster.listVoters(DESTINATION).getLast();
    frames.dropFrames(frame -> frame.isSegmentChunk() && frame.isAddressedTo(slowVoter));
    long operationId = activateMove(DESTINATION);
    waitForCheckpoints();
    assertThat(cluster.listVoters(SOURCE)).allMatch(HandoffScenarioTest::hasSegmentFiles);

    frames.stopDropping();
    cluster.waitForSuccess(operationId);
    waitForCheckpoints();
    assertThat(cluster.listVoters(SOURCE)).noneMatch(HandoffScenarioTest::hasSegmentFiles);
    assertLocalCopyIsComplete(slowVoter, DESTINATION);
  }

  @Test
  void fenceSurvivesDeletionOfDataAndRestartFromSnapshot() {
    List<PeerFrames.Frame> steps = recordSteps();
    SimulatedNode formerLeader = cluster.waitForLeader(DESTINATION);
    movePartition(DESTINATION);
    movePartition(SOURCE);
    waitForCheckpoints();
    assertThat(hasSegmentFiles(formerLeader)).isFalse();
    cluster.restartAfterPowerLoss(cluster.listVoters(DESTINATION));
    cluster.transferLeadership(DESTINATION, formerLeader);
    frames.replayFrames(steps);
    cluster.runFor(ofSeconds(1));

    assertSoleOwner(SOURCE);
  }

  private static boolean hasSegmentFiles(SimulatedNode node) {
    return node.getMachine().getDataDisk().listAllFiles().stream()
        .anyMatch(path -> path.endsWith(".segment"));
  }

  /** Records the controller's requests to groups, and the groups' requests to each other. */
  private List<PeerFrames.Frame> recordSteps() {
    return frames.recordFrames(
        frame ->
            frame.hasCommand(GroupCommand.class)
                || frame.hasEndpoint(ControlEndpoints.GROUP.name()));
  }

  private void waitForCheckpoints() {
    cluster.runFor(Duration.ofNanos(cluster.getTuning().checkpointIntervalNanos()).plusSeconds(2));
  }

  private void assertAppendsResumeInTime() {
    assertThat(cluster.measureDuration(() -> client.appendBatches(1))).isLessThan(MAX_PAUSE);
  }

  private void assertSoleOwner(int groupId) {
    int otherGroupId = groupId == SOURCE ? DESTINATION : SOURCE;
    ProducedBatch batch = client.createBatch();
    assertThat(findPartition(otherGroupId)).isNull();
    assertThat(client.tryAppend(cluster.waitForLeader(otherGroupId), batch).error())
        .isEqualTo(LogError.NOT_LEADER);
    assertThat(client.tryAppend(cluster.waitForLeader(groupId), batch).baseOffset())
        .isEqualTo(client.getOffset(batch));
  }
}
