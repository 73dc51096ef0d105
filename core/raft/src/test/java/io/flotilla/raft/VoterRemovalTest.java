package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class VoterRemovalTest extends ScenarioBase {
  private MembershipResult removeVoter(TestHost voter) {
    return leader.replica.removeVoter(leader.getConfigurationIndex(), voter.member);
  }

  @Test
  void demotesVoterThroughJointConfiguration() {
    group.runFor(TestGroup.SETTLE_MILLIS);
    assertThat(removeVoter(leader)).isEqualTo(MembershipResult.LEADER_WOULD_BE_DEMOTED);
    assertThat(removeVoter(follower)).isEqualTo(MembershipResult.ACCEPTED);
    assertThat(leader.replica.getConfiguration().outgoingVoters()).hasSize(3);
    assertThat(removeVoter(otherFollower)).isEqualTo(MembershipResult.CHANGE_IN_PROGRESS);
    group.runFor(TestGroup.SETTLE_MILLIS);
    Configuration configuration = leader.replica.getConfiguration();
    assertThat(configuration.listVoters())
        .containsExactlyInAnyOrder(leader.member, otherFollower.member);
    assertThat(configuration.learners()).containsExactly(follower.member);
    assertThat(removeVoter(follower)).isEqualTo(MembershipResult.NOT_A_VOTER);
  }

  @Test
  void keepsWorkingVoterWhileAnotherIsDown() {
    otherFollower.crash();
    group.runFor(400);
    assertThat(removeVoter(follower)).isEqualTo(MembershipResult.VOTER_UNAVAILABLE);
    assertThat(removeVoter(otherFollower)).isEqualTo(MembershipResult.ACCEPTED);
  }
}
