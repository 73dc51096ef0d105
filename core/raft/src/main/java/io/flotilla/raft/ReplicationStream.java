package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.AppendRejection;
import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.Heartbeat;
import io.flotilla.raft.RaftMessage.RelayRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's replication to one member in one term. Entries are sent optimistically within a
 * window; a rejection rewinds the stream, and a probe without entries detects a lost tail.
 */
final class ReplicationStream {
  private final ReplicaContext context;
  private final Member member;
  private final LagTracker lag;
  private final RelaySelector relaySelector;

  /** The stream to the follower that passes the entries on to this member, which is a learner. */
  private @Nullable ReplicationStream relay;

  /** The last entry that the member has reported as durable. */
  private EntryId matchEntry = EntryId.NONE;

  /** The last index sent; at least the match index. Below the log's base, a snapshot is needed. */
  private long sentIndex;

  /** The sent index at the last rewind. Entries up to it do not occupy the window. */
  private long startIndex;

  /** Distinguishes a rejection of the current stream from those that a rewind has answered. */
  private long rewindCount;

  private long sentReadRound;
  private long confirmedReadRound;
  private long responseNanos;
  private long progressNanos;

  /** The last time at which no sent entry was unacknowledged. */
  private long idleNanos;

  private long extraLagNanos;
  private boolean reachable;
  private boolean regressed;
  private boolean probeDue;

  ReplicationStream(ReplicaContext context, Member member) {
    this.context = context;
    this.member = member;
    this.relaySelector = new RelaySelector(context);
    this.lag = new LagTracker(context.log().getLastIndex(), context.getNowNanos());
    // The last entry is the one that created this stream: a no-op or a configuration.
    this.sentIndex = context.log().getLastIndex() - 1;
    this.startIndex = sentIndex;
    this.responseNanos = context.getNowNanos();
    this.progressNanos = context.getNowNanos();
  }

  Member getMember() {
    return member;
  }

  long getMatchIndex() {
    return matchEntry.index();
  }

  long getConfirmedReadRound() {
    return confirmedReadRound;
  }

  long getLagNanos() {
    return lag.getLagNanos();
  }

  long getKeepingUpNanos() {
    return lag.getKeepingUpNanos(context.getNowNanos());
  }

  /** Returns whether the member has been silent for {@code timeoutCount} election timeouts. */
  boolean isTimedOut(int timeoutCount) {
    return regressed
        || context.getNowNanos() - responseNanos
            >= timeoutCount * context.options().minElectionTimeoutNanos();
  }

  boolean isResponsive() {
    return reachable && !isTimedOut(1);
  }

  /** Returns whether the member takes entries from the log, at whatever lag. */
  boolean isReplicating() {
    return isResponsive() && getMatchIndex() > 0 && !isSnapshotNeeded();
  }

  boolean isKeepingUp() {
    return isReplicating()
        && lag.getLagNanos() <= context.options().maxPromotionLagNanos() + extraLagNanos;
  }

  /** Returns whether the member keeps up, or follows the log at the pace of a slow disk. */
  boolean isAvailable() {
    return isKeepingUp()
        || (isReplicating() && lag.getLagNanos() <= context.options().promotionIntervalNanos());
  }

  boolean isRelayed() {
    return relay != null;
  }

  /**
   * Chooses the relay among {@code streams}, if the member is a learner that follows the log. A
   * voter whose demotion is not committed can still be needed in an election.
   */
  void updateRelay(List<ReplicationStream> streams, boolean isVoter) {
    RaftLog log = context.log();
    if (isVoter
        || !isReplicating()
        || log.getConfigurationAt(log.getCommitIndex()).isVoter(member)
        || !context.output().supportsRelays()) {
      relay = null;
      idleNanos = context.getNowNanos();
      return;
    }
    if (getMatchIndex() >= sentIndex) {
      idleNanos = context.getNowNanos();
    }
    relay =
        relaySelector.selectRelay(
            streams, context.getNowNanos() - Math.max(idleNanos, progressNanos));
  }

  void handleRelayRefusal(Member follower) {
    relaySelector.handleRefusal(follower);
  }

  MemberStatus getStatus() {
    return new MemberStatus(
        member,
        getMatchIndex(),
        lag.getLagNanos(),
        lag.isMeasured(),
        isResponsive(),
        isSnapshotNeeded(),
        regressed);
  }

  void handleProcessDeath() {
    reachable = false;
  }

