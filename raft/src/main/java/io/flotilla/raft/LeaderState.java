package io.flotilla.raft;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader of one term. It counts itself only in the voter sets that contain it. */
final class LeaderState implements RoleState {
  private final ReplicaContext context;
  private final Replicator replicator;
  private final MembershipChanger membership;

  /** The index of this term's no-op. Earlier entries commit only together with it. */
  private final long firstIndex;

  private @Nullable LeadershipTransfer transfer;

  /** Leaves time for proposals between the attempts that this leader starts by itself. */
  private long nextAutomaticTransferNanos;

  private long lastVoterNanos;

  LeaderState(ReplicaContext context) {
    this.context = context;
    this.replicator = new Replicator(context);
    long leadershipId =
        context.output().canEncodeLeadershipId()
            ? context.random().nextLong(1, Long.MAX_VALUE)
            : EntryId.NO_LEADERSHIP_ID;
    this.firstIndex = context.appendPayload(new Payload.NoOp(leadershipId));
    this.lastVoterNanos = context.getNowNanos();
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
    return !replicator.hasRecentQuorum()
        || (isDemoted()
            && context.getNowNanos() - lastVoterNanos
                > context.options().maxElectionTimeoutNanos());
  }

  /** Starts a transfer to {@code target}, or to the most advanced voter if it is null. */
  boolean startTransfer(@Nullable Member target) {
    if (transfer != null) {
      return false;
    }
    List<Member> voters = context.getConfiguration().voters();
    transfer =
        replicator.getStreams().stream()
            .filter(stream -> target == null || stream.getMember().equals(target))
            .filter(stream -> voters.contains(stream.getMember()) && stream.isKeepingUp())
            .max(Comparator.comparingLong(ReplicationStream::getMatchIndex))
            .map(stream -> new LeadershipTransfer(context, stream))
            .orElse(null);
    return transfer != null;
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
    replicator.sendMessages();
    if (context.reads().hasUnconfirmedReads()) {
      context.reads().confirmReads(replicator.computeConfirmedReadRound());
    }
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
    if ((demoted || context.isDiskStalled()) && nowNanos >= nextAutomaticTransferNanos) {
      startTransfer(null);
    }
    if (transfer != null && !transfer.advance()) {
      transfer = null;
      nextAutomaticTransferNanos = nowNanos + context.options().minElectionTimeoutNanos();
    }
  }

  private boolean isDemoted() {
    return context.log().isConfigurationCommitted()
        && !context.getConfiguration().isVoter(context.self());
  }
}
