package io.flotilla.raft;

/**
 * Decides when the leader sends its learners no entries, because its link cannot carry their copies
 * of the log in addition to those of the voters. They still get heartbeats and relayed entries.
 */
final class StreamSuspender {
  private final ReplicaContext context;
  private final Replicator replicator;
  private long suspensionEndNanos = Long.MIN_VALUE;

  StreamSuspender(ReplicaContext context, Replicator replicator) {
    this.context = context;
    this.replicator = replicator;
  }

  /** {@code extraLagNanos} is the lag that slow fsyncs explain, which no suspension reduces. */
  void updateSuspensions(long extraLagNanos) {
    if (context.getConfiguration().learners().isEmpty()) {
      return;
    }
    RaftOptions options = context.options();
    if (isQuorumLagAbove(options.maxPromotionLagNanos() + extraLagNanos)) {
      suspensionEndNanos = context.getNowNanos() + options.promotionIntervalNanos();
    } else if (!isQuorumLagAbove(options.heartbeatIntervalNanos())) {
      suspensionEndNanos = Long.MIN_VALUE;
    }
  }

  boolean isSuspended(ReplicationStream stream) {
    return context.getNowNanos() < suspensionEndNanos
        && !stream.isRelayed()
        && context.getConfiguration().isLearner(stream.getMember());
  }

  /** A quorum that is down or waits for a snapshot gains nothing from a suspension. */
  private boolean isQuorumLagAbove(long lagNanos) {
    Configuration configuration = context.getConfiguration();
    return configuration.hasQuorum(
            voter -> replicator.testMember(voter, ReplicationStream::isReplicating))
        && !configuration.hasQuorum(
            voter ->
                replicator.testMember(
                    voter, stream -> stream.isReplicating() && stream.getLagNanos() <= lagNanos));
  }
}
