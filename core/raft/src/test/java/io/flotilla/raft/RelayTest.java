package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.RelayRefusal;
import io.flotilla.raft.RaftMessage.RelayRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RelayTest extends ScenarioBase {
  private final TestHost learner = group.addLearner();

  @Test
  void learnerGetsItsEntriesFromAFollower() {
    group.runFor(200);
    List<TestNetwork.Packet> packets = captureAppendsToLearner();

    proposeFor(1_000);

    assertThat(packets).isNotEmpty().noneMatch(packet -> packet.sender().equals(leader));
    assertLearnerIsCurrent();
  }

  @Test
  void learnerThatReachesOnlyTheLeaderIsPromoted() {
    network.dropRules.add(
        packet -> packet.recipient().equals(learner) && !packet.sender().equals(leader));

    proposeFor(4_000);

    assertThat(replaceVoter(follower, learner)).isEqualTo(MembershipResult.ACCEPTED);
  }

  @Test
  void leaderSendsEntriesThatTheFollowersHaveTrimmed() {
    network.dropAppendsTo(learner);
    proposeFor(300);
    group.runFor(100);
    follower.replica.trimLog(0);
    otherFollower.replica.trimLog(0);

    network.heal();
    group.runFor(400);

    assertLearnerIsCurrent();
  }

  @Test
  void followerRefusesToRelayEntriesOfAnotherLeader() {
    group.commitCommand(leader);
    group.runFor(200);
    EntryId previous = follower.replica.getAppliedEntry();
    network.isolateHosts(leader, follower);
    network.dropRules.add(packet -> packet.recipient().equals(leader));
    leader.propose();
    group.runFor(20);
    List<TestNetwork.Packet> appends = captureAppendsToLearner();
    List<TestNetwork.Packet> refusals =
        network.capturePackets(true, packet -> packet.message() instanceof RelayRefusal);
    long nextTerm = previous.term() + 1;
    var nextEntry = new EntryId(nextTerm, previous.index() + 1);

    follower.replica.handleMessage(
        otherFollower.member,
        new RelayRequest(nextTerm, learner.member, previous, nextEntry, nextEntry.index(), 0),
        group.getNowNanos());
    group.runFor(1);

    assertThat(refusals).hasSize(1);
    assertThat(appends).noneMatch(packet -> packet.author().equals(otherFollower));
  }

  private List<TestNetwork.Packet> captureAppendsToLearner() {
    return network.capturePackets(
        false,
        packet -> packet.recipient().equals(learner) && packet.message() instanceof AppendRequest);
  }

  private void assertLearnerIsCurrent() {
    group.runFor(20);
    assertThat(leader.getMemberStatus(learner).matchIndex())
        .isEqualTo(leader.replica.getLastIndex());
  }

  private void proposeFor(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      leader.propose();
      group.runFor(10);
    }
  }
}
