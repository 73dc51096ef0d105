package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/** Runs one replica of a {@link TestGroup}. Tests set the fields to inject faults. */
final class TestHost implements RaftOutput {
  final Member member;
  final TestDisk disk;

  /** Null while the host is down. */
  RaftReplica replica;

  int diskLatencyMillis = 1;
  boolean diskStalled;
  StallCause blockingCause;
  boolean paused;
  boolean destroyed;
  DiskStatus diskStatus = DiskStatus.CURRENT;

  /** Whether the disk has lost durable writes that the group has not yet restored. */
  boolean rolledBack;

  boolean historyComplete = true;
  boolean configurationVetoed;
  boolean pullsSnapshots = true;
  long requiredSnapshotIndex;
  Lifecycle reportedStop;

  private final TestGroup group;

  TestHost(TestGroup group, Member member, RaftState state) {
    this.group = group;
    this.member = member;
    this.disk = new TestDisk(state);
    start();
  }

  void start() {
    if (destroyed) {
      return;
    }
    replica =
        new RaftReplica(
            group.options,
            member,
            disk.getDurableState(),
            diskStatus,
            group.random,
            this,
            group.getNowNanos());
  }

  void crash() {
    disk.losePower(group.random);
    replica = null;
    requiredSnapshotIndex = 0;
  }

  /** Stops the host permanently: {@link #start} then has no effect. */
  void destroy() {
    crash();
    destroyed = true;
  }

  void restart() {
    crash();
    start();
  }

  void restartFromBackup(RaftState backup) {
    crash();
    disk.writeManifest(backup);
    rolledBack = true;
    start();
  }

  boolean isRunning() {
    return replica != null && !paused;
  }

  boolean isLeader() {
    return replica != null && replica.isLeader();
  }

  RaftStatus getStatus() {
    return replica.getStatus();
  }

  long getConfigurationIndex() {
    return replica.getConfiguration().index();
  }

  MemberStatus getMemberStatus(TestHost other) {
    return getStatus().members().stream()
        .filter(s -> s.member().equals(other.member))
        .findFirst()
        .orElseThrow();
  }

  long propose() {
    return replica.propose(new byte[group.random.nextInt(100)]);
  }

  /** Starts a read and returns the list that will receive its result. */
  List<Boolean> requestRead() {
    List<Boolean> results = new ArrayList<>();
    long minIndex = group.history.getLastIndex();
    RaftReplica reader = replica;
    reader.requestRead(
        confirmed -> {
          if (confirmed) {
            assertThat(reader.getAppliedIndex())
                .as("applied index of a read")
                .isGreaterThanOrEqualTo(minIndex);
          }
          results.add(confirmed);
        });
    return results;
  }

  boolean installSnapshotOf(TestHost source) {
    RaftState snapshot = source.replica.captureState();
    boolean accepted =
        replica.installSnapshot(snapshot.getSnapshotEntry(), snapshot.configuration());
    if (accepted) {
      disk.writeManifest(replica.captureState());
    }
    return accepted;
  }

  void runStep(long nowMillis) {
    for (long sequence; !diskStalled && (sequence = disk.completeWrite(nowMillis)) != 0; ) {
      replica.handleWriteDurable(sequence);
    }
    if ((nowMillis + member.replicaId()) % 10 == 0) {
      replica.tick(group.getNowNanos());
    }
    if (requiredSnapshotIndex != 0 && pullsSnapshots) {
      TestHost source = group.hosts.get(group.random.nextInt(group.hosts.size()));
      if (source.isRunning() && installSnapshotOf(source)) {
        requiredSnapshotIndex = 0;
      }
    }
    replica.flush(group.getNowNanos());
  }

  @Override
  public void writeLog(long sequence, HardState hardState, List<Entry> entries) {
    disk.addWrite(sequence, hardState, entries, group.nowMillis + diskLatencyMillis);
  }

  @Override
  public void sendMessage(Member recipient, RaftMessage message) {
    group.invariants.forEach(invariant -> invariant.checkMessage(this, recipient, message));
    group.network.sendMessage(this, group.getHost(recipient), message);
  }

  @Override
  public void relayRequest(Member leader, Member learner, RaftMessage.AppendRequest request) {
    group.network.sendPacket(
        new TestNetwork.Packet(this, group.getHost(learner), request, group.getHost(leader)));
  }

  @Override
  public boolean supportsRelays() {
    return group.network.relaysSupported;
  }

  @Override
  public boolean supportsUnverifiedAnswers() {
    return true;
  }

  @Override
  public void applyEntry(Entry entry) {
    group.invariants.forEach(invariant -> invariant.checkAppliedEntry(this, entry));
    group.history.addEntry(entry, replica.getTerm());
  }

  @Override
  public void handleLeaderChange(long term, Member leader) {
    if (member.equals(leader)) {
      group.invariants.forEach(invariant -> invariant.checkNewLeader(this));
    }
  }

  @Override
  public void handleSnapshotNeeded(Member leader, long minIndex) {
    requiredSnapshotIndex = minIndex;
  }

  @Override
  public void handleStop(Lifecycle lifecycle) {
    group.invariants.forEach(invariant -> invariant.checkStop(this, lifecycle));
    reportedStop = lifecycle;
  }

  @Override
  public boolean canAppendConfiguration() {
    return !configurationVetoed;
  }

  @Override
  public boolean hasCompleteHistory(Member learner) {
    return group.getHost(learner).historyComplete;
  }

  @Override
  public String toString() {
    return member + (replica == null ? " down" : " " + getStatus());
  }

  @Override
  public StallCause findBlockingCause() {
    return blockingCause;
  }
}
