package io.flotilla.raft;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group, without I/O, threads or a clock. One host thread owns it.
 *
 * <p>Inputs only change memory. After a burst of inputs of any kind, the host calls {@link #flush},
 * which emits the accumulated effects to the {@link RaftOutput}. Times are monotonic nanoseconds.
 */
public final class RaftReplica {
  /** The result of a refused proposal. */
  public static final long NO_INDEX = 0;

  private final ReplicaContext context;
  private final RaftLog log;
  private final RoleMachine roles;
  private long reportedTerm;
  private @Nullable Member reportedLeader;
  private boolean stopReported;
  private boolean flushing;

  /** Whether an input has arrived since the current pass of the flush began. */
  private boolean flushDue;

  /**
   * Creates a follower. Its state machine must be at {@code state.snapshotIndex()}.
   *
   * @param state recovered state, all of it durable
   */
  public RaftReplica(
      RaftOptions options,
      Member self,
      RaftState state,
      DiskStatus diskStatus,
      RandomGenerator random,
      RaftOutput output,
      long nowNanos) {
    this.log = new RaftLog(state);
    var writer = new LogWriter(log, state.hardState());
    var clock = new ReplicaClock(2 * options.heartbeatIntervalNanos(), nowNanos);
    this.context =
        new ReplicaContext(
            options,
            self,
            random,
            output,
            clock,
            log,
            writer,
            new Outbox(writer),
            new ReadQueue(),
            new StallTracker(options),
            new ElectionBackoff(log));
    this.roles = new RoleMachine(context, diskStatus);
    this.reportedTerm = state.hardState().term();
  }

  /** Reports, before any other input, that the recovered log is committed up to {@code index}. */
  public void restoreCommitIndex(long index) {
    log.advanceCommitIndex(index);
  }

  /**
   * Multiplies the silence after which a follower campaigns and a leader steps down. The reaction
   * to {@link #handlePeerDeath} is unchanged.
   */
  public void setElectionTimeoutScale(int scale) {
    context.backoff().setTimeoutScale(scale);
  }

  /**
   * While {@code deferring}, the other voters campaign first after the loss of a leader. This
   * replica keeps its usual timeout if it must refuse one of them its vote.
   */
  public void setDeferringElections(boolean deferring) {
    context.backoff().setDeferring(deferring);
  }

  /** Checks timeouts. Call it, and then {@link #flush}, about every 10 ms. */
  public void tick(long nowNanos) {
    context.clock().advanceTo(nowNanos);
    roles.checkTimeouts();
    flushDue = true;
  }

  public void handleMessage(Member sender, RaftMessage message, long nowNanos) {
    context.clock().advanceTo(nowNanos);
    roles.handleMessage(sender, message);
    flushDue = true;
  }

  /** Reports that no process runs on {@code nodeId}, so that its followers campaign at once. */
  public void handlePeerDeath(int nodeId) {
    roles.handlePeerDeath(nodeId);
    flushDue = true;
  }

  /** Continues as after a start with {@link DiskStatus#CURRENT}. */
  public void handleDiskConfirmation() {
    roles.getGuard().handleDiskConfirmation();
    flushDue = true;
  }

  /** Continues as after a start with {@link DiskStatus#UNKNOWN_AGE}. */
  public void handleDiskRollback() {
    roles.handleDiskRollback();
    flushDue = true;
  }

  /** Reports that another replica's committed log lacks {@link #getCommittedEntry}. */
  public void handleDivergence() {
    roles.stopReplica(Lifecycle.DIVERGED);
    flushDue = true;
  }

  /** Reports that all writes up to {@code sequence} are durable. */
  public void handleWriteDurable(long sequence) {
    context.writer().handleWriteDurable(sequence, context.getNowNanos());
    flushDue = true;
  }

  /**
   * Appends {@code command} in the current term and returns its index, or {@link #NO_INDEX} unless
   * {@link #isAcceptingProposals}.
   */
  public long propose(byte[] command) {
    if (!isAcceptingProposals()) {
      return NO_INDEX;
    }
    flushDue = true;
    return context.appendPayload(new Payload.Command(command));
  }

  /** Starts a linearizable read. All reads since the last flush share one confirmation round. */
  public void requestRead(ReadCallback callback) {
    if (roles.getState() instanceof LeaderState leader) {
      leader.addRead(callback);
    } else {
      context.reads().addFailedRead(callback);
    }
    flushDue = true;
  }

  /** Fails all pending reads now, for a host that will not call {@link #flush} again. */
  public void abandonReads() {
    context.reads().failReads();
    context.reads().completeReads(log.getAppliedIndex());
  }

  /** Adds {@code learner}, if the configuration still has the expected index. */
  public MembershipResult addLearner(long expectedConfigurationIndex, Member learner) {
    return changeMembership(changer -> changer.addLearner(expectedConfigurationIndex, learner));
  }

  /** Removes {@code learner} without waiting for it. */
  public MembershipResult removeLearner(long expectedConfigurationIndex, Member learner) {
    return changeMembership(changer -> changer.removeLearner(expectedConfigurationIndex, learner));
  }

  /**
   * Appends the joint configuration that promotes {@code learner} and demotes {@code voter} to a
   * learner. This leader or a later one appends the final configuration. With a null {@code voter},
   * the group gains a voter.
   */
  public MembershipResult replaceVoter(
      long expectedConfigurationIndex, @Nullable Member voter, Member learner) {
    return changeMembership(
        changer -> changer.replaceVoter(expectedConfigurationIndex, voter, learner));
  }

  /** Starts the joint change that demotes {@code voter} to a learner, without a successor. */
  public MembershipResult removeVoter(long expectedConfigurationIndex, Member voter) {
    return changeMembership(changer -> changer.removeVoter(expectedConfigurationIndex, voter));
  }

  /**
   * Starts one attempt to make {@code target} the leader, or the most advanced voter if it is null.
   * Returns false if this replica is not the leader, an attempt is running, or the target is not a
   * voter that keeps up. A failed attempt ends silently.
   */
  public boolean transferLeadership(@Nullable Member target) {
    boolean started =
        roles.getState() instanceof LeaderState leader && leader.startTransfer(target);
    flushDue |= started;
    return started;
  }

  /**
   * Continues from the snapshot of any replica of the group, and returns false if it is not ahead
   * of the commit index or this replica is the leader. After true, the host replaces its state
   * machine and persists {@link #captureState}; until that is durable it must not call {@link
   * #flush}.
   */
  public boolean installSnapshot(EntryId lastEntry, Configuration configuration) {
    return roles.installSnapshot(lastEntry, configuration);
  }

  /**
   * Returns the state whose snapshot index is the applied index. Recovery needs it and every write
   * that is emitted after this call; see {@link RaftStateBuilder}.
   */
  public RaftState captureState() {
    long appliedIndex = log.getAppliedIndex();
    return new RaftState(
        context.writer().getHardState(),
        appliedIndex,
        log.getTerm(appliedIndex),
        log.getConfigurationAt(appliedIndex),
        listUnappliedEntries(),
        getAppliedEntry().leadershipId());
  }

  /** Drops the oldest applied and durable entries until the log has at most {@code maxBytes}. */
  public void trimLog(long maxBytes) {
    log.trimEntries(context.writer().getDurableIndex(), maxBytes);
  }

  /** Emits the write, the messages, committed entries and finished reads, in this order. */
  public void flush(long nowNanos) {
    if (flushing) {
      throw new RaftInvariantError("Nested flush: self=" + context.self());
    }
    context.clock().advanceTo(nowNanos);
    flushing = true;
    do {
      flushDue = false;
      context
          .stalls()
          .recordHostState(
              context.isDiskStalled() ? StallCause.WRITES : context.output().findBlockingCause(),
              context.getNowNanos());
      roles.prepareFlush();
      context.writer().emitWrite(context.output(), context.getNowNanos());
      context.outbox().emitMessages(context.output());
      emitNotifications();
      applyCommittedEntries();
      context.reads().completeReads(log.getAppliedIndex());
    } while (flushDue);
    flushing = false;
  }

  public Member getMember() {
    return context.self();
  }

  public long getTerm() {
    return context.getTerm();
  }

  public @Nullable Member getLeader() {
    return roles.getState().getLeader();
  }

  public boolean isLeader() {
    return roles.getState() instanceof LeaderState;
  }

  /** Returns false on a follower, and on a leader during the last moment of a transfer. */
  public boolean isAcceptingProposals() {
    return roles.getState() instanceof LeaderState leader && leader.isAcceptingProposals();
  }

  /**
   * Returns whether the durable log has reached every position that the voters reported after this
   * start. From then on the disk lacks nothing that an earlier process acknowledged.
   */
  public boolean isCaughtUpSinceStart() {
    return roles.getGuard().isCaughtUp();
  }

  /** Returns whether the replica's catch-up has repaired any rollback from before its start. */
  public boolean isVerifiedByVoters() {
    return roles.getGuard().isVerifiedByVoters();
  }

  /** Returns what has blocked this replica for the progress timeout, or recently deposed it. */
  public @Nullable StallCause findStallCause() {
    return context.stalls().findCause(context.getNowNanos());
  }

  /** Returns the silent voters that this replica waits for, because its disk can be outdated. */
  public List<Member> listAwaitedVoters() {
    return roles.getGuard().listAwaitedVoters();
  }

  /** Returns the configuration in effect, which is the last one in the log. */
  public Configuration getConfiguration() {
    return log.getConfiguration();
  }

  /** Returns the configuration at the applied index, which is the same on every replica. */
  public Configuration getAppliedConfiguration() {
    return log.getConfigurationAt(log.getAppliedIndex());
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  public EntryId getCommittedEntry() {
    return log.getEntryId(log.getCommitIndex());
  }

  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  /** Returns whether the log has {@code id} after its commit index. */
  public boolean hasUncommittedEntry(EntryId id) {
    return id.index() > log.getCommitIndex()
        && id.index() <= getLastIndex()
        && log.getEntryId(id.index()).equals(id);
  }

  /** Returns the index of the last entry that was passed to {@link RaftOutput#applyEntry}. */
  public long getAppliedIndex() {
    return log.getAppliedIndex();
  }

  public EntryId getAppliedEntry() {
    return log.getEntryId(log.getAppliedIndex());
  }

  public long getAppliedTerm() {
    return log.getTerm(log.getAppliedIndex());
  }

  /** Returns whether the last entry is neither durable on this replica nor committed. */
  public boolean isLastEntryPending() {
    return log.getLastIndex() > Math.max(context.writer().getDurableIndex(), log.getCommitIndex());
  }

  public long getUncommittedBytes() {
    return log.countBytes(log.getCommitIndex(), log.getLastIndex());
  }

  public long getUnappliedBytes() {
    return log.countBytes(log.getAppliedIndex(), log.getLastIndex());
  }

  /** Returns the size of all entries in memory. */
  public long getLogBytes() {
    return log.countBytes(log.getBaseIndex(), log.getLastIndex());
  }

  public List<Entry> listUnappliedEntries() {
    return log.listEntries(log.getAppliedIndex(), log.getLastIndex());
  }

  public RaftStatus getStatus() {
    RoleState state = roles.getState();
    return new RaftStatus(
        roles.getLifecycle(),
        state.getRole(),
        getTerm(),
        state.getLeader(),
        getConfiguration(),
        log.isConfigurationCommitted(),
        getLastIndex(),
        getCommitIndex(),
        getAppliedIndex(),
        state instanceof LeaderState leader
            ? leader.getReplicator().listMemberStatuses()
            : List.of());
  }

  private MembershipResult changeMembership(Function<MembershipChanger, MembershipResult> change) {
    flushDue = true;
    return roles.getState() instanceof LeaderState leader
        ? change.apply(leader.getMembership())
        : MembershipResult.NOT_LEADER;
  }

  private void emitNotifications() {
    if (reportedTerm != getTerm() || !Objects.equals(reportedLeader, getLeader())) {
      reportedTerm = getTerm();
      reportedLeader = getLeader();
      context.output().handleLeaderChange(reportedTerm, reportedLeader);
    }
    if (roles.getState() instanceof FollowerState follower) {
      follower.emitSnapshotRequest();
    }
    if (roles.isStopped() && !stopReported) {
      stopReported = true;
      context.output().handleStop(roles.getLifecycle());
    }
  }

  /** Applies only emitted entries, so that no write after a capture precedes its snapshot index. */
  private void applyCommittedEntries() {
    while (!roles.isStopped()
        && log.getAppliedIndex()
            < Math.min(log.getCommitIndex(), context.writer().getWrittenIndex())
        && context.output().canApplyEntry()) {
      context.output().applyEntry(log.takeCommittedEntry());
    }
  }
}
