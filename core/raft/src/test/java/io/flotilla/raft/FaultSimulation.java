package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One seeded run: proposals, reads and replacements under random faults, then a liveness phase. */
final class FaultSimulation {
  private static final int FAULT_PHASE_MILLIS = 30_000;

  private final TestGroup group;
  private final RandomGenerator random;
  private final Map<TestHost, RaftState> backups = new HashMap<>();
  private final Set<EntryId> seenChanges = new HashSet<>();
  private final Set<TestHost> blockedRecipients = new HashSet<>();

  /** The terms and configurations that began while a replica had a joint configuration. */
  private int jointChangeCount;

  FaultSimulation(long seed) {
    var setup = new SplittableRandom(seed);
    RaftOptions options =
        RaftOptions.createDefault()
            .withByteLimits(setup.nextInt(1, 1_000), setup.nextInt(500, 20_000));
    group = new TestGroup(setup.nextLong(), setup.nextInt(4) == 0 ? 5 : 3, options);
    random = group.random;
  }

  /** Returns the committed history. */
  CommittedHistory run() {
    int meanFaultIntervalMillis = random.nextInt(30, 600);
    while (group.nowMillis < FAULT_PHASE_MILLIS) {
      if (random.nextInt(meanFaultIntervalMillis) == 0) {
        injectFault(pickHost());
      }
      runClients(pickHost());
      if (random.nextInt(100) == 0) {
        changeMembership(pickHost(), true);
      }
      group.runFor(1);
    }
    verifyLiveness();
    return group.history;
  }

  /**
   * Interrupts elections and membership changes, so that the logs diverge, and then loses one
   * replica. The others must elect a leader and replace it.
   */
  void runWithReplicaLoss() {
    group.network.dropRules.add(this::isAppendDropped);
    int maxChangeCount = random.nextInt(1, 6);
    while (jointChangeCount < maxChangeCount && group.nowMillis < FAULT_PHASE_MILLIS) {
      runStepWithRestarts();
    }
    group.runFor(random.nextInt(10));
    TestHost leader = group.findLeader();
    loseReplica(leader != null && random.nextBoolean() ? leader : pickHost());
    for (int i = random.nextBoolean() ? 0 : random.nextInt(2_000); i > 0; i--) {
      runStepWithRestarts();
    }
    if (random.nextBoolean()) {
      group.hosts.stream().filter(_ -> random.nextBoolean()).forEach(this::restartOrReboot);
    }
    verifyLiveness();
  }

  private void runStepWithRestarts() {
    group.runFor(1);
    TestHost leader = group.findLeader();
    if (leader == null) {
      return;
    }
    runClients(pickHost());
    if (random.nextInt(50) == 0) {
      changeMembership(leader, true);
    }
    switch (random.nextInt(hasJointMember() ? 100 : 3_000)) {
      case 0 -> leader.restart();
      case 1 -> pickHost().restart();
      default -> {
        if (random.nextInt(300) == 0) {
          blockedRecipients.clear();
          TestHost host = pickHost();
          backups.put(host, host.disk.getDurableState());
        }
      }
    }
  }

  /** The entries of each new term and configuration reach a random subset of the hosts. */
  private boolean isAppendDropped(TestNetwork.Packet packet) {
    if (!(packet.message() instanceof RaftMessage.AppendRequest request)) {
      return false;
    }
    if (seenChanges.add(new EntryId(request.term(), packet.sender().getConfigurationIndex()))) {
      jointChangeCount += hasJointMember() ? 1 : 0;
      blockedRecipients.clear();
      group.hosts.stream().filter(_ -> random.nextInt(3) != 0).forEach(blockedRecipients::add);
    }
    return blockedRecipients.contains(packet.recipient());
  }

  private boolean hasJointMember() {
    return group.hosts.stream()
        .anyMatch(
            host ->
                host.isRunning()
                    && host.reportedStop == null
                    && host.replica.getConfiguration().isJoint());
  }

  private void loseReplica(TestHost host) {
    if (backups.containsKey(host) && random.nextBoolean()) {
      rollBackDisk(host);
    } else {
      host.destroy();
    }
  }

  private void restartOrReboot(TestHost host) {
    if (host.diskStatus == DiskStatus.CURRENT && random.nextBoolean()) {
      host.diskStatus = DiskStatus.REBOOTED;
    }
    host.restart();
  }

  /** Prefers current members, since most other hosts have been removed. */
  private TestHost pickHost() {
    TestHost leader = group.findLeader();
    if (leader != null && random.nextInt(4) != 0) {
      return group.getHost(pickMember(leader.replica.getConfiguration().listMembers()));
    }
    return group.hosts.get(random.nextInt(group.hosts.size()));
  }

  private Member pickMember(List<Member> members) {
    return members.get(random.nextInt(members.size()));
  }

  private void runClients(TestHost host) {
    if (!host.isRunning()) {
      return;
    }
    switch (random.nextInt(40)) {
      case 0, 1, 2, 3 -> host.propose();
      case 4, 5 -> host.requestRead();
      case 6 -> host.replica.trimLog(random.nextInt(20) == 0 ? 0 : 5_000);
      case 7 -> {
        if (random.nextInt(10) == 0) {
          host.disk.writeManifest(host.replica.captureState());
        }
      }
      default -> {}
    }
  }

