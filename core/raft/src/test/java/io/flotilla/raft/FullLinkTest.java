package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.RelayRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each link carries 1,000 entries per second, and each member needs 375 unless a test says so. */
final class FullLinkTest extends ScenarioBase {
  private static final int ENTRIES_PER_SECOND = 375;

  private final TestHost learner = group.addLearner();
  private final Map<TestHost, Long> linkIdleMillis = new HashMap<>();
  private int millisPerThreeEntries = 8;

  @BeforeEach
  void limitLinks() {
    network.dropRules.add(
        packet -> {
          if (!(packet.message() instanceof AppendRequest
              || packet.message() instanceof RelayRequest)) {
            return false;
          }
          long idleMillis =
              Math.max(linkIdleMillis.getOrDefault(packet.sender(), 0L), group.nowMillis)
                  + (packet.message() instanceof AppendRequest request
                      ? request.entries().size()
                      : 0);
          linkIdleMillis.put(packet.sender(), idleMillis);
          network.enqueuePacket(packet, (int) (idleMillis - group.nowMillis) + 1);
          return true;
        });
  }

  @Test
  void learnerTakesNoBandwidthFromVotersWithoutRelays() {
    network.relaysSupported = false;
    proposeFor(20_000);
    assertThat(countMissingEntries(follower)).isLessThan(ENTRIES_PER_SECOND);
    assertThat(countMissingEntries(otherFollower)).isLessThan(ENTRIES_PER_SECOND);
  }

  @Test
  void learnerWithBacklogIsPromotedOnNearlyFullLink() {
    network.relaysSupported = false;
    proposeFor(20_000);
    network.relaysSupported = true;
    millisPerThreeEntries = 7;
    promoteLearner(follower, learner);
    assertThat(leader.replica.getAppliedConfiguration().learners())
        .containsExactly(follower.member);
  }

  @Test
  void relayedLearnerDelaysNoVoter() {
    proposeFor(20_000);
    for (TestHost host : List.of(follower, otherFollower, learner)) {
      assertThat(countMissingEntries(host)).isLessThan(20);
    }
  }

  @Test
  void twoLearnersCatchUpAfterAVoterHasFailed() {
    TestHost otherLearner = group.addLearner();
    proposeFor(2_000);
    otherFollower.crash();
    proposeFor(2_000);
    promoteLearner(otherFollower, otherLearner);
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  private void promoteLearner(TestHost voter, TestHost successor) {
    long deadlineMillis = group.nowMillis + 20_000;
    while (replaceVoter(voter, successor) != MembershipResult.ACCEPTED) {
      assertThat(group.nowMillis).isLessThan(deadlineMillis);
      proposeFor(100);
    }
    proposeFor(1_000);
  }

  private long countMissingEntries(TestHost host) {
    return leader.replica.getLastIndex() - leader.getMemberStatus(host).matchIndex();
  }

  /** Checks that each entry commits within a second. */
  private void proposeFor(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += millisPerThreeEntries) {
      for (int i = 0; i < 3; i++) {
        leader.propose();
      }
      group.runFor(millisPerThreeEntries);
      assertThat(Math.min(countMissingEntries(follower), countMissingEntries(otherFollower)))
          .isLessThan(ENTRIES_PER_SECOND);
    }
  }
}
