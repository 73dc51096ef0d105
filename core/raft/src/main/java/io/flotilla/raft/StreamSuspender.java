package io.flotilla.raft;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members get no new entries, because the leader's link cannot carry a learner's copy
 * of the log in addition to those of the voters. A suspended member still gets heartbeats.
 *
 * <p>Learners are suspended while the quorum lags. On a full link they would then never catch up,
 * so afterwards a learner gets the bandwidth of the voter that it replaces, for a limited time.
 */
final class StreamSuspender {
  /** The longest suspension of a voter, and the shortest time until its next one. */
  private static final int VOTER_SUSPENSION_INTERVAL_COUNT = 30;

  /** The validity of a request for a replacement, which is repeated unless it is paused. */
  private static final int REQUEST_INTERVAL_COUNT = 3;

  /** A lag that outlasts this has another cause than the link, such as a slow disk. */
  private static final int LAG_TOLERANCE_INTERVAL_COUNT = 3;

  private record Replacement(Member voter, Member learner, long expiryNanos) {}

  private final ReplicaContext context;
  private final Replicator replicator;
  private @Nullable Replacement replacement;
  private long learnerSuspensionEndNanos = Long.MIN_VALUE;
  private long voterSuspensionEndNanos = Long.MIN_VALUE;
  private long lagToleranceEndNanos = Long.MIN_VALUE;

  StreamSuspender(ReplicaContext context, Replicator replicator) {
    this.context = context;
    this.replicator = replicator;
  }

  void expectReplacement(Member voter, Member learner) {
    long validityNanos = REQUEST_INTERVAL_COUNT * context.options().promotionIntervalNanos();
    replacement = new Replacement(voter, learner, context.getNowNanos() + validityNanos);
  }

  /** {@code extraLagNanos} is the lag that slow fsyncs explain, which no suspension reduces. */
  void updateSuspensions(long extraLagNanos) {
    Configuration configuration = context.getConfiguration();
    if (configuration.learners().isEmpty()) {
      return;
    }
    long nowNanos = context.getNowNanos();
    RaftOptions options = context.options();
    if (replacement != null && testOtherVoters(replacement.voter, ReplicationStream::isKeepingUp)) {
      renewLagTolerance();
    }
    if (isQuorumLagAbove(options.maxPromotionLagNanos() + extraLagNanos)) {
      learnerSuspensionEndNanos = nowNanos + options.promotionIntervalNanos();
      long durationNanos = VOTER_SUSPENSION_INTERVAL_COUNT * options.promotionIntervalNanos();
      if (nowNanos - durationNanos >= voterSuspensionEndNanos
          && configuration.learners().stream().anyMatch(this::isReplicating)) {
        voterSuspensionEndNanos = nowNanos + durationNanos;
        renewLagTolerance();
      }
    } else if (!isQuorumLagAbove(options.heartbeatIntervalNanos())) {
      learnerSuspensionEndNanos = Long.MIN_VALUE;
    }
  }

  private void renewLagTolerance() {
    long intervalNanos = context.options().promotionIntervalNanos();
    lagToleranceEndNanos = context.getNowNanos() + LAG_TOLERANCE_INTERVAL_COUNT * intervalNanos;
  }

  boolean isSuspended(Member member) {
    return isSuspendedForSuccessor(member)
        || (context.getNowNanos() < learnerSuspensionEndNanos
            && context.getConfiguration().isLearner(member));
  }

  private boolean isSuspendedForSuccessor(Member member) {
    if (replacement == null
        || !member.equals(replacement.voter)
        || context.getNowNanos() >= Math.min(replacement.expiryNanos, voterSuspensionEndNanos)) {
      return false;
    }
    Configuration configuration = context.getConfiguration();
    return isReplicating(replacement.learner)
        && configuration.hasQuorum(voter -> !voter.equals(member))
        && testOtherVoters(member, this::sustainsQuorum);
  }

  private boolean testOtherVoters(Member member, Predicate<ReplicationStream> condition) {
    return context.getConfiguration().voters().stream()
        .allMatch(voter -> voter.equals(member) || replicator.testMember(voter, condition));
  }

  /**
   * Briefly tolerates the lag at which learners are suspended. A voter that resumed then would fill
   * the link with its backlog, and so keep the others lagging.
   */
  private boolean sustainsQuorum(ReplicationStream stream) {
    return stream.isKeepingUp()
        || (context.getNowNanos() < lagToleranceEndNanos
            && stream.isReplicating()
            && stream.getLagNanos() <= context.options().promotionIntervalNanos());
  }

  /** A quorum that is down or waits for a snapshot gains nothing from a suspension. */
  private boolean isQuorumLagAbove(long lagNanos) {
    Configuration configuration = context.getConfiguration();
    return configuration.hasQuorum(this::isReplicating)
        && !configuration.hasQuorum(
            voter ->
                replicator.testMember(
                    voter, stream -> stream.isReplicating() && stream.getLagNanos() <= lagNanos));
  }

  private boolean isReplicating(Member member) {
    return replicator.testMember(member, ReplicationStream::isReplicating);
  }
}
