package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A group has three successive memberships, and then commits a last entry. Each replica that has
 * that entry is down or erased. The test starts every combination of the others that the failure
 * model permits, each with its disk from any of the memberships.
 */
final class OldDiskCombinationTest {
  private static final int MAX_VOTER_COUNT = 5;
  private static final int MEMBERSHIP_COUNT = 3;

  /** Heartbeats every 10 ms, and elections after 30 to 60 ms. */
  private static final RaftOptions SHORT_TIMEOUTS =
      new RaftOptions(
          10_000_000,
          30_000_000,
          60_000_000,
          10_000_000,
          100_000_000,
          500_000_000,
          30_000_000,
          100_000_000,
          256 << 10,
          4 << 20);

  enum Change {
    ADD(1),
    REMOVE(-1),
    REPLACE(0);

    final int voterCountDelta;

    Change(int voterCountDelta) {
      this.voterCountDelta = voterCountDelta;
    }
  }

  /** The state of a disk dates from a membership. It was restored, or has been off since then. */
  private record Disk(int membershipIndex, boolean restored) {
    static final Disk ABSENT = new Disk(MEMBERSHIP_COUNT, false);

    boolean hasAcknowledgedEndOf(int index) {
      return restored || membershipIndex > index;
    }
  }

  private static final List<Disk> DISKS =
      Stream.concat(
              Stream.of(Disk.ABSENT),
              IntStream.range(0, MEMBERSHIP_COUNT)
                  .boxed()
                  .flatMap(index -> Stream.of(new Disk(index, false), new Disk(index, true))))
          .toList();

  private final List<Configuration> memberships = new ArrayList<>();

  /** By membership and host. The last element follows the last entry. */
  private final List<List<RaftState>> states = new ArrayList<>();

  private final List<List<Disk>> combinations = new ArrayList<>();
  private TestGroup original;
  private long lastIndex;

  static Stream<Arguments> listHistories() {
    List<Arguments> histories = new ArrayList<>();
    for (int voterCount = 1; voterCount <= MAX_VOTER_COUNT; voterCount++) {
      for (Change first : Change.values()) {
        for (Change second : Change.values()) {
          int secondCount = voterCount + first.voterCountDelta;
          int lastCount = secondCount + second.voterCountDelta;
          if (IntStream.of(secondCount, lastCount).allMatch(n -> n >= 1 && n <= MAX_VOTER_COUNT)) {
            histories.add(Arguments.of(voterCount, List.of(first, second)));
          }
        }
      }
    }
    return histories.stream();
  }

  @ParameterizedTest(name = "voterCount={0} changes={1}")
  @MethodSource("listHistories")
  void oldDisksWaitForReplicaWithLastEntry(int voterCount, List<Change> changes) {
    recordHistory(voterCount, changes);
    addCombinations(new ArrayList<>());
    assertThat(combinations).isNotEmpty();
    IntStream.range(0, combinations.size())
        .parallel()
        .forEach(index -> checkCombination(index, combinations.get(index)));
  }

  private void recordHistory(int voterCount, List<Change> changes) {
    original = TestGroup.createSettled(voterCount);
    List<TestHost> learners = new ArrayList<>();
    changes.stream()
        .filter(change -> change != Change.REMOVE)
        .forEach(_ -> learners.add(original.addLearner()));
    for (Change change : changes) {
      recordMembership();
      changeMembership(change, change == Change.REMOVE ? null : learners.removeFirst().member);
    }
    recordMembership();
    lastIndex = original.commitCommand(original.waitForLeader());
    recordStates();
  }

  private void changeMembership(Change change, Member learner) {
    Configuration current = memberships.getLast();
    Member outgoing = change == Change.ADD ? null : current.voters().getFirst();
    original.runUntil(
        () -> {
          RaftReplica leader = original.waitForLeader().replica;
          MembershipResult result =
              learner == null
                  ? leader.removeVoter(current.index(), outgoing)
                  : leader.replaceVoter(current.index(), outgoing, learner);
          if (result == MembershipResult.LEADER_WOULD_BE_DEMOTED) {
            leader.transferLeadership(null);
          }
          return result == MembershipResult.ACCEPTED;
        });
    original.runFor(TestGroup.SETTLE_MILLIS);
  }

