package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendResponse;
import io.flotilla.raft.RaftMessage.Heartbeat;
import org.junit.jupiter.api.Test;

final class SnapshotTest extends ScenarioBase {
  @Test
  void followerBehindTrimmedLogResumesFromSnapshotOfAnotherFollower() {
    follower.pullsSnapshots = false;
    network.isolateHosts(follower);
    long index = group.commitCommand(leader);
    group.runFor(100);
    leader.replica.trimLog(0);
    assertThat(leader.replica.getLogBytes()).isZero();
    network.heal();
    group.runUntil(() -> follower.requiredSnapshotIndex == index);
    assertThat(leader.getMemberStatus(follower).snapshotNeeded()).isTrue();
    assertThat(follower.installSnapshotOf(otherFollower)).isTrue();
    otherFollower.crash();
    group.commitCommand(leader);
  }

  @Test
  void learnerStartsFromSnapshotThatPredatesItsAddition() {
    TestHost learner = group.createEmptyHost();
    assertThat(learner.installSnapshotOf(follower)).isTrue();
    leader.replica.addLearner(leader.getConfigurationIndex(), learner.member);
    group.runFor(200);
    assertThat(learner.replica.getAppliedConfiguration().learners())
        .containsExactly(learner.member);
    assertThat(learner.requiredSnapshotIndex).isZero();
  }

  @Test
  void snapshotCarriesJointConfiguration() {
    TestHost learner = group.addLearner();
    network.isolateHosts(follower);
    startReplacement(follower, learner);
    leader.configurationVetoed = true;
    group.runFor(100);
    assertThat(follower.installSnapshotOf(leader)).isTrue();
    follower.restart();
    assertThat(follower.replica.getConfiguration().outgoingVoters()).contains(follower.member);
  }

  @Test
  void snapshotAtCommitIndexIsIgnored() {
    assertThat(follower.installSnapshotOf(leader)).isFalse();
  }

  @Test
  void matchingSnapshotKeepsLaterEntries() {
    network.dropRules.add(packet -> packet.message() instanceof Heartbeat);
    long snapshotIndex = leader.propose();
    long lastIndex = leader.propose();
    group.runFor(5);
    assertThat(
            follower.replica.installSnapshot(
                new EntryId(initialTerm, snapshotIndex), leader.replica.getConfiguration()))
        .isTrue();
    assertThat(follower.replica.getLastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void conflictingSnapshotDiscardsUncommittedConfiguration() {
    network.isolateHosts(leader);
    for (int i = 0; i < 5; i++) {
      leader.propose();
    }
    leader.replica.addLearner(leader.getConfigurationIndex(), group.createEmptyHost().member);
    TestHost successor = group.waitForLeaderOtherThan(leader);
    long index = group.commitCommand(successor);
    group.runUntil(() -> !leader.isLeader());
    assertThat(leader.installSnapshotOf(successor)).isTrue();
    assertThat(leader.replica.getLastIndex()).isEqualTo(index);
    assertThat(leader.replica.getConfiguration().learners()).isEmpty();
  }

  @Test
  void leaderIgnoresAcknowledgmentOfEntryThatItLacks() {
    network.isolateHosts(leader);
    long index = leader.propose();
    var response = new AppendResponse(initialTerm, new EntryId(initialTerm - 1, index), 0);
    leader.replica.handleMessage(follower.member, response, group.getNowNanos());
    group.runFor(10);
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
  }
}
