package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.Heartbeat;
import io.flotilla.raft.RaftMessage.StateResponse;
import io.flotilla.raft.RaftMessage.VoteRequest;
import io.flotilla.raft.RaftMessage.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class StartupTest extends ScenarioBase {
  private static final int LONG_OUTAGE_MILLIS = 310_000;

  @Test
  void majorityServesAfterPowerFailureWithoutThirdVoter() {
    group.commitCommand(leader);
    group.hosts.forEach(TestHost::crash);
    follower.start();
    otherFollower.start();
    assertThat(group.commitCommand(group.waitForLeader())).isEqualTo(group.history.getLastIndex());
  }

  @Test
  void rebootedMajorityServesWithoutThirdVoterOnlyAfterConfirmationOfBothDisks() {
    rebootMajorityWithoutLeader();
    group.runFor(LONG_OUTAGE_MILLIS);
    assertThat(group.findLeader()).isNull();

    follower.replica.handleDiskConfirmation();
    group.runFor(3 * TestGroup.SETTLE_MILLIS);
    assertThat(group.findLeader()).isNull();

    otherFollower.replica.handleDiskConfirmation();
    assertThat(group.commitCommand(group.waitForLeader())).isEqualTo(group.history.getLastIndex());
  }

  @Test
  void rebootedReplicaNeedsNoEntryThatLeaderAppendedAfterItsFirstAnswer() {
    network.dropRules.add(packet -> packet.message() instanceof AppendRequest);
    leader.propose();
    follower.diskStatus = DiskStatus.REBOOTED;
    follower.restart();
    group.runFor(10);
    network.heal();
    network.dropAppendsTo(follower);
    group.commitCommand(leader);
    network.dropAppendsTo(otherFollower);
    leader.propose();
    group.runFor(200);
    leader.crash();
    network.heal();

    assertThat(group.commitCommand(group.waitForLeader())).isEqualTo(group.history.getLastIndex());
  }

  @Test
  void rebootedMajorityServesOnceThirdVoterAnswers() {
    rebootMajorityWithoutLeader();
    group.runFor(3 * TestGroup.SETTLE_MILLIS);

    leader.start();

    assertThat(group.commitCommand(group.waitForLeader())).isEqualTo(group.history.getLastIndex());
  }

  @Test
  void rebootedMajorityOfOutdatedConfigurationHearsFromPromotedVoter() {
    RaftState backup = follower.disk.getDurableState();
    otherFollower.crash();
    TestHost promoted = group.addLearner();
    assertThat(replaceVoter(otherFollower, promoted)).isEqualTo(MembershipResult.ACCEPTED);
    group.runFor(200);
    long index = group.commitCommand(leader);
    group.runFor(200);

    leader.crash();
    follower.diskStatus = DiskStatus.REBOOTED;
    otherFollower.diskStatus = DiskStatus.REBOOTED;
    promoted.diskStatus = DiskStatus.UNKNOWN_AGE;
    promoted.restart();
    follower.restartFromBackup(backup);
    otherFollower.start();
    group.runFor(LONG_OUTAGE_MILLIS);

    assertThat(group.findLeader()).isNull();
    leader.start();
    group.runUntil(() -> follower.replica.getAppliedIndex() > index);
  }

  @Test
  void replicaWithoutMatchingMarkerWaitsForOtherHolderOfEntry() {
    long index = loseEntryOnFollower();
    leader.crash();
    network.heal();
    group.runFor(3 * TestGroup.SETTLE_MILLIS);
    assertThat(group.findLeader()).isNull();
    assertThat(follower.getStatus().lifecycle()).isEqualTo(Lifecycle.STARTING);
    leader.start();
    group.runUntil(() -> otherFollower.replica.getAppliedIndex() > index);
  }

  @ParameterizedTest(name = "diskStatus={0}")
  @EnumSource(DiskStatus.class)
  void replicaCastsNoVoteForLogBehindCommittedEntryThatItHeardOf(DiskStatus diskStatus) {
    loseEntryOnFollower();
    follower.diskStatus = diskStatus;
    follower.restart();
    network.heal();
    network.dropRules.add(
        packet -> packet.sender().equals(leader) && !(packet.message() instanceof StateResponse));
    group.runUntil(() -> follower.getStatus().lifecycle() == Lifecycle.ACTIVE);
    leader.crash();
    group.runFor(3 * TestGroup.SETTLE_MILLIS);
    assertThat(group.findLeader()).isNull();
  }

  @Test
  void restoredMajorityElectsNoLeader() {
    RaftState leaderBackup = leader.disk.getDurableState();
    loseEntryOnFollower();
    leader.diskStatus = DiskStatus.UNKNOWN_AGE;
    leader.restartFromBackup(leaderBackup);
    network.heal();

    group.runFor(LONG_OUTAGE_MILLIS);

    assertThat(group.findLeader()).isNull();
    assertThat(follower.getStatus().lifecycle()).isEqualTo(Lifecycle.STARTING);
  }

  @Test
  void restoredReplicaPassesOnCommittedEntryThatItHasNotCopiedYet() {
    RaftState leaderBackup = leader.disk.getDurableState();
    loseEntryOnFollower();
    network.heal();
    network.dropRules.add(
        packet -> packet.sender().equals(leader) && !(packet.message() instanceof StateResponse));
    group.runUntil(() -> follower.getStatus().lifecycle() == Lifecycle.ACTIVE);
    leader.diskStatus = DiskStatus.UNKNOWN_AGE;
    leader.restartFromBackup(leaderBackup);
    network.heal();

    group.runFor(LONG_OUTAGE_MILLIS);

    assertThat(group.findLeader()).isNull();
  }

  @ParameterizedTest(name = "diskStatus={0}")
  @EnumSource(names = {"REBOOTED", "UNKNOWN_AGE"})
  void onlyVoterWithUnverifiedDiskServesOnlyAfterConfirmation(DiskStatus diskStatus) {
    TestGroup single = TestGroup.createSettled(1);
    TestHost voter = single.findLeader();
    voter.diskStatus = diskStatus;
    voter.restart();
    single.runFor(LONG_OUTAGE_MILLIS);
    assertThat(single.findLeader()).isNull();

    voter.replica.handleDiskConfirmation();

    assertThat(single.commitCommand(single.waitForLeader()))
        .isEqualTo(single.history.getLastIndex());
  }

  @Test
  void replicaCatchesUpUnderContinuousAppends() {
    follower.diskStatus = DiskStatus.UNKNOWN_AGE;
    follower.restart();
    assertThat(follower.replica.isCaughtUpSinceStart()).isFalse();
    for (int i = 0; i < 200; i++) {
      leader.propose();
      group.runFor(1);
    }
    assertThat(follower.replica.getAppliedIndex()).isLessThan(follower.replica.getLastIndex());
    assertThat(follower.replica.isCaughtUpSinceStart()).isTrue();
  }

  @Test
  void uncommittedTailOfFailedLeaderDoesNotBlockElection() {
    network.dropRules.add(packet -> packet.message() instanceof AppendRequest);
    leader.propose();
    follower.restart();
    group.runFor(10);
    leader.crash();
    network.heal();
    assertThat(group.commitCommand(group.waitForLeader())).isEqualTo(group.history.getLastIndex());
  }

  @Test
  void replicaCastsNoVoteInHighestTermThatItHeardOf() {
    network.dropRules.add(packet -> packet.message() instanceof Heartbeat);
    group.runFor(5);
    follower.restartFromBackup(RaftState.createInitial(leader.replica.getConfiguration().voters()));
    group.runFor(10);
    var responses =
        network.capturePackets(true, packet -> packet.message() instanceof VoteResponse);
    var request =
        new VoteRequest(
            initialTerm, RaftMessage.VoteKind.TRANSFER, new EntryId(initialTerm, 100), 1);
    follower.replica.handleMessage(otherFollower.member, request, group.getNowNanos());
    group.runFor(10);
    assertThat(responses.getFirst().message())
        .isEqualTo(new VoteResponse(initialTerm, request.kind(), false));
  }

  @Test
  void regressedVoterIsReportedOnBothSidesAndCountsTowardNoQuorum() {
    loseEntryOnFollower();
    network.heal();
    group.runUntil(() -> leader.getMemberStatus(follower).regressed());
    assertThat(follower.reportedStop).isEqualTo(Lifecycle.REGRESSED);
    otherFollower.crash();
    long index = leader.propose();
    group.runUntil(() -> !leader.isLeader());
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
  }

  @Test
  void entryThatPausedLeaderOfFiveCommitsWithLostAcknowledgmentSurvives() {
    TestGroup five = TestGroup.createSettled(5);
    TestHost paused = five.findLeader();
    TestHost restored = five.listFollowers().get(0);
    TestHost delayed = five.listFollowers().get(1);
    RaftState backup = restored.disk.getDurableState();
    var appends =
        five.network.capturePackets(
            true,
            packet ->
                packet.message() instanceof AppendRequest && !packet.recipient().equals(restored));
    long index = paused.propose();
    five.runFor(20);
    paused.paused = true;
    restored.diskStatus = DiskStatus.UNKNOWN_AGE;
    restored.restartFromBackup(backup);
    five.network.dropRules.add(
        packet -> packet.message() instanceof VoteRequest || packet.recipient().equals(paused));
    five.runFor(3 * TestGroup.SETTLE_MILLIS);

    five.network.heal();
    five.network.isolateHosts(paused, delayed);
    appends.stream()
        .filter(packet -> packet.recipient().equals(delayed))
        .forEach(packet -> five.network.enqueuePacket(packet, 1));
    paused.paused = false;
    five.runFor(100);

    assertThat(paused.replica.getCommitIndex()).isEqualTo(index);
    paused.crash();
    five.runFor(3 * TestGroup.SETTLE_MILLIS);
    assertThat(five.findLeader()).isNull();

    five.network.heal();
    assertThat(five.waitForLeader()).isSameAs(delayed);
  }

  @Test
  void twoRestoredVotersOfFiveCatchUp() {
    TestGroup five = TestGroup.createSettled(5);
    List<TestHost> restored = five.listFollowers().subList(0, 2);
    for (TestHost host : restored) {
      host.diskStatus = DiskStatus.UNKNOWN_AGE;
      host.restart();
    }

    five.runFor(TestGroup.SETTLE_MILLIS);

    assertThat(restored).allMatch(host -> host.replica.isVerifiedByVoters());
  }

  @ParameterizedTest(name = "diskStatus={0}")
  @EnumSource(names = {"REBOOTED", "UNKNOWN_AGE"})
  void learnerWithUnverifiedDiskReplacesDeadVoter(DiskStatus diskStatus) {
    otherFollower.destroy();
    TestHost learner = group.addLearner();
    learner.diskStatus = diskStatus;
    learner.restart();
    group.runFor(TestGroup.SETTLE_MILLIS);

    startReplacement(otherFollower, learner);
    group.runFor(200);
    follower.crash();

    assertThat(group.commitCommand(leader)).isEqualTo(group.history.getLastIndex());
  }

  @Test
  void copyOfFormerOnlyVoterIsNotVerifiedByRemovedVoter() {
    TestGroup pair = TestGroup.createSettled(2);
    TestHost copied = pair.findLeader();
    TestHost removed = pair.listFollowers().getFirst();
    RaftState staleState = removed.disk.getDurableState();
    copied.replica.removeVoter(copied.getConfigurationIndex(), removed.member);
    pair.runFor(200);
    copied.diskStatus = DiskStatus.UNKNOWN_AGE;
    copied.restart();
    removed.restartFromBackup(staleState);

    pair.runFor(3 * TestGroup.SETTLE_MILLIS);

    assertThat(copied.getStatus().lifecycle()).isEqualTo(Lifecycle.STARTING);
  }

  private void rebootMajorityWithoutLeader() {
    group.commitCommand(leader);
    for (TestHost host : group.hosts) {
      host.crash();
      host.diskStatus = DiskStatus.REBOOTED;
    }
    follower.start();
    otherFollower.start();
  }

  /** Commits an entry on the leader and {@code follower} only, and rolls back the latter's disk. */
  private long loseEntryOnFollower() {
    RaftState backup = follower.disk.getDurableState();
    network.isolateHosts(otherFollower);
    long index = group.commitCommand(leader);
    follower.diskStatus = DiskStatus.UNKNOWN_AGE;
    follower.restartFromBackup(backup);
    return index;
  }
}
