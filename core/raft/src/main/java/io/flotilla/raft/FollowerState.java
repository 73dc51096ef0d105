package io.flotilla.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.raft.RaftMessage.AppendRejection;
import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.AppendResponse;
import io.flotilla.raft.RaftMessage.Heartbeat;
import io.flotilla.raft.RaftMessage.HeartbeatResponse;
import org.jspecify.annotations.Nullable;

/** A follower or learner in one term. It accepts entries without consulting its configuration. */
final class FollowerState implements RoleState {
  /**
   * While a write that began at most this long ago is durable, the next acknowledgment is near, and
   * a read round that arrives with entries gets no response of its own.
   */
  private static final long RECENT_WRITE_NANOS = MILLISECONDS.toNanos(5);

  private final ReplicaContext context;
  private @Nullable Member leader;
  private long leaderContactNanos;
  private long electionDeadlineNanos;
  private boolean leaderSeen;

  /** A voter has campaigned in vain since the last leader contact, so no election is deferred. */
  private boolean candidateRefused;

  /** The log is known to match the leader's up to this index. */
  private long verifiedIndex;

  private long leaderCommitIndex;
  private long readRound;
  private long reportedReadRound;
  private long reportedIndex;
  private boolean responseDue;
  private long requiredSnapshotIndex;

  FollowerState(ReplicaContext context) {
    this.context = context;
    this.electionDeadlineNanos = context.drawElectionDeadline();
  }

  @Override
  public Role getRole() {
    return Role.FOLLOWER;
  }

  @Override
  public @Nullable Member getLeader() {
    return leader;
  }

  boolean hasRecentLeaderContact() {
    return leader != null
        && context.getNowNanos() - leaderContactNanos < context.options().minElectionTimeoutNanos();
  }

  boolean isElectionDue() {
    return context.getNowNanos()
        >= electionDeadlineNanos
            + (leaderSeen ? getDeferralNanos() : context.estimateVoteSyncNanos());
  }

  private long getDeferralNanos() {
    RaftOptions options = context.options();
    return context.backoff().isDeferring() && !candidateRefused
        ? context.backoff().getTimeoutScale()
            * (options.maxElectionTimeoutNanos() - options.minElectionTimeoutNanos())
        : 0;
  }

  void recordRefusedCandidate() {
    candidateRefused = true;
  }

  void resetElectionDeadline() {
    electionDeadlineNanos = context.drawElectionDeadline();
  }

  /** Returns whether the leader was on {@code nodeId}. If so, the voters campaign in ID order. */
  boolean handlePeerDeath(int nodeId) {
    if (leader == null || leader.nodeId() != nodeId) {
      return false;
    }
    leader = null;
    long rank =
        context.getConfiguration().listVoters().stream()
            .filter(
                voter -> voter.nodeId() != nodeId && voter.replicaId() < context.self().replicaId())
            .count();
    electionDeadlineNanos = context.getNowNanos() + rank * context.options().electionStaggerNanos();
    return true;
  }

  /** A replica that is not {@code active} answers, but acknowledges no entry and no read round. */
  void handleHeartbeat(Member sender, Heartbeat heartbeat, boolean active) {
    recordLeaderContact(sender);
    if (heartbeat.requiredSnapshotIndex() > context.log().getCommitIndex()) {
      requiredSnapshotIndex = heartbeat.requiredSnapshotIndex();
    }
    if (active) {
      readRound = Math.max(readRound, heartbeat.readRound());
      advanceCommitIndex(heartbeat.acknowledgedEntry().index(), heartbeat.commitIndex());
    }
    reportedReadRound = readRound;
    EntryId durableEntry = active ? findDurableEntry() : EntryId.NONE;
    context
        .outbox()
        .addMessage(sender, new HeartbeatResponse(context.getTerm(), durableEntry, readRound));
  }

  void handleAppendRequest(Member sender, AppendRequest request, boolean active) {
    recordLeaderContact(sender);
    RaftLog log = context.log();
    if (log.isEmpty() || (active && !log.containsEntry(request.previousEntry()))) {
      rejectAppend(sender, request);
    } else if (active && appendEntries(request)) {
      long endIndex = request.previousEntry().index() + request.entries().size();
      advanceCommitIndex(endIndex, request.commitIndex());
      responseDue |= request.entries().isEmpty();
      readRound = Math.max(readRound, request.readRound());
    }
  }

  @Override
  public void prepareFlush() {
    responseDue |= readRound > reportedReadRound && !isAcknowledgmentNear();
    if (leader == null || (!responseDue && verifiedIndex <= reportedIndex)) {
      return;
    }
    EntryId durableEntry = findDurableEntry();
    if (responseDue || durableEntry.index() > reportedIndex) {
      responseDue = false;
      reportedIndex = durableEntry.index();
      reportedReadRound = readRound;
      context
          .outbox()
          .addMessage(leader, new AppendResponse(context.getTerm(), durableEntry, readRound));
    }
  }

  private boolean isAcknowledgmentNear() {
    return verifiedIndex > context.writer().getDurableIndex()
        && context.writer().hasDurableWriteSince(context.getNowNanos() - RECENT_WRITE_NANOS);
  }

  void emitSnapshotRequest() {
    long minIndex = requiredSnapshotIndex;
    requiredSnapshotIndex = 0;
    if (leader != null && minIndex > context.log().getCommitIndex()) {
      context.output().handleSnapshotNeeded(leader, minIndex);
    }
  }

  private void recordLeaderContact(Member sender) {
    leader = sender;
    leaderSeen = true;
    candidateRefused = false;
    leaderContactNanos = context.getNowNanos();
    resetElectionDeadline();
  }

  private void rejectAppend(Member sender, AppendRequest request) {
    RaftLog log = context.log();
    long hintIndex = log.findPossibleMatch(request.previousEntry());
    // A mismatch at the base means that the sender is deposed; see appendEntries.
    if (log.isEmpty() || request.previousEntry().index() > log.getBaseIndex()) {
      EntryId hint = log.getEntryId(Math.max(hintIndex, log.getBaseIndex()));
      context
          .outbox()
          .addMessage(
              sender,
              new AppendRejection(
                  context.getTerm(), request.previousEntry().index(), hint, request.rewindCount()));
    }
  }

  /**
   * Truncates only at a conflicting entry. Returns false for a conflict with the snapshot, which
   * can come from any replica and so from a later term than that of a deposed leader.
   */
  private boolean appendEntries(AppendRequest request) {
    RaftLog log = context.log();
    EntryId entryId = request.previousEntry();
    for (Entry entry : request.entries()) {
      entryId = entryId.getSuccessorId(entry);
      if (entry.index() > log.getLastIndex()) {
        log.appendEntry(entry);
      } else if (!log.containsEntry(entryId)) {
        if (entry.index() == log.getBaseIndex()) {
          return false;
        }
        context.writer().truncateAfter(entry.index() - 1);
        log.appendEntry(entry);
      }
    }
    return true;
  }

  private void advanceCommitIndex(long matchingIndex, long commitIndex) {
    verifiedIndex = Math.max(verifiedIndex, matchingIndex);
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    context.log().advanceCommitIndex(Math.min(verifiedIndex, leaderCommitIndex));
  }

  /** Acknowledges nothing before the term is durable: a restart could follow an older leader. */
  private EntryId findDurableEntry() {
    if (!context.writer().isHardStateDurable()) {
      return EntryId.NONE;
    }
    long index = Math.min(verifiedIndex, context.writer().getDurableIndex());
    return context.log().getEntryId(Math.max(index, context.log().getBaseIndex()));
  }
}
