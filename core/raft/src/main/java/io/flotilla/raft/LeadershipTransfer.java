package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.TimeoutNow;

/**
 * One attempt to hand leadership to a voter. Proposals continue until the target's lag is small,
 * and are then blocked until the target has the whole log and campaigns, or the attempt times out.
 */
final class LeadershipTransfer {
  private final ReplicaContext context;
  private final ReplicationStream target;
  private final long extraLagNanos;
  private long deadlineNanos;
  private long blockingSinceNanos;
  private long nextTimeoutNowNanos;
  private boolean blocking;

  LeadershipTransfer(ReplicaContext context, ReplicationStream target, long extraLagNanos) {
    this.context = context;
    this.target = target;
    this.extraLagNanos = extraLagNanos;
    this.deadlineNanos = context.getNowNanos() + context.options().minElectionTimeoutNanos();
  }

  Member getTarget() {
    return target.getMember();
  }

  boolean isBlockingProposals() {
    return blocking;
  }

  /** Returns false once the attempt has failed. */
  boolean advance() {
    long nowNanos = context.getNowNanos();
    RaftOptions options = context.options();
    if (nowNanos >= deadlineNanos || !target.isResponsive()) {
      return false;
    }
    if (!blocking && target.getLagNanos() <= options.heartbeatIntervalNanos() + extraLagNanos) {
      blocking = true;
      blockingSinceNanos = nowNanos;
      deadlineNanos = nowNanos + options.minElectionTimeoutNanos() / 2 + extraLagNanos;
    }
    if (blocking
        && target.getMatchIndex() == context.log().getLastIndex()
        && nowNanos >= nextTimeoutNowNanos) {
      if (nextTimeoutNowNanos == 0) {
        // The target's response takes no longer than its last acknowledgment did.
        long drainNanos = nowNanos - blockingSinceNanos;
        deadlineNanos = nowNanos + Math.max(options.minElectionTimeoutNanos() / 2, 2 * drainNanos);
      }
      nextTimeoutNowNanos = nowNanos + options.heartbeatIntervalNanos();
      context.outbox().addMessage(target.getMember(), new TimeoutNow(context.getTerm()));
      context.output().handleLeadershipTransfer();
    }
    return true;
  }
}
