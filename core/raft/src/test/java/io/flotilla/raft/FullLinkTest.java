package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's link carries 1,000 entries per second, and each member needs 375. */
final class FullLinkTest extends ScenarioBase {
  private static final int ENTRIES_PER_SECOND = 375;

  private final TestHost learner = group.addLearner();
  private long linkIdleMillis;
  private boolean replacementRequested = true;

  @BeforeEach
  void limitLink() {
    network.dropRules.add(
        packet -> {
          if (!(packet.message() instanceof AppendRequest request)) {
            return false;
          }
          linkIdleMillis = Math.max(linkIdleMillis, group.nowMillis) + request.entries().size();
          network.enqueuePacket(packet, (int) (linkIdleMillis - group.nowMillis) + 1);
          return true;
        });
  }

  @Test
  void learnerTakesNoBandwidthFromVoters() {
    replacementRequested = false;
    proposeFor(20_000);
    assertThat(countMissingEntries(follower)).isLessThan(ENTRIES_PER_SECOND);
    assertThat(countMissingEntries(otherFollower)).isLessThan(ENTRIES_PER_SECOND);
  }

  @Test
  void learnerWithBacklogIsPromotedWithBandwidthOfOutgoingVoter() {
    replacementRequested = false;
    proposeFor(20_000);
    replacementRequested = true;
    long deadlineMillis = group.nowMillis + 20_000;
    while (replaceVoter(follower, learner) != MembershipResult.ACCEPTED) {
      assertThat(group.nowMillis).isLessThan(deadlineMillis);
      proposeFor(100);
    }
    proposeFor(1_000);
    assertThat(leader.replica.getAppliedConfiguration().learners())
        .containsExactly(follower.member);
  }

  @Test
  void suspendedVoterResumesWhenAnotherVoterFails() {
    suspendFollower();
    otherFollower.crash();
    long crashMillis = group.nowMillis;
    group.commitCommand(leader);
    assertThat(group.nowMillis - crashMillis).isLessThan(2_000);
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  @Test
  void voterStaysSuspendedWhileBurstDelaysQuorum() {
    suspendFollower();
    long matchIndex = leader.getMemberStatus(follower).matchIndex();

    while (leader.getMemberStatus(otherFollower).lagNanos()
        <= RaftOptions.createDefault().maxPromotionLagNanos()) {
      leader.propose();
      leader.propose();
      proposeFor(8);
    }
    proposeFor(2_000);

    assertThat(leader.getMemberStatus(follower).matchIndex()).isEqualTo(matchIndex);
  }

  @Test
  void suspensionEndsIfLearnerIsNeverPromoted() {
    suspendFollower();
    long matchIndex = leader.replica.getLastIndex();
    proposeFor(35_000);
    assertThat(leader.getMemberStatus(follower).matchIndex()).isGreaterThan(matchIndex);
  }

  private void suspendFollower() {
    proposeFor(5_000);
    assertThat(countMissingEntries(follower)).isGreaterThan(ENTRIES_PER_SECOND);
  }

  private long countMissingEntries(TestHost host) {
    return leader.replica.getLastIndex() - leader.getMemberStatus(host).matchIndex();
  }

  /** Checks that each entry commits within a second. */
  private void proposeFor(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 8) {
      if (replacementRequested) {
        leader.replica.expectReplacement(follower.member, learner.member);
      }
      for (int i = 0; i < 3; i++) {
        leader.propose();
      }
      group.runFor(8);
      assertThat(Math.min(countMissingEntries(follower), countMissingEntries(otherFollower)))
          .isLessThan(ENTRIES_PER_SECOND);
    }
  }
}
