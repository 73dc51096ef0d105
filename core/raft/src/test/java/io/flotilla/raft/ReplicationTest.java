package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.AppendResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReplicationTest extends ScenarioBase {
  @Test
  void appendCostsOneRequestAndOneResponsePerFollower() {
    var packets = network.capturePackets(false, packet -> !packet.message().isControl());
    group.commitCommand(leader);
    group.runFor(200);
    assertThat(packets).hasSize(4);
    assertThat(follower.replica.getAppliedIndex()).isEqualTo(leader.replica.getLastIndex());
  }

  @Test
  void windowAndMessageSizeAreBounded() {
    follower.diskStalled = true;
    var packets =
        network.capturePackets(
            false, p -> p.recipient().equals(follower) && !p.message().isControl());
    for (int i = 0; i < 200; i++) {
      leader.replica.propose(new byte[36]);
    }
    assertThat(leader.replica.getUncommittedBytes()).isEqualTo(20_000);
    group.runFor(200);
    List<Integer> entryCounts =
        packets.stream().map(p -> ((AppendRequest) p.message()).entries().size()).toList();
    assertThat(entryCounts).allMatch(count -> count <= 10);
    assertThat(entryCounts.stream().mapToInt(count -> count).sum()).isEqualTo(50);
    assertThat(leader.replica.getUncommittedBytes()).isZero();
  }

  @Test
  void entryAboveBothLimitsIsReplicated() {
    long index = leader.replica.propose(new byte[100_000]);
    group.runFor(10);
    assertThat(leader.replica.getCommitIndex()).isEqualTo(index);
  }

  @Test
  void lostLastMessageIsRetransmitted() {
    network.isolateHosts(leader);
    long index = leader.propose();
    group.runFor(1);
    network.heal();
    group.runFor(150);
    assertThat(leader.replica.getCommitIndex()).isEqualTo(index);
  }

  @Test
  void entryOfEarlierTermCommitsOnlyWithEntryOfCurrentTerm() {
    network.dropAppendsTo(otherFollower);
    long index = leader.replica.propose(new byte[2_000]);
    group.runFor(1);
    leader.crash();
    network.heal();
    assertThat(group.waitForLeader()).isSameAs(follower);
    network.dropRules.add(
        packet ->
            packet.message() instanceof AppendRequest request
                && request.entries().stream().anyMatch(entry -> entry.term() > initialTerm));
    group.runFor(200);
    assertThat(follower.getMemberStatus(otherFollower).matchIndex()).isEqualTo(index);
    assertThat(follower.replica.getCommitIndex()).isLessThan(index);
  }

  @Test
  void completionOfOverwrittenWriteIsNotAcknowledged() {
    long base = follower.replica.getLastIndex();
    network.isolateHosts(follower);
    follower.diskStalled = true;
    var responses =
        network.capturePackets(true, packet -> packet.message() instanceof AppendResponse);
    EntryId previous = follower.replica.getCommittedEntry();
    assertThat(previous.index()).isEqualTo(base);
    deliverAppend(9, previous, 0);
    follower.replica.handleWriteDurable(follower.disk.completeWrite(Long.MAX_VALUE));
    // The entries of term 9 are overwritten by term 10, whose write then stays pending.
    deliverAppend(9, previous, 0, createEntry(9, base + 1), createEntry(9, base + 2));
    deliverAppend(10, previous, 0);
    deliverAppend(10, previous, 0, createEntry(10, base + 1), createEntry(10, base + 2));
    follower.disk.completeWrite(Long.MAX_VALUE);
    follower.replica.handleWriteDurable(follower.disk.completeWrite(Long.MAX_VALUE));
    group.runFor(1);
    assertThat(((AppendResponse) responses.getLast().message()).durableEntry()).isEqualTo(previous);
  }

  @Test
  void emptyAppendNeitherCommitsNorTruncatesUnverifiedEntries() {
    long base = follower.replica.getLastIndex();
    network.isolateHosts(follower);
    EntryId previous = new EntryId(initialTerm, base);
    deliverAppend(9, previous, 0, createEntry(9, base + 1));
    deliverAppend(10, previous, base + 5);
    assertThat(follower.replica.getCommitIndex()).isEqualTo(base);
    assertThat(follower.replica.getLastIndex()).isEqualTo(base + 1);
  }

  @Test
  void readsShareOneRoundThatWaitsForNoHeartbeatOrDisk() {
    group.hosts.forEach(host -> host.diskStalled = true);
    var requests =
        network.capturePackets(false, packet -> packet.message() instanceof AppendRequest);
    leader.propose();
    List<List<Boolean>> results = Stream.generate(leader::requestRead).limit(10).toList();
    group.runFor(3);
    assertThat(results).containsOnly(List.of(true));
    assertThat(requests).hasSize(2);
  }

  @Test
  void acknowledgmentsOfSteadyWritesCarryTheReadRound() {
    commitOnAllReplicas();
    var responses =
        network.capturePackets(false, packet -> packet.message() instanceof AppendResponse);
    long index = leader.propose();
    List<Boolean> results = leader.requestRead();
    group.runUntil(() -> !results.isEmpty());
    assertThat(results).containsExactly(true);
    assertThat(leader.replica.getAppliedIndex()).isEqualTo(index);
    group.runFor(10);
    assertThat(responses).hasSize(2);
  }

  @Test
  void diskStallDuringSteadyWritesDelaysAReadBrieflyAtMost() {
    commitOnAllReplicas();
    group.hosts.forEach(host -> host.diskStalled = true);
    network.dropRules.add(packet -> packet.message() instanceof RaftMessage.Heartbeat);
    leader.propose();
    List<Boolean> results = leader.requestRead();
    group.runFor(17);
    assertThat(results).containsExactly(true);
  }

  private void commitOnAllReplicas() {
    long index = leader.propose();
    group.runUntil(
        () -> leader.getStatus().members().stream().allMatch(m -> m.matchIndex() == index));
  }

  @Test
  void abandonedReadFailsWithoutAnotherFlush() {
    List<Boolean> results = leader.requestRead();
    assertThat(results).isEmpty();
    leader.replica.abandonReads();
    assertThat(results).containsExactly(false);
  }

  @Test
  void delayedResponsesDoNotConfirmReadOnDeposedLeader() {
    var responses = network.capturePackets(true, packet -> packet.recipient().equals(leader));
    leader.requestRead();
    group.runFor(5);
    leader.paused = true;
    List<TestNetwork.Packet> delayed = List.copyOf(responses);
    group.commitCommand(group.waitForLeader());
    leader.paused = false;
    List<Boolean> results = leader.requestRead();
    delayed.forEach(packet -> network.enqueuePacket(packet, 2));
    group.runUntil(() -> !results.isEmpty());
    assertThat(results).containsExactly(false);
  }

  @Test
  void newLeaderAnswersNoReadBeforeItCommitsInItsTerm() {
    leader.crash();
    network.dropRules.add(packet -> packet.message() instanceof AppendRequest);
    List<Boolean> results = group.waitForLeader().requestRead();
    group.runFor(200);
    assertThat(results).isEmpty();
    network.heal();
    group.runFor(200);
    assertThat(results).containsExactly(true);
  }

  private void deliverAppend(long term, EntryId previous, long commitIndex, Entry... entries) {
    var request = new AppendRequest(term, previous, List.of(entries), commitIndex, 0, 0);
    follower.replica.handleMessage(otherFollower.member, request, group.getNowNanos());
    group.runFor(1);
  }

  private static Entry createEntry(long term, long index) {
    return new Entry(term, index, new Payload.NoOp());
  }
}
