package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A Raft group on simulated time, which advances in steps of one millisecond. */
final class TestGroup {
  static final int SETTLE_MILLIS = 2_000;
  private static final int TIMEOUT_MILLIS = 20_000;

  final RaftOptions options;
  final RandomGenerator random;
  final List<TestHost> hosts = new ArrayList<>();
  final TestNetwork network = new TestNetwork(this);
  final CommittedHistory history = new CommittedHistory();
  final List<Invariant> invariants = Invariant.createAll(this);
  long nowMillis;

  TestGroup(long seed, int voterCount, RaftOptions options) {
    this.options = options;
    this.random = new SplittableRandom(seed);
    List<Member> voters =
        IntStream.rangeClosed(1, voterCount).mapToObj(TestGroup::createMember).toList();
    voters.forEach(voter -> hosts.add(new TestHost(this, voter, RaftState.createInitial(voters))));
  }

  /** Returns a group that has a leader, and whose followers have applied its first entry. */
  static TestGroup createSettled(int voterCount, RaftOptions options) {
    var group = new TestGroup(1, voterCount, options);
    group.waitForLeader();
    group.runFor(200);
    return group;
  }

  static TestGroup createSettled(int voterCount) {
    return createSettled(voterCount, RaftOptions.createDefault());
  }

  long getNowNanos() {
    return nowMillis * 1_000_000;
  }

  TestHost getHost(Member member) {
    return hosts.get((int) member.replicaId() - 1);
  }

  TestHost createEmptyHost() {
    hosts.add(new TestHost(this, createMember(hosts.size() + 1), RaftState.createEmpty()));
    return hosts.getLast();
  }

  /** Adds a learner and runs until it qualifies for promotion. */
  TestHost addLearner() {
    TestHost leader = waitForLeader();
    TestHost learner = createEmptyHost();
    assertThat(leader.replica.addLearner(leader.getConfigurationIndex(), learner.member))
        .isEqualTo(MembershipResult.ACCEPTED);
    runFor(SETTLE_MILLIS);
    return learner;
  }

  /** Returns the running leader with the highest term, or null. */
  TestHost findLeader() {
    return hosts.stream()
        .filter(host -> host.isRunning() && host.isLeader())
        .max(Comparator.comparingLong(host -> host.replica.getTerm()))
        .orElse(null);
  }

  List<TestHost> listFollowers() {
    return hosts.stream().filter(host -> !host.isLeader()).toList();
  }

  TestHost waitForLeader() {
    runUntil(() -> findLeader() != null);
    return findLeader();
  }

  TestHost waitForLeaderOtherThan(TestHost previous) {
    runUntil(() -> findLeader() != null && !findLeader().equals(previous));
    return findLeader();
  }

  /** Proposes a command and returns its index once {@code leader} has applied it. */
  long commitCommand(TestHost leader) {
    long index = leader.propose();
    assertThat(index).isPositive();
    runUntil(() -> leader.replica.getAppliedIndex() >= index);
    return index;
  }

  /** Returns the simulated milliseconds until {@code condition} held. */
  long runUntil(BooleanSupplier condition) {
    long startMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis - startMillis > TIMEOUT_MILLIS) {
        throw new AssertionError(
            "Timeout:\n"
                + hosts.stream().map(TestHost::toString).collect(Collectors.joining("\n")));
      }
      runFor(1);
    }
    return nowMillis - startMillis;
  }

  void runFor(int durationMillis) {
    for (int i = 0; i < durationMillis; i++) {
      nowMillis++;
      network.deliverMessages();
      for (TestHost host : hosts) {
        if (host.isRunning()) {
          host.runStep(nowMillis);
        }
      }
    }
  }

  private static Member createMember(int id) {
    return new Member(id, id, id);
  }
}
