package io.flotilla.raft;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader of one term. It counts itself only in the voter sets that contain it. */
final class LeaderState implements RoleState {
  private final ReplicaContext context;
  private final Replicator replicator;
  private final MembershipChanger membership;
  private final CommitMonitor commits;

  /** The first responses can take as long as the votes did. */
  private final long firstQuorumCheckNanos;

  /** The index of this term's no-op. Earlier entries commit only together with it. */
  private final long firstIndex;

  private @Nullable LeadershipTransfer transfer;
  private @Nullable Member failedTransferTarget;

  /** Leaves time for proposals between the attempts that this leader starts by itself. */
  private long nextAutomaticTransferNanos;

  private long lastVoterNanos;

  LeaderState(ReplicaContext context) {
    this.context = context;
    this.replicator = new Replicator(context);
    long leadershipId = context.random().nextLong(1, Long.MAX_VALUE);
    this.firstIndex = context.appendPayload(new Payload.NoOp(leadershipId));
    this.lastVoterNanos = context.getNowNanos();
    this.commits = new CommitMonitor(context, replicator);
    this.firstQuorumCheckNanos =
        context.getNowNanos()
            + context.backoff().getMultiplier() * context.options().minElectionTimeoutNanos();
    this.membership =
        new MembershipChanger(context, replicator, () -> hasCommittedInTerm() && transfer == null);
    replicator.updateStreams();
  }

  @Override
  public Role getRole() {
    return Role.LEADER;
  }

  @Override
  public Member getLeader() {
    return context.self();
  }

  Replicator getReplicator() {
    return replicator;
  }

  MembershipChanger getMembership() {
    return membership;
  }

  boolean hasCommittedInTerm() {
    return context.log().getCommitIndex() >= firstIndex;
  }

  boolean isAcceptingProposals() {
    return transfer == null || !transfer.isBlockingProposals();
  }

  void addRead(ReadCallback callback) {
    context.reads().addRead(Math.max(firstIndex, context.log().getCommitIndex()), callback);
  }

  /** Returns whether this leader has lost its quorum, or is demoted and has found no successor. */
  boolean mustStepDown() {
    return (context.getNowNanos() >= firstQuorumCheckNanos && !replicator.hasRecentQuorum())
        || (isDemoted()
            && context.getNowNanos() - lastVoterNanos
                > context.options().maxElectionTimeoutNanos());
  }

  void handleStepDown() {
    context.reads().failReads();
    if (commits.isStalled() && replicator.hasRecentQuorum()) {
      context.stalls().recordReplicationFailure(context.getNowNanos());
    }
  }

  /** Starts a transfer to {@code target}, or to the most advanced voter if it is null. */
  boolean startTransfer(@Nullable Member target) {
    return startTransfer(target, 2 * commits.getLagNanos());
  }

  /** {@code extraLagNanos} raises the limits on the target's lag, for a quorum that is slow too. */
  private boolean startTransfer(@Nullable Member target, long extraLagNanos) {
    if (transfer != null) {
      return false;
    }
    List<Member> voters = context.getConfiguration().voters();
    transfer =
        replicator.getStreams().stream()
            .filter(stream -> target == null || stream.getMember().equals(target))
            .filter(
                stream ->
                    voters.contains(stream.getMember())
                        && canTakeOver(stream.getStatus(), extraLagNanos))
            .max(
                Comparator.comparing(
                        (ReplicationStream stream) ->
                            !stream.getMember().equals(failedTransferTarget))
                    .thenComparingLong(ReplicationStream::getMatchIndex))
            .map(stream -> new LeadershipTransfer(context, stream, extraLagNanos))
            .orElse(null);
    return transfer != null;
  }

  private boolean canTakeOver(MemberStatus voter, long extraLagNanos) {
    return voter.responsive()
        && voter.matchIndex() > 0
        && !voter.snapshotNeeded()
        && voter.lagNanos() <= context.options().maxPromotionLagNanos() + extraLagNanos;
  }

  void handlePeerDeath(int nodeId) {
    for (ReplicationStream stream : replicator.getStreams()) {
      if (stream.getMember().nodeId() == nodeId) {
        stream.handleProcessDeath();
      }
    }
  }

  @Override
  public void prepareFlush() {
    advanceCommitIndex();
    membership.advance();
    context.reads().startRoundIfNeeded();
    // A member cannot be expected to fsync faster than both the quorum and the leader's disk.
    long syncLagNanos = Math.min(2 * commits.getLagNanos(), context.estimateVoteSyncNanos());
    // Nor to be faster than the quorum, whose round has two hops where that through a relay has
    // three.
    long relayLagNanos =
        Math.min(commits.getLagNanos() * 3 / 2, 2 * context.options().promotionIntervalNanos());
    replicator.sendMessages(syncLagNanos, Math.max(syncLagNanos, relayLagNanos));
    if (context.reads().hasUnconfirmedReads()) {
      long confirmedRound = replicator.computeConfirmedReadRound();
      context.reads().confirmReads(confirmedRound, context.log().getCommitIndex());
    }
    commits.checkProgress();
    advanceTransfer();
  }

  private void advanceCommitIndex() {
    if (context.log().getCommitIndex() < context.log().getLastIndex()) {
      long durableIndex = replicator.computeDurableIndex();
      if (durableIndex >= firstIndex) {
        context.log().advanceCommitIndex(durableIndex);
      }
    }
  }

  private void advanceTransfer() {
    long nowNanos = context.getNowNanos();
    boolean demoted = isDemoted();
    if (!demoted) {
      lastVoterNanos = nowNanos;
    }
    if (nowNanos >= nextAutomaticTransferNanos) {
      if (context.isDiskStalled()) {
        // Voters whose disks are all slow would otherwise pass the leadership around.
        startTransfer(null, /* extraLagNanos= */ 0);
      } else if (demoted || context.stalls().isHostStalled(nowNanos)) {
        startTransfer(null);
      }
    }
    if (transfer != null && !transfer.advance()) {
      failedTransferTarget = transfer.getTarget();
      transfer = null;
      nextAutomaticTransferNanos = nowNanos + context.options().minElectionTimeoutNanos();
    }
  }

  private boolean isDemoted() {
    return context.log().isConfigurationCommitted()
        && !context.getConfiguration().isVoter(context.self());
  }
}