  void handleRegression() {
    regressed = true;
    matchEntry = EntryId.NONE;
    confirmedReadRound = 0;
  }

  void handleAcknowledgment(EntryId durableEntry, long readRound) {
    if (regressed) {
      return;
    }
    recordResponse();
    confirmedReadRound = Math.max(confirmedReadRound, readRound);
    // A snapshot from a later term can give the member an entry that this log lacks.
    if (durableEntry.index() > getMatchIndex() && context.log().containsEntry(durableEntry)) {
      matchEntry = durableEntry;
      sentIndex = Math.max(sentIndex, durableEntry.index());
      progressNanos = context.getNowNanos();
    }
  }

  void handleRejection(AppendRejection rejection) {
    recordResponse();
    if (rejection.rewindCount() != rewindCount || rejection.previousIndex() <= getMatchIndex()) {
      return;
    }
    rewindCount++;
    long possibleMatch = context.log().findPossibleMatch(rejection.hint());
    sentIndex = Math.max(getMatchIndex(), Math.min(possibleMatch, rejection.previousIndex() - 1));
    startIndex = sentIndex;
  }

  void sendHeartbeat() {
    RaftLog log = context.log();
    long requiredSnapshotIndex = isSnapshotNeeded() ? log.getBaseIndex() : 0;
    context
        .outbox()
        .addMessage(
            member,
            new Heartbeat(
                context.getTerm(),
                log.getCommitIndex(),
                matchEntry,
                requiredSnapshotIndex,
                context.reads().getRound()));
    probeDue =
        isResponsive()
            && getMatchIndex() < log.getLastIndex()
            && context.getNowNanos() - progressNanos >= context.options().heartbeatIntervalNanos();
  }

  /** {@code extraLagNanos} raises the lag up to which the member counts as keeping up. */
  void sendEntries(boolean isVoter, boolean suspended, long extraLagNanos) {
    this.extraLagNanos = extraLagNanos;
    updateLag();
    if (regressed) {
      return;
    }
    RaftLog log = context.log();
    long lastIndex = relay == null ? log.getLastIndex() : relay.sentIndex;
    while (!suspended && !isSnapshotNeeded() && sentIndex < lastIndex && getWindowBytes() > 0) {
      long previousIndex = sentIndex;
      sentIndex = Math.min(findMessageEnd(), lastIndex);
      sendAppend(previousIndex, log.listEntries(previousIndex, sentIndex));
    }
    if (probeDue || (isVoter && sentReadRound < context.reads().getRound())) {
      probeDue = false;
      sendAppend(Math.max(sentIndex, log.getBaseIndex()), List.of());
    }
  }

  private boolean isSnapshotNeeded() {
    return sentIndex < context.log().getBaseIndex();
  }

  private long getWindowBytes() {
    return context.options().maxInFlightBytes()
        - context.log().countBytes(Math.max(getMatchIndex(), startIndex), sentIndex);
  }

  private long findMessageEnd() {
    RaftLog log = context.log();
    long maxBytes = Math.min(context.options().maxMessageBytes(), getWindowBytes());
    if (log.countBytes(sentIndex, log.getLastIndex()) <= maxBytes) {
      return log.getLastIndex();
    }
    long endIndex = sentIndex + 1;
    while (endIndex < log.getLastIndex() && log.countBytes(sentIndex, endIndex + 1) <= maxBytes) {
      endIndex++;
    }
    return endIndex;
  }

  private void sendAppend(long previousIndex, List<Entry> entries) {
    RaftLog log = context.log();
    if (relay != null) {
      context
          .outbox()
          .addMessage(
              relay.member,
              new RelayRequest(
                  context.getTerm(),
                  member,
                  log.getEntryId(previousIndex),
                  log.getEntryId(previousIndex + entries.size()),
                  log.getCommitIndex(),
                  rewindCount));
      return;
    }
    sentReadRound = context.reads().getRound();
    context
        .outbox()
        .addMessage(
            member,
            new AppendRequest(
                context.getTerm(),
                log.getEntryId(previousIndex),
                entries,
                log.getCommitIndex(),
                rewindCount,
                sentReadRound));
  }

  private void recordResponse() {
    reachable = true;
    responseNanos = context.getNowNanos();
  }

  private void updateLag() {
    lag.recordProgress(getMatchIndex(), context.log().getLastIndex(), context.getNowNanos());
    if (!isKeepingUp()) {
      lag.restartKeepingUpInterval(context.getNowNanos());
    }
  }
}
