package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.TimeoutNow;
import java.util.List;

/**
 * Measures how long a leader's entries take to commit, and asks a voter to campaign if none does.
 *
 * <p>The leader cannot tell whether it is the cause, so it does not step down. A voter that is
 * blocked itself ignores the request, and so overload of the followers causes no election.
 */
final class CommitMonitor {
  private final ReplicaContext context;
  private final Replicator replicator;
  private final LagTracker lag;
  private long lastCommitIndex;
  private long progressNanos;
  private long nextRequestNanos;

  CommitMonitor(ReplicaContext context, Replicator replicator) {
    this.context = context;
    this.replicator = replicator;
    this.lag = new LagTracker(context.log().getLastIndex(), context.getNowNanos());
    this.progressNanos = context.getNowNanos();
  }

  /** Returns how long a quorum currently takes to fsync an entry, up to the progress timeout. */
  long getLagNanos() {
    return Math.min(lag.getLagNanos(), context.options().progressTimeoutNanos());
  }

  boolean isStalled() {
    return context.getNowNanos() - progressNanos >= context.stalls().getCommitTimeoutNanos();
  }

  void checkProgress() {
    long nowNanos = context.getNowNanos();
    long commitIndex = context.log().getCommitIndex();
    long lastIndex = context.log().getLastIndex();
    lag.recordProgress(commitIndex, lastIndex, nowNanos);
    if (commitIndex > lastCommitIndex || commitIndex == lastIndex) {
      lastCommitIndex = commitIndex;
      progressNanos = nowNanos;
    } else if (nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + context.options().minElectionTimeoutNanos();
      requestCampaignIfStalled();
    }
  }

  private void requestCampaignIfStalled() {
    List<ReplicationStream> successors =
        replicator.getStreams().stream().filter(this::canSucceedLeader).toList();
    if (successors.isEmpty()) {
      progressNanos = context.getNowNanos();
    } else if (isStalled()) {
      Member successor = successors.get(context.random().nextInt(successors.size())).getMember();
      context.outbox().addMessage(successor, new TimeoutNow(context.getTerm()));
    }
  }

  /** Returns whether the commit waits for the voter, and it can win without the leader's vote. */
  private boolean canSucceedLeader(ReplicationStream candidate) {
    Configuration configuration = context.getConfiguration();
    return configuration.isVoter(candidate.getMember())
        && candidate.isResponsive()
        && !candidate.getStatus().snapshotNeeded()
        && candidate.getMatchIndex() <= context.log().getCommitIndex()
        && configuration.hasQuorum(
            voter -> {
              ReplicationStream stream = replicator.findStream(voter);
              return stream != null
                  && stream.isResponsive()
                  && stream.getMatchIndex() <= candidate.getMatchIndex();
            });
  }
}
