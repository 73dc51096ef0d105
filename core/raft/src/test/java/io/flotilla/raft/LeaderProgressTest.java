package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderProgressTest extends ScenarioBase {
  @Test
  void blockedLeaderHandsOverToTheVoterThatIsNotBlocked() {
    leader.blockingCause = StallCause.READS;
    follower.blockingCause = StallCause.WRITES;
    assertThat(group.runUntil(otherFollower::isLeader)).isBetween(5_000L, 6_000L);
    assertThat(leader.replica.findStallCause()).isEqualTo(StallCause.READS);
    assertThat(otherFollower.replica.getTerm()).isEqualTo(initialTerm + 1);
  }

  @Test
  void leaderWhoseEntriesAreLostIsSucceeded() {
    network.dropRules.add(
        packet -> packet.sender().equals(leader) && packet.message() instanceof AppendRequest);
    leader.propose();
    group.commitCommand(group.waitForLeaderOtherThan(leader));
    assertThat(leader.replica.findStallCause()).isEqualTo(StallCause.REPLICATION);
  }

  @Test
  void overloadedLeaderThatMakesProgressStays() {
    for (int round = 0; round < 5; round++) {
      leader.blockingCause = StallCause.WRITES;
      group.runFor(4_000);
      leader.blockingCause = null;
      group.commitCommand(leader);
    }
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  @Test
  void overloadOfFollowersCausesNoElection() {
    for (TestHost host : group.listFollowers()) {
      host.blockingCause = StallCause.WRITES;
      network.dropAppendsTo(host);
    }
    leader.propose();
    group.runFor(15_000);
    group.hosts.forEach(host -> host.blockingCause = null);
    group.runFor(500);
    network.heal();
    group.runFor(3_000);
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  @Test
  void leaderStaysIfTheOthersHaveNoQuorum() {
    follower.crash();
    network.dropAppendsTo(otherFollower);
    leader.propose();
    group.runFor(15_000);
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  @ParameterizedTest
  @CsvSource({"260, 0", "1500, 0", "1, 120"})
  void slowQuorumKeepsItsLeader(int syncMillis, int delayMillis) {
    setLatencies(syncMillis, delayMillis);
    proposeFor(15_000);
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  @ParameterizedTest
  @CsvSource({"260, 0, 10000", "520, 0, 15000", "1500, 0, 60000", "1, 175, 10000", "1, 750, 40000"})
  void slowVotersElectLeader(int syncMillis, int delayMillis, int timeoutMillis) {
    setLatencies(syncMillis, delayMillis);
    leader.crash();
    group.runFor(timeoutMillis);
    assertThat(group.findLeader()).isNotNull();
    group.commitCommand(group.findLeader());
  }

  @Test
  void commitRestoresTheElectionTimeout() {
    setLatencies(520, 0);
    leader.crash();
    group.runFor(15_000);
    setLatencies(1, 0);
    leader.start();
    group.runFor(TestGroup.SETTLE_MILLIS);
    group.findLeader().crash();
    assertThat(group.runUntil(() -> group.findLeader() != null)).isLessThan(600);
  }

  @ParameterizedTest
  @CsvSource({"80, 0", "520, 0", "1, 60", "1, 120"})
  void slowVoterTakesOverUnderLoad(int syncMillis, int delayMillis) {
    setLatencies(syncMillis, delayMillis);
    proposeFor(2_000);
    assertThat(leader.replica.transferLeadership(follower.member)).isTrue();
    proposeFor(3_000);
    assertThat(follower.isLeader()).isTrue();
    assertThat(follower.replica.getTerm()).isEqualTo(initialTerm + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "400, 400, 400, ACCEPTED",
    "400, 400, 2000, LEARNER_LAGGING",
    "400, 1, 400, LEARNER_LAGGING"
  })
  void promotionLimitFollowsSyncLatencyOfQuorum(
      int leaderSyncMillis,
      int followerSyncMillis,
      int learnerSyncMillis,
      MembershipResult expected) {
    TestHost learner = group.addLearner();
    setLatencies(followerSyncMillis, 0);
    leader.diskLatencyMillis = leaderSyncMillis;
    learner.diskLatencyMillis = learnerSyncMillis;
    proposeFor(5_000);
    assertThat(replaceVoter(follower, learner)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, ACCEPTED", "1000, LEARNER_LAGGING"})
  void promotionLimitFollowsNetworkDelayOfQuorum(int learnerSyncMillis, MembershipResult expected) {
    TestHost learner = group.addLearner();
    setLatencies(1, 120);
    learner.diskLatencyMillis = learnerSyncMillis;
    proposeFor(5_000);
    assertThat(replaceVoter(follower, learner)).isEqualTo(expected);
  }

  private void setLatencies(int syncMillis, int delayMillis) {
    group.hosts.forEach(host -> host.diskLatencyMillis = syncMillis);
    network.baseDelayMillis = delayMillis;
  }

  private void proposeFor(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
      leader.propose();
      group.runFor(20);
    }
  }
}
