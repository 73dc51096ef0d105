package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.VoteRequest;
import io.flotilla.raft.RaftMessage.VoteResponse;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One round of pre-votes or votes. The candidate's configuration decides which votes count. */
final class CandidateState implements RoleState {
  private static final int MAX_SPLIT_VOTE_STAGGERS = 5;

  private final ReplicaContext context;
  private final VoteRequest request;
  private final Set<Member> grantingMembers = new LinkedHashSet<>();
  private long deadlineNanos;
  private long nextRequestNanos;
  private boolean splitVoteSeen;

  CandidateState(ReplicaContext context, RaftMessage.VoteKind kind, long term) {
    this.context = context;
    this.request =
        new VoteRequest(
            term, kind, context.log().getLastEntryId(), context.getConfiguration().index());
    this.deadlineNanos = context.drawElectionDeadline();
    grantingMembers.add(context.self());
  }

  @Override
  public Role getRole() {
    return request.kind() == RaftMessage.VoteKind.PRE_VOTE ? Role.PRE_CANDIDATE : Role.CANDIDATE;
  }

  @Override
  public @Nullable Member getLeader() {
    return null;
  }

  boolean isExpired() {
    return context.getNowNanos() >= deadlineNanos + context.estimateVoteSyncNanos();
  }

  boolean hasWon() {
    return context.writer().isHardStateDurable()
        && context.getConfiguration().hasQuorum(grantingMembers::contains);
  }

  void handleGrant(Member sender, VoteResponse response) {
    if (response.term() == request.term() && response.kind() == request.kind()) {
      grantingMembers.add(sender);
    }
  }

  /**
   * Retries early, because a rival in the same term may leave both without a quorum. After repeated
   * failures only one of them does, since a message can take longer than the random delay.
   */
  void handleRivalCandidate(Member rival) {
    if (!splitVoteSeen
        && (context.backoff().getMultiplier() == 1
            || context.self().replicaId() < rival.replicaId())) {
      splitVoteSeen = true;
      long staggerNanos = context.options().electionStaggerNanos();
      long delayNanos =
          context.random().nextLong(staggerNanos, MAX_SPLIT_VOTE_STAGGERS * staggerNanos);
      deadlineNanos = Math.min(deadlineNanos, context.getNowNanos() + delayNanos);
    }
  }

  /**
   * Repeats requests, so that neither a loss nor a voter's recent leader contact costs a timeout.
   */
  @Override
  public void prepareFlush() {
    if (context.getNowNanos() < nextRequestNanos || !context.writer().isHardStateDurable()) {
      return;
    }
    nextRequestNanos = context.getNowNanos() + context.options().heartbeatIntervalNanos();
    for (Member voter : context.getConfiguration().listVoters()) {
      if (!grantingMembers.contains(voter)) {
        context.outbox().addMessage(voter, request);
      }
    }
  }
}
