package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.VoteRequest;
import org.junit.jupiter.api.Test;

final class LearnerPromotionTest extends ScenarioBase {
  private final TestHost learner = group.addLearner();

  @Test
  void learnerWithSlowDiskIsPromotedOnlyAfterSustainedRecovery() {
    learner.diskLatencyMillis = 400;
    for (int i = 0; i < 200; i++) {
      leader.propose();
      group.runFor(10);
    }
    assertThat(leader.getMemberStatus(learner).lagNanos())
        .isGreaterThan(group.options.maxPromotionLagNanos());
    assertThat(replaceVoter(follower, learner)).isEqualTo(MembershipResult.LEARNER_LAGGING);
    learner.diskLatencyMillis = 1;
    group.runUntil(() -> leader.getMemberStatus(learner).lagNanos() == 0);
    assertThat(replaceVoter(follower, learner)).isEqualTo(MembershipResult.LEARNER_LAGGING);
    group.runFor(TestGroup.SETTLE_MILLIS);
    startReplacement(follower, learner);
  }

  @Test
  void learnerThatKeepsUpWithContinuousAppendsIsPromoted() {
    learner.diskLatencyMillis = 20;
    for (int i = 0; i < TestGroup.SETTLE_MILLIS; i++) {
      leader.propose();
      group.runFor(1);
    }
    assertThat(leader.getMemberStatus(learner).matchIndex())
        .isLessThan(leader.replica.getLastIndex());
    startReplacement(follower, learner);
  }

  @Test
  void offlineLearnerIsNotPromotedButCanBeRemoved() {
    learner.crash();
    group.runFor(400);
    assertThat(replaceVoter(follower, learner)).isEqualTo(MembershipResult.LEARNER_LAGGING);
    leader.replica.removeLearner(leader.getConfigurationIndex(), learner.member);
    group.runFor(10);
    assertThat(leader.replica.getAppliedConfiguration().learners()).isEmpty();
  }

  @Test
  void learnerWithIncompleteHistoryIsNotPromoted() {
    learner.historyComplete = false;
    assertThat(replaceVoter(follower, learner)).isEqualTo(MembershipResult.HISTORY_INCOMPLETE);
  }

  @Test
  void healthyVoterIsNotReplacedWhileAnotherIsDown() {
    otherFollower.crash();
    group.runFor(400);
    assertThat(replaceVoter(follower, learner)).isEqualTo(MembershipResult.VOTER_UNAVAILABLE);
    startReplacement(otherFollower, learner);
  }

  @Test
  void learnerNeitherCampaignsNorCountsForCheckQuorum() {
    network.isolateHosts(leader, learner);
    var requests =
        network.capturePackets(
            false, p -> p.message() instanceof VoteRequest && p.sender().equals(learner));
    group.runFor(TestGroup.SETTLE_MILLIS);
    assertThat(leader.isLeader()).isFalse();
    assertThat(requests).isEmpty();
  }
}
