package io.flotilla.raft;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long the host of a replica has been blocked, and remembers the leaderships that the
 * replica has lost because it could commit nothing. Any progress restarts a measurement, so a host
 * that is only slow never counts as stalled.
 */
final class StallTracker {
  private static final long FAILURE_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int MAX_FAILURE_COUNT = 4;

  private final RaftOptions options;
  private @Nullable StallCause hostCause;
  private long unblockedNanos;
  private long refuseLeadershipUntilNanos;
  private int replicationFailureCount;
  private long replicationFailureNanos;

  StallTracker(RaftOptions options) {
    this.options = options;
  }

  /** {@code cause} is what blocks the host at {@code nowNanos}, if anything. */
  void recordHostState(@Nullable StallCause cause, long nowNanos) {
    hostCause = cause;
    if (cause == null) {
      unblockedNanos = nowNanos;
    } else if (nowNanos - unblockedNanos >= options.diskStallTimeoutNanos()) {
      refuseLeadershipUntilNanos = nowNanos + options.diskStallTimeoutNanos();
    }
    if (nowNanos - replicationFailureNanos >= FAILURE_EXPIRY_NANOS) {
      replicationFailureCount = 0;
    }
  }

  void recordReplicationFailure(long nowNanos) {
    replicationFailureCount = Math.min(replicationFailureCount + 1, MAX_FAILURE_COUNT);
    replicationFailureNanos = nowNanos;
  }

  /**
   * A blocked voter would be no better leader, and can be why its leader commits nothing. The
   * refusal outlasts the block, so that the leader sees the progress first.
   */
  boolean refusesLeadership(long nowNanos) {
    return nowNanos < refuseLeadershipUntilNanos;
  }

  boolean isHostStalled(long nowNanos) {
    return nowNanos - unblockedNanos >= options.progressTimeoutNanos();
  }

  /** Doubles with each failure, or no leader would ever commit a large entry over a slow link. */
  long getCommitTimeoutNanos() {
    return options.progressTimeoutNanos() << replicationFailureCount;
  }

  @Nullable StallCause findCause(long nowNanos) {
    if (isHostStalled(nowNanos)) {
      return hostCause;
    }
    return replicationFailureCount > 0 ? StallCause.REPLICATION : null;
  }
}
