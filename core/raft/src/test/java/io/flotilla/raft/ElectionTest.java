package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.StaleTermNotice;
import io.flotilla.raft.RaftMessage.TimeoutNow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ElectionTest extends ScenarioBase {
  @Test
  void singleVoterCommitsAndReadsAlone() {
    TestGroup single = TestGroup.createSettled(1);
    single.commitCommand(single.findLeader());
    List<Boolean> results = single.findLeader().requestRead();
    single.runFor(1);
    assertThat(results).containsExactly(true);
  }

  @Test
  void followerThatCannotHearLeaderDoesNotDeposeIt() {
    network.dropRules.add(
        packet -> packet.sender().equals(leader) && packet.recipient().equals(follower));
    group.runFor(TestGroup.SETTLE_MILLIS);
    assertThat(follower.getStatus().role()).isEqualTo(Role.PRE_CANDIDATE);
    assertThat(group.hosts).allMatch(host -> host.replica.getTerm() == initialTerm);
  }

  @Test
  void longestLogWinsAlthoughShorterLogHasHigherTerm() {
    network.isolateHosts(follower);
    group.commitCommand(leader);
    follower.replica.handleMessage(
        leader.member, new StaleTermNotice(initialTerm + 5), group.getNowNanos());
    leader.crash();
    network.heal();
    assertThat(group.waitForLeader()).isSameAs(otherFollower);
  }

  @Test
  void leaderThatCannotReceiveStepsDown() {
    network.dropRules.add(packet -> packet.recipient().equals(leader));
    group.commitCommand(group.waitForLeaderOtherThan(leader));
    assertThat(leader.propose()).isEqualTo(RaftReplica.NO_INDEX);
  }

  @ParameterizedTest(name = "notificationSkewMillis={0}")
  @ValueSource(ints = {0, 5, 19, 20, 21, 29, 30, 31, 50})
  void deadLeaderIsReplacedWithoutElectionTimeout(int notificationSkewMillis) {
    leader.crash();
    follower.replica.handlePeerDeath(leader.member.nodeId());
    group.runFor(notificationSkewMillis);
    otherFollower.replica.handlePeerDeath(leader.member.nodeId());
    assertThat(group.runUntil(() -> group.findLeader() != null)).isLessThan(150);
  }

  @ParameterizedTest(name = "firstFollowerDefers={0}")
  @ValueSource(booleans = {true, false})
  void deferringVoterLosesElection(boolean firstFollowerDefers) {
    (firstFollowerDefers ? follower : otherFollower).replica.setDeferringElections(true);
    leader.crash();
    assertThat(group.waitForLeader()).isSameAs(firstFollowerDefers ? otherFollower : follower);
  }

  @Test
  void deferringVoterWithLongestLogIsElectedWithoutDelay() {
    follower.replica.setDeferringElections(true);
    network.isolateHosts(otherFollower);
    group.commitCommand(leader);
    leader.crash();
    network.heal();
    List.of(follower, otherFollower)
        .forEach(host -> host.replica.handlePeerDeath(leader.member.nodeId()));
    assertThat(group.runUntil(follower::isLeader)).isLessThan(150);
  }

  @Test
  void deferringVotersElectOneOfThemselves() {
    group.hosts.forEach(host -> host.replica.setDeferringElections(true));
    leader.crash();
    assertThat(group.runUntil(() -> group.findLeader() != null)).isLessThan(850);
  }

  @Test
  void scaledTimeoutOutlastsSilenceAndStillReplacesLeader() {
    group.hosts.forEach(host -> host.replica.setElectionTimeoutScale(8));
    group.runFor(100);
    network.isolateHosts(leader);
    group.runFor(2_000);
    assertThat(leader.isLeader()).isTrue();
    assertThat(group.hosts).allMatch(host -> host.replica.getTerm() == initialTerm);
    assertThat(group.runUntil(() -> follower.isLeader() || otherFollower.isLeader()))
        .isLessThan(2_500);
    assertThat(leader.isLeader()).isFalse();
  }

  @Test
  void pauseOfAllProcessesCausesNoElection() {
    group.hosts.forEach(host -> host.paused = true);
    group.runFor(TestGroup.SETTLE_MILLIS);
    group.hosts.forEach(host -> host.paused = false);
    group.runFor(TestGroup.SETTLE_MILLIS);
    assertThat(group.findLeader().replica.getTerm()).isEqualTo(initialTerm);
  }

  @Test
  void leaderWithStalledDiskCommitsAndThenTransfersLeadership() {
    leader.diskStalled = true;
    group.commitCommand(leader);
    assertThat(leader.isLeader()).isTrue();
    group.commitCommand(group.waitForLeaderOtherThan(leader));
  }

  @Test
  void stallOfAllDisksCausesNoElection() {
    group.hosts.forEach(host -> host.diskStalled = true);
    long index = leader.propose();
    group.runFor(3 * TestGroup.SETTLE_MILLIS);
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
    assertThat(group.findLeader().replica.getTerm()).isEqualTo(initialTerm);
  }

  @Test
  void transferTakesFewRoundTrips() {
    leader.propose();
    assertThat(leader.replica.transferLeadership(follower.member)).isTrue();
    assertThat(group.runUntil(follower::isLeader)).isLessThan(15);
  }

  @Test
  void transferToLaggingVoterBlocksNoProposal() {
    follower.diskStalled = true;
    leader.propose();
    group.runFor(100);
    assertThat(leader.replica.transferLeadership(follower.member)).isTrue();
    for (int i = 0; i < 200; i++) {
      group.commitCommand(leader);
    }
    assertThat(leader.replica.transferLeadership(follower.member)).isFalse();
  }

  @Test
  void transferIsAbortedIfTargetDoesNotCampaign() {
    network.dropRules.add(packet -> packet.message() instanceof TimeoutNow);
    leader.replica.transferLeadership(follower.member);
    group.runFor(1);
    assertThat(leader.propose()).isEqualTo(RaftReplica.NO_INDEX);
    group.runUntil(leader.replica::isAcceptingProposals);
    assertThat(leader.replica.getTerm()).isEqualTo(initialTerm);
  }

  @ParameterizedTest(name = "receivedByLeader={0}")
  @ValueSource(booleans = {true, false})
  void secondLeaderOfTermEndsThatTerm(boolean receivedByLeader) {
    var heartbeat = new RaftMessage.Heartbeat(initialTerm, 0, EntryId.NONE, 0, 0);
    TestHost recipient = receivedByLeader ? leader : follower;

    recipient.replica.handleMessage(otherFollower.member, heartbeat, group.getNowNanos());
    group.runFor(TestGroup.SETTLE_MILLIS);

    assertThat(group.waitForLeader().replica.getTerm()).isGreaterThan(initialTerm + 1);
    group.commitCommand(group.waitForLeader());
  }

  @Test
  void transferToLearnerIsRefused() {
    assertThat(leader.replica.transferLeadership(group.addLearner().member)).isFalse();
  }
}
