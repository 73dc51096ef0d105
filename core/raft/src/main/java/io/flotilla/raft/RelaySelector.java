package io.flotilla.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the follower that sends the log to one learner, so that the learner takes nothing of the
 * leader's link. Without a suitable follower the leader sends it. See
 * journal/decisions/relayed-learners.md.
 */
final class RelaySelector {
  /** A refusal means a gap in the follower's log, or that the learner is behind its base. */
  private static final int REFUSAL_PENALTY_INTERVAL_COUNT = 1;

  /** A timeout can mean a failed link, and each further attempt would stop the learner again. */
  private static final int TIMEOUT_PENALTY_INTERVAL_COUNT = 10;

  private final ReplicaContext context;
  private final Map<Member, Long> penaltyEndNanos = new HashMap<>();
  private @Nullable ReplicationStream relay;
  private long selectionNanos;

  RelaySelector(ReplicaContext context) {
    this.context = context;
  }

  /**
   * Returns one of {@code streams}, or null.
   *
   * @param stalledNanos how long the learner has had unacknowledged entries and acknowledged none
   */
  @Nullable ReplicationStream selectRelay(List<ReplicationStream> streams, long stalledNanos) {
    long nowNanos = context.getNowNanos();
    if (relay != null
        && Math.min(stalledNanos, nowNanos - selectionNanos)
            >= context.options().promotionIntervalNanos()) {
      addPenalty(relay.getMember(), TIMEOUT_PENALTY_INTERVAL_COUNT);
    }
    if (relay == null || !isSuitable(relay)) {
      relay =
          streams.stream()
              .filter(this::isSuitable)
              .min(Comparator.comparingLong(ReplicationStream::getLagNanos))
              .orElse(null);
      selectionNanos = nowNanos;
    }
    return relay;
  }

  void handleRefusal(Member follower) {
    addPenalty(follower, REFUSAL_PENALTY_INTERVAL_COUNT);
  }

  private void addPenalty(Member follower, int intervalCount) {
    long durationNanos = intervalCount * context.options().promotionIntervalNanos();
    penaltyEndNanos.merge(follower, context.getNowNanos() + durationNanos, Math::max);
  }

  private boolean isSuitable(ReplicationStream stream) {
    return context.getConfiguration().isVoter(stream.getMember())
        && stream.isAvailable()
        && context.getNowNanos()
            >= penaltyEndNanos.getOrDefault(stream.getMember(), Long.MIN_VALUE);
  }
}
