package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.AppendResponse;
import io.flotilla.raft.RaftMessage.VoteRequest;
import io.flotilla.raft.RaftMessage.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class JointConsensusTest extends ScenarioBase {
  private final TestHost learner = group.addLearner();

  @Test
  void replacementDemotesVoterAndLaterEntryRemovesIt() {
    startReplacement(follower, learner);
    group.runFor(200);
    Configuration result = follower.replica.getAppliedConfiguration();
    assertThat(result.voters())
        .containsExactlyInAnyOrder(leader.member, otherFollower.member, learner.member);
    assertThat(result.learners()).containsExactly(follower.member);
    assertThat(follower.reportedStop).isNull();

    network.dropAppendsTo(learner);
    network.dropAppendsTo(otherFollower);
    assertThat(leader.replica.removeLearner(result.index(), follower.member))
        .isEqualTo(MembershipResult.ACCEPTED);
    group.runFor(200);
    assertThat(follower.reportedStop).isNull();
    network.heal();
    group.runFor(200);
    assertThat(follower.reportedStop).isEqualTo(Lifecycle.REMOVED);
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void soleVoterReplacesItself(boolean restarts) {
    TestGroup single = TestGroup.createSettled(1);
    TestHost outgoing = single.findLeader();
    TestHost incoming = single.addLearner();
    long committedIndex = single.commitCommand(outgoing);

    assertThat(
            outgoing.replica.replaceVoter(
                outgoing.getConfigurationIndex(), outgoing.member, incoming.member))
        .isEqualTo(MembershipResult.ACCEPTED);
    if (restarts) {
      single.runUntil(() -> outgoing.replica.getCommitIndex() > committedIndex);
      outgoing.restart();
    }

    assertThat(single.waitForLeaderOtherThan(outgoing)).isSameAs(incoming);
    single.runFor(200);
    outgoing.destroy();
    assertThat(single.commitCommand(incoming)).isGreaterThan(committedIndex);
    assertThat(incoming.replica.getAppliedConfiguration().voters())
        .containsExactly(incoming.member);
  }

  @Test
  void configurationTakesEffectWhenAppendedAndBlocksNextChange() {
    startReplacement(follower, learner);
    assertThat(leader.replica.getConfiguration().isJoint()).isTrue();
    assertThat(
            leader.replica.addLearner(
                leader.getConfigurationIndex(), group.createEmptyHost().member))
        .isEqualTo(MembershipResult.CHANGE_IN_PROGRESS);
  }

  @ParameterizedTest(name = "oldMajorityLost={0}")
  @ValueSource(booleans = {true, false})
  void jointConfigurationNeedsBothMajoritiesForWritesAndReads(boolean oldMajorityLost) {
    network.isolateHosts(otherFollower, oldMajorityLost ? follower : learner);
    startReplacement(follower, learner);
    long commitIndex = leader.replica.getCommitIndex();
    leader.propose();
    List<Boolean> results = leader.requestRead();
    group.runUntil(() -> !leader.isLeader());
    assertThat(leader.replica.getCommitIndex()).isEqualTo(commitIndex);
    assertThat(results).containsExactly(false);
    assertThat(leader.propose()).isEqualTo(RaftReplica.NO_INDEX);
  }

  @Test
  void outgoingVoterConfirmsReads() {
    startReplacement(follower, learner);
    leader.configurationVetoed = true;
    otherFollower.crash();
    List<Boolean> results = leader.requestRead();
    group.runFor(5);
    assertThat(leader.replica.getConfiguration().isJoint()).isTrue();
    assertThat(results).containsExactly(true);
  }

  @Test
  void truncatedConfigurationIsReverted() {
    Configuration original = leader.replica.getConfiguration();
    network.isolateHosts(leader);
    startReplacement(follower, learner);
    group.waitForLeaderOtherThan(leader);
    network.heal();
    group.runFor(200);
    assertThat(leader.replica.getConfiguration()).isEqualTo(original);
    leader.restart();
    assertThat(leader.replica.getConfiguration()).isEqualTo(original);
  }

  @Test
  void newLeaderCommitsInItsTermBeforeItLeavesJointConfiguration() {
    startReplacement(follower, learner);
    group.runFor(1);
    leader.crash();
    group.runFor(5);
    network.dropRules.add(packet -> packet.message() instanceof AppendRequest);
    TestHost successor = group.waitForLeader();
    group.runFor(100);
    assertThat(successor.replica.getConfiguration().isJoint()).isTrue();
    assertThat(successor.replica.removeLearner(successor.getConfigurationIndex(), follower.member))
        .isEqualTo(MembershipResult.LEADER_NOT_READY);
    network.heal();
    group.runUntil(
        () -> otherFollower.replica.getAppliedConfiguration().isLearner(follower.member));
  }

  @Test
  void successorLeavesJointConfigurationThatItAppliedBeforeItsElection() {
    startReplacement(follower, learner);
    leader.configurationVetoed = true;
    group.runFor(200);
    assertThat(otherFollower.replica.getAppliedConfiguration().isJoint()).isTrue();
    leader.crash();
    group.runUntil(
        () -> otherFollower.replica.getAppliedConfiguration().isLearner(follower.member));
  }

  @Test
  void outgoingLeaderFinishesChangeAndTransfersLeadership() {
    network.dropAppendsTo(otherFollower);
    network.dropAppendsTo(learner);
    startReplacement(follower, learner);
    group.runFor(10);
    leader.crash();
    network.dropRules.add(
        packet -> packet.message() instanceof VoteRequest && !packet.sender().equals(follower));
    assertThat(group.waitForLeader()).isSameAs(follower);
    network.heal();
    TestHost successor = group.waitForLeaderOtherThan(follower);
    assertThat(successor.replica.getConfiguration().learners()).containsExactly(follower.member);
    successor.crash();
    var requests =
        network.capturePackets(
            false, p -> p.message() instanceof VoteRequest && p.sender().equals(follower));
    group.runFor(TestGroup.SETTLE_MILLIS);
    assertThat(requests).isEmpty();
  }

  @Test
  void demotedVoterWithOnlyCopyOfFinalConfigurationIsElected() {
    startReplacement(follower, learner);
    leader.configurationVetoed = true;
    group.runFor(200);
    network.dropAppendsTo(otherFollower);
    network.dropAppendsTo(learner);
    leader.configurationVetoed = false;
    group.runFor(20);
    leader.crash();
    network.heal();
    assertThat(follower.replica.getConfiguration().isLearner(follower.member)).isTrue();
    assertThat(group.waitForLeader()).isSameAs(follower);
    group.commitCommand(group.waitForLeaderOtherThan(follower));
  }

  @Test
  void promotedLearnerVotesBeforeItKnowsOfItsPromotion() {
    network.isolateHosts(learner);
    startReplacement(follower, learner);
    group.runFor(200);
    leader.crash();
    follower.crash();
    network.heal();
    assertThat(learner.replica.getConfiguration().isLearner(learner.member)).isTrue();
    assertThat(group.waitForLeader()).isSameAs(otherFollower);
  }

  @Test
  void uncommittedEntryOfLearnerDoesNotBlockElection() {
    loseSuccessorAfterAppendToLearnerOnly();
    network.heal();
    assertThat(group.commitCommand(group.waitForLeader())).isEqualTo(group.history.getLastIndex());
  }

  @ParameterizedTest(name = "diskStatus={0}")
  @EnumSource(names = {"CURRENT", "REBOOTED"})
  void uncommittedEntryOfLearnerDoesNotBlockStartingVoters(DiskStatus diskStatus) {
    loseSuccessorAfterAppendToLearnerOnly();
    for (TestHost host : List.of(leader, follower, learner)) {
      host.diskStatus = diskStatus;
      host.restart();
      group.runFor(10);
      host.replica.handleDiskConfirmation();
    }
    network.heal();
    group.runFor(TestGroup.SETTLE_MILLIS);
    assertThat(group.findLeader()).isSameAs(leader);
  }

  @Test
  void demotedVoterThatForgotItsCommitIndexRefusesLogWithoutItsDemotion() {
    startReplacement(follower, learner);
    group.runFor(200);
    leader.replica.addLearner(leader.getConfigurationIndex(), group.createEmptyHost().member);
    group.runFor(200);
    long demotionIndex = leader.getConfigurationIndex() - 1;
    leader.crash();
    follower.restart();
    network.dropRules.add(packet -> packet.message() instanceof VoteRequest);
    group.runFor(TestGroup.SETTLE_MILLIS);
    assertThat(follower.replica.getCommitIndex()).isLessThan(demotionIndex - 1);

    assertThat(requestPreVote(follower, demotionIndex - 1)).isFalse();
    assertThat(requestPreVote(follower, demotionIndex)).isTrue();
  }

  @Test
  void removedVoterDoesNotDisruptGroupAndLearnsOfItsRemoval() {
    network.isolateHosts(follower);
    startReplacement(follower, learner);
    group.runFor(200);
    leader.replica.removeLearner(leader.getConfigurationIndex(), follower.member);
    group.runFor(TestGroup.SETTLE_MILLIS);
    network.heal();
    group.runUntil(() -> follower.reportedStop == Lifecycle.REMOVED);
    assertThat(leader.isLeader()).isTrue();
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  @Test
  void acknowledgmentOfEarlierReplicaOnSameNodeIsIgnored() {
    network.isolateHosts(leader);
    long index = leader.propose();
    group.runFor(5);
    var earlier = new Member(99, follower.member.nodeId(), follower.member.directoryId());
    leader.replica.handleMessage(
        earlier,
        new AppendResponse(initialTerm, new EntryId(initialTerm, index), 0),
        group.getNowNanos());
    group.runFor(5);
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
  }

  @Test
  void invalidChangesAreRefusedWithTheirReason() {
    RaftReplica replica = leader.replica;
    long index = leader.getConfigurationIndex();
    assertThat(replica.removeLearner(index - 1, learner.member))
        .isEqualTo(MembershipResult.STALE_CONFIGURATION);
    assertThat(replica.removeLearner(index, follower.member))
        .isEqualTo(MembershipResult.NOT_A_LEARNER);
    assertThat(replica.addLearner(index, follower.member))
        .isEqualTo(MembershipResult.ALREADY_MEMBER);
    assertThat(follower.replica.removeLearner(index, learner.member))
        .isEqualTo(MembershipResult.NOT_LEADER);
    assertThat(replaceVoter(learner, learner)).isEqualTo(MembershipResult.NOT_A_VOTER);
    assertThat(replaceVoter(leader, learner)).isEqualTo(MembershipResult.LEADER_WOULD_BE_DEMOTED);
    leader.configurationVetoed = true;
    assertThat(replaceVoter(follower, learner)).isEqualTo(MembershipResult.VETOED);
    assertThat(leader.getConfigurationIndex()).isEqualTo(index);
  }

  /** Leaves the joint configuration only on {@code leader}, and a later term on the learner. */
  private void loseSuccessorAfterAppendToLearnerOnly() {
    network.isolateHosts(leader);
    startReplacement(follower, learner);
    network.dropAppendsTo(follower);
    network.dropRules.add(
        packet -> packet.message() instanceof VoteRequest && packet.sender().equals(follower));
    assertThat(group.waitForLeaderOtherThan(leader)).isSameAs(otherFollower);
    group.runFor(200);
    assertThat(learner.replica.listUnappliedEntries().getLast().term()).isGreaterThan(initialTerm);
    otherFollower.destroy();
  }

  /** Returns whether {@code voter} would vote for a log that ends at {@code lastIndex}. */
  private boolean requestPreVote(TestHost voter, long lastIndex) {
    var responses =
        network.capturePackets(true, packet -> packet.message() instanceof VoteResponse);
    var request =
        new VoteRequest(
            initialTerm + 1,
            RaftMessage.VoteKind.PRE_VOTE,
            new EntryId(initialTerm, lastIndex),
            lastIndex);
    voter.replica.handleMessage(otherFollower.member, request, group.getNowNanos());
    group.runFor(1);
    return ((VoteResponse) responses.getFirst().message()).granted();
  }
}
