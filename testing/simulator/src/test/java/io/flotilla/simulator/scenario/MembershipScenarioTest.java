package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.log.LogError;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MembershipScenarioTest extends ScenarioBase {
  @Test
  void tombstoneRefusesDelayedCreationAfterRestart() {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    Member member = ScenarioCluster.findReplica(follower, SOURCE).getMember();
    var creation =
        new ControlEndpoints.CreateReplica(
            SOURCE, member, cluster.getConfiguration(SOURCE).voters());
    cluster.waitForSuccess(cluster.submitReplacement(follower, addSpareNode()));
    // Otherwise the controller would send another deletion after the restart.
    frames.dropFrames(frame -> frame.hasEndpoint(ControlEndpoints.DELETE_REPLICA.name()));
    cluster.runFor(ofSeconds(1));
    cluster.restartAfterPowerLoss(List.of(follower));
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.callNode(follower, ControlEndpoints.CREATE_REPLICA, creation))
        .isInstanceOf(GroupResponse.Refused.class);
    assertThat(ScenarioCluster.findReplica(follower, SOURCE)).isNull();
  }

  @Test
  void voterThatMissedReplacementOfAllMembersDoesNotReviveOldGroup() {
    List<SimulatedNode> oldVoters = cluster.listVoters(SOURCE);
    SimulatedNode absent = oldVoters.getLast();
    absent.getMachine().losePower();
    for (SimulatedNode voter : oldVoters.reversed()) {
      cluster.waitForSuccess(cluster.submitReplacement(voter, addSpareNode()));
    }
    frames.dropFrames(frame -> frame.hasEndpoint(ControlEndpoints.DELETE_REPLICA.name()));
    absent.start();
    cluster.runFor(ofSeconds(3));

    assertThat(oldVoters)
        .filteredOn(node -> ScenarioCluster.findReplica(node, SOURCE) != null)
        .containsExactly(absent);
    ProducedBatch batch = client.createBatch();
    assertThat(client.tryAppend(absent, batch).error()).isEqualTo(LogError.NOT_LEADER);
    client.appendBatch(batch);
    frames.stopDropping();
    cluster.waitUntil(() -> ScenarioCluster.findReplica(absent, SOURCE) == null);
  }

  @Test
  void learnerWithCurrentLogIsNotPromotedUntilItHasAdoptedHistory() {
    SimulatedNode learner = addSpareNode();
    List<Member> voters = cluster.getConfiguration(DESTINATION).voters();
    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    activateMove(DESTINATION);
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    long operationId =
        cluster.submitReplacement(cluster.listVoters(DESTINATION).getLast(), learner);
    cluster.waitUntil(() -> cluster.isCaughtUp(learner, DESTINATION));

    OwnedPartition partition = findPartition(DESTINATION);
    // The voters copy and adopt the history. The learner applies the adoption without the segments.
    frames.stopDropping();
    frames.dropFrames(frame -> frame.isSegmentChunk() && frame.isAddressedTo(learner));
    frames.dropFrames(
        frame -> frame.hasEndpoint("learner-readiness") && partition.getRemoteBytes() > 0);
    cluster.runFor(ofSeconds(5));
    assertThat(partition.getRemoteBytes()).isZero();
    assertThat(cluster.isCaughtUp(learner, DESTINATION)).isTrue();
    assertThat(cluster.getConfiguration(DESTINATION).voters()).isEqualTo(voters);

    frames.stopDropping();
    cluster.waitForSuccess(operationId);
    assertLocalCopyIsComplete(learner, DESTINATION);
  }

  @Test
  void learnerCatchesUpUnderLoadWithoutAnElection() {
    appendBeyondLogTail();
    SimulatedNode learner = addSpareNode();
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    Replica leader = ScenarioCluster.findReplica(voters.getFirst(), SOURCE);
    long term = leader.getTerm();
    client.startLoad();
    cluster.waitForSuccess(cluster.submitReplacement(voters.getLast(), learner));
    client.stopLoad();

    assertThat(leader.getTerm()).isEqualTo(term);
    assertLocalCopyIsComplete(learner, SOURCE);
  }

  @Test
  void learnerKeepsItsCopiesWhenLogIsTruncatedAndLeaderChanges() {
    appendBeyondLogTail();
    SimulatedNode learner = addSpareNode();
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    long initialBytes = findPartition(SOURCE).getLocalBytes();
    List<PeerFrames.Frame> chunks =
        frames.recordFrames(frame -> frame.isSegmentChunk() && frame.isAddressedTo(learner));
    long operationId = cluster.submitReplacement(voters.getLast(), learner);
    cluster.waitUntil(() -> sumFrameBytes(chunks) > 0.9 * initialBytes);
    List<PeerFrames.Frame> lostChunks = frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    appendBeyondLogTail();
    cluster.restartAfterPowerLoss(List.of(voters.getFirst()));
    client.appendBatches(1);
    frames.stopDropping();
    cluster.waitForSuccess(operationId);

    assertThat(sumFrameBytes(chunks) - sumFrameBytes(lostChunks))
        .isLessThan(findPartition(SOURCE).getLocalBytes() + initialBytes * 3 / 4);
    assertLocalCopyIsComplete(learner, SOURCE);
  }

  @Test
  void outgoingLeaderLeadsAndNoProgressIsReportedUntilTheLearnerHasCopied() {
    appendBeyondLogTail();
    SimulatedNode learner = addSpareNode();
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    frames.dropFrames(frame -> frame.hasEndpoint("capture-snapshot"));
    long operationId = cluster.submitReplacement(leader, learner);
    for (int round = 0; round < 30; round++) {
      cluster.runFor(ofMillis(100));
      assertThat(cluster.findLeader(SOURCE)).isSameAs(leader);
      assertThat(cluster.getOperation(operationId).bytesCopied()).isZero();
    }
    assertThat(cluster.getOperation(operationId).blockedReason()).contains("has not loaded");

    frames.stopDropping();
    cluster.waitForSuccess(operationId);
  }

  @Test
  void copyAtTheRateLimitIsAProblemOnlyOnceItStops() {
    client.appendBytes(1_500_000);
    // The measured append rate, which adds to the limit, decays.
    cluster.runFor(ofSeconds(90));
    cluster.executeAdminRequest(
        new AdminRequest.SetSetting(ClusterSetting.MAX_TRANSFER_RATE, 16_384L),
        AdminResponse.SettingList.class);
    long operationId =
        cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), addSpareNode());
    for (int second = 0;
        second < 30 && cluster.getOperation(operationId).bytesCopied() == 0;
        second++) {
      cluster.runFor(ofSeconds(1));
    }
    Duration blockingTimeout = ofNanos(cluster.getTuning().catalog().blockingTimeoutNanos());
    cluster.runFor(blockingTimeout.plusSeconds(3));
    assertThat(cluster.getOperation(operationId).blockedReason()).contains("bytes left to copy");
    assertThat(isOperationReportedAsBlocked()).isFalse();

    frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    cluster.runFor(blockingTimeout.plusSeconds(3));
    assertThat(isOperationReportedAsBlocked()).isTrue();
    frames.stopDropping();
  }

  private boolean isOperationReportedAsBlocked() {
    return cluster
        .executeAdminRequest(new AdminRequest.ListProblems(), AdminResponse.ProblemList.class)
        .problems()
        .stream()
        .anyMatch(problem -> problem.kind() == AdminResponse.ProblemKind.OPERATION_BLOCKED);
  }

  @Test
  void cancellationDoesNotWaitForLearnerThatCannotCatchUp() {
    SimulatedNode learner = addSpareNode();
    List<Member> voters = cluster.getConfiguration(SOURCE).voters();
    List<PeerFrames.Frame> chunks = frames.dropFrames(PeerFrames.Frame::isSegmentChunk);
    long operationId = cluster.submitReplacement(cluster.listVoters(SOURCE).getLast(), learner);
    cluster.waitUntil(() -> !chunks.isEmpty());
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getOperation(operationId).blockedReason()).contains("learner");

    cluster.cancelOperation(operationId);
    cluster.runFor(MAX_PAUSE);
    assertThat(cluster.getConfiguration(SOURCE).listMembers()).isEqualTo(voters);
    assertThat(ScenarioCluster.findReplica(learner, SOURCE)).isNull();
  }

  @ParameterizedTest(name = "diskConfirmed={0}")
  @ValueSource(booleans = {true, false})
  void voterBehindTruncatedLogCatchesUpFromSnapshotAndKeepsItsIdentity(boolean diskConfirmed) {
    SimulatedNode follower = cluster.listVoters(SOURCE).getLast();
    Configuration configuration = cluster.getConfiguration(SOURCE);
    cluster.isolateNode(follower);
    appendBeyondLogTail();
    List<PeerFrames.Frame> captures =
        frames.recordFrames(frame -> frame.hasEndpoint("capture-snapshot"));
    cluster.getNetwork().heal();
    // From here on, nothing commits without the lagging voter.
    SimulatedNode thirdVoter = cluster.listVoters(SOURCE).get(1);
    thirdVoter.getMachine().losePower();
    client.appendBatches(5);
    cluster.runFor(ofSeconds(3));
    cluster.restartAfterPowerLoss(List.of(follower));
    cluster.runFor(ofSeconds(10));
    assertThat(follower.listAwaitedNodeIds(SOURCE)).containsExactly(thirdVoter.getNodeId());
    if (diskConfirmed) {
      cluster.confirmDisks(List.of(follower));
    } else {
      cluster.startNode(thirdVoter);
    }
    client.appendBatches(5);

    assertThat(captures).isNotEmpty();
    assertThat(cluster.getConfiguration(SOURCE)).isEqualTo(configuration);
    assertLocalCopyIsComplete(follower, SOURCE);
  }

  @ParameterizedTest(name = "oldMajorityLost={0}")
  @ValueSource(booleans = {true, false})
  void jointConfigurationWithoutEitherMajorityAnswersAppendsWithErrors(boolean oldMajorityLost) {
    SimulatedNode incoming = addSpareNode();
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    SimulatedNode outgoing = voters.getLast();
    Replica leader = ScenarioCluster.findReplica(voters.getFirst(), SOURCE);
    long operationId = cluster.submitReplacement(outgoing, incoming);
    cluster.waitUntil(() -> leader.getStatus().configuration().isJoint());
    cluster.isolateNode(voters.get(1));
    cluster.isolateNode(oldMajorityLost ? outgoing : incoming);

    ProducedBatch batch = client.createBatch();
    for (int round = 0; round < 4; round++) {
      var results =
          Stream.concat(voters.stream(), Stream.of(incoming))
              .map(node -> client.sendAppend(node, batch))
              .toList();
      cluster.runFor(MAX_PAUSE);
      assertThat(results).allMatch(CompletableFuture::isDone);
      assertThat(results).noneMatch(result -> result.join().error() == LogError.NONE);
    }
    assertThat(leader.getStatus().configuration().isJoint()).isTrue();

    cluster.getNetwork().heal();
    client.appendBatch(batch);
    cluster.waitForSuccess(operationId);
  }

  @Test
  void concurrentReplacementsDoNotPassLeadershipBackAndForth() {
    SimulatedNode spare = addSpareNode();
    // A resigning leader prefers the first of equally current voters.
    List<SimulatedNode> voters =
        cluster.getConfiguration(SOURCE).voters().stream()
            .map(voter -> cluster.listNodes().get(voter.nodeId() - 1))
            .toList();
    frames.dropFrames(frame -> frame.hasEndpoint("learner-readiness"));
    long operationId = cluster.submitReplacement(voters.get(0), spare);
    // A second voter is down until its repair has begun.
    voters.get(1).getMachine().losePower();
    Replica observer = ScenarioCluster.findReplica(voters.get(2), SOURCE);
    cluster.waitUntil(() -> observer.getAppliedConfiguration().learners().size() == 2);
    voters.get(1).start();
    cluster.transferLeadership(SOURCE, voters.get(0));
    long initialTerm = observer.getTerm();
    frames.stopDropping();
    cluster.waitForSuccess(operationId);

    assertThat(observer.getTerm()).isLessThanOrEqualTo(initialTerm + 3);
  }

  private SimulatedNode addSpareNode() {
    return cluster.addNodes(1).getFirst();
  }

  private static long sumFrameBytes(List<PeerFrames.Frame> frames) {
    return frames.stream().mapToLong(frame -> frame.bytes().length).sum();
  }
}