  private void injectFault(TestHost host) {
    TestNetwork network = group.network;
    switch (random.nextInt(18)) {
      case 0 -> crashHost(host);
      case 1 -> host.restart();
      case 2 -> host.paused = true;
      case 3 -> host.diskStalled = true;
      case 4 -> host.diskLatencyMillis = random.nextInt(1, 100);
      case 5 -> network.isolateHosts(host, pickHost());
      case 6 -> network.dropRules.add(packet -> packet.recipient().equals(host));
      case 7 -> network.dropAppendsTo(host);
      case 8 -> {
        network.maxDelayMillis = random.nextInt(1, 60);
        network.lossProbability = random.nextDouble(0.2);
        network.duplicationProbability = random.nextDouble(0.1);
      }
      case 9 -> backups.put(host, host.disk.getDurableState());
      case 10 -> rollBackDisk(host);
      case 11 -> {
        TestHost source = pickHost();
        if (host.isRunning() && source.isRunning()) {
          host.installSnapshotOf(source);
        }
      }
      case 12 -> {
        if (host.isRunning()) {
          host.replica.transferLeadership(random.nextBoolean() ? null : pickHost().member);
        }
      }
      case 13, 14 -> network.heal();
      default -> group.hosts.forEach(FaultSimulation::repairHost);
    }
  }

  private void crashHost(TestHost host) {
    host.crash();
    for (TestHost other : group.hosts) {
      if (other.isRunning() && random.nextBoolean()) {
        other.replica.handlePeerDeath(host.member.nodeId());
      }
    }
  }

  /** Stays within the failure model: no other member has a disk that was rolled back. */
  private void rollBackDisk(TestHost host) {
    if (backups.containsKey(host) && group.hosts.stream().noneMatch(this::isRolledBackMember)) {
      host.diskStatus = DiskStatus.UNKNOWN_AGE;
      host.restartFromBackup(backups.get(host));
    }
  }

  private boolean isRolledBackMember(TestHost host) {
    return host.rolledBack && host.reportedStop != Lifecycle.REMOVED;
  }

  private static void repairHost(TestHost host) {
    host.paused = false;
    host.diskStalled = false;
    host.diskLatencyMillis = 1;
    if (host.replica == null) {
      host.start();
    }
  }

  /** Takes one step of a replacement: of a lost voter, or of any if {@code unprompted}. */
  private void changeMembership(TestHost host, boolean unprompted) {
    if (!host.isRunning() || !host.isLeader()) {
      return;
    }
    Configuration current = host.replica.getConfiguration();
    List<Member> lost =
        host.getStatus().members().stream().filter(this::isLost).map(MemberStatus::member).toList();
    if (lost.isEmpty() && !unprompted) {
      return;
    }
    if (current.learners().isEmpty()) {
      if (host.replica.addLearner(current.index(), group.createEmptyHost().member)
          != MembershipResult.ACCEPTED) {
        group.hosts.removeLast();
      }
      return;
    }
    Member learner = pickMember(current.learners());
    if (lost.contains(learner) || (unprompted && random.nextInt(15) == 0)) {
      host.replica.removeLearner(current.index(), learner);
    } else {
      host.replica.replaceVoter(
          current.index(), pickMember(lost.isEmpty() ? current.voters() : lost), learner);
    }
  }

  private boolean isLost(MemberStatus status) {
    return status.regressed() || group.getHost(status.member()).destroyed;
  }

  /** Confirms each intact disk that waits for a destroyed, regressed or empty voter. */
  private void confirmDisksBesideLostVoters() {
    for (TestHost host : group.hosts) {
      if (host.isRunning()
          && host.diskStatus == DiskStatus.REBOOTED
          && host.replica.listAwaitedVoters().stream()
              .map(group::getHost)
              .anyMatch(FaultSimulation::hasLostReplica)) {
        host.replica.handleDiskConfirmation();
      }
    }
  }

  private static boolean hasLostReplica(TestHost host) {
    return host.destroyed
        || host.getStatus().lifecycle() == Lifecycle.REGRESSED
        || host.replica.getLastIndex() == 0;
  }

  private void verifyLiveness() {
    group.network.heal();
    group.network.maxDelayMillis = 1;
    group.network.lossProbability = 0;
    group.network.duplicationProbability = 0;
    group.hosts.forEach(FaultSimulation::repairHost);
    group.runFor(TestGroup.SETTLE_MILLIS * 2);
    group.runUntil(
        () -> {
          confirmDisksBesideLostVoters();
          TestHost leader = group.findLeader();
          if (leader != null && group.nowMillis % 100 == 0) {
            changeMembership(leader, false);
          }
          return leader != null && isConverged(leader);
        });
    TestHost leader = group.findLeader();
    group.commitCommand(leader);
    List<Boolean> results = leader.requestRead();
    group.runUntil(() -> !results.isEmpty() && isConverged(leader));
    assertThat(results).containsExactly(true);
  }

  private boolean isConverged(TestHost leader) {
    RaftStatus status = leader.getStatus();
    return !status.configuration().isJoint()
        && status.configuration().isVoter(leader.member)
        && status.members().stream()
            .allMatch(
                s ->
                    !isLost(s)
                        && group.getHost(s.member()).replica.getAppliedIndex()
                            == status.lastIndex());
  }
}
