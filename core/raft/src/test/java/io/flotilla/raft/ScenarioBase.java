package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

/** A settled group of three voters, with a learner where a test adds one. */
abstract class ScenarioBase {
  final TestGroup group =
      TestGroup.createSettled(3, RaftOptions.createDefault().withByteLimits(1_000, 5_000));
  final TestNetwork network = group.network;
  final TestHost leader = group.findLeader();
  final TestHost follower = group.listFollowers().get(0);
  final TestHost otherFollower = group.listFollowers().get(1);
  final long initialTerm = leader.replica.getTerm();

  MembershipResult replaceVoter(TestHost voter, TestHost learner) {
    return leader.replica.replaceVoter(
        leader.getConfigurationIndex(), voter.member, learner.member);
  }

  void startReplacement(TestHost voter, TestHost learner) {
    assertThat(replaceVoter(voter, learner)).isEqualTo(MembershipResult.ACCEPTED);
  }
}