  private void recordMembership() {
    TestHost leader = original.waitForLeader();
    original.commitCommand(leader);
    memberships.add(leader.replica.getConfiguration());
    recordStates();
  }

  private void recordStates() {
    original.runFor(200);
    states.add(original.hosts.stream().map(host -> host.disk.getDurableState()).toList());
  }

  /** Omits the permutations among hosts that are voters of the same memberships. */
  private void addCombinations(List<Disk> disks) {
    int hostIndex = disks.size();
    if (hostIndex == original.hosts.size()) {
      if (IntStream.range(0, MEMBERSHIP_COUNT).allMatch(index -> isPermitted(disks, index))) {
        combinations.add(List.copyOf(disks));
      }
      return;
    }
    boolean interchangeable =
        hostIndex > 0
            && memberships.stream()
                .allMatch(
                    membership ->
                        membership.isVoter(original.hosts.get(hostIndex).member)
                            == membership.isVoter(original.hosts.get(hostIndex - 1).member));
    int firstIndex = interchangeable ? DISKS.indexOf(disks.getLast()) : 0;
    for (Disk disk : DISKS.subList(firstIndex, DISKS.size())) {
      disks.add(disk);
      addCombinations(disks);
      disks.removeLast();
    }
  }

  /**
   * The entry that ends a membership has reached a majority of it and of its successor, and at most
   * a minority of it has lost that entry. A restored only voter is permitted once it has
   * successors.
   */
  private boolean isPermitted(List<Disk> disks, int index) {
    Configuration membership = memberships.get(index);
    boolean isLast = index == MEMBERSHIP_COUNT - 1;
    long lostCount =
        membership.voters().stream()
            .map(voter -> getDisk(disks, voter))
            .filter(disk -> disk.restored && disk.membershipIndex <= index)
            .count();
    return Stream.of(membership, isLast ? membership : memberships.get(index + 1))
            .allMatch(c -> c.hasQuorum(voter -> getDisk(disks, voter).hasAcknowledgedEndOf(index)))
        && (lostCount <= membership.voters().size() / 2
            || (membership.voters().size() == 1 && !isLast));
  }

  private static Disk getDisk(List<Disk> disks, Member member) {
    return disks.get((int) member.replicaId() - 1);
  }

  private void checkCombination(long seed, List<Disk> disks) {
    var group = new TestGroup(seed, 0, SHORT_TIMEOUTS);
    for (long index = 2; index <= lastIndex; index++) {
      group.history.addEntry(
          original.history.getEntry(index), original.history.getCommitTerm(index));
    }
    for (int index = 0; index < disks.size(); index++) {
      Disk disk = disks.get(index);
      var host =
          new TestHost(
              group, original.hosts.get(index).member, states.get(disk.membershipIndex).get(index));
      group.hosts.add(host);
      host.crash();
      host.rolledBack = disk.restored;
      host.diskStatus =
          disk.restored || disk.equals(Disk.ABSENT) ? DiskStatus.REBOOTED : DiskStatus.CURRENT;
      if (!disk.equals(Disk.ABSENT)) {
        host.start();
      }
    }
    group.runFor((int) (3 * group.options.maxElectionTimeoutNanos() / 1_000_000));

    List<TestHost> lastVoters =
        memberships.getLast().voters().stream().map(group::getHost).toList();
    assertThat(group.findLeader()).as("leader with %s", disks).isNull();
    assertThat(lastVoters)
        .as("verified voters with %s", disks)
        .noneMatch(host -> host.rolledBack && host.replica.isCaughtUpSinceStart());

    lastVoters.stream().filter(host -> !host.isRunning()).forEach(TestHost::start);
    if (lastVoters.size() == 1) {
      lastVoters.getFirst().replica.handleDiskConfirmation();
    }
    // The invariants compare the log of the leader with the history.
    group.runUntil(() -> group.history.getLastIndex() > lastIndex);
  }
}
