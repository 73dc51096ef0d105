package io.flotilla.raft;

/**
 * Timeouts and limits of a replica.
 *
 * @param electionStaggerNanos the delay between the campaigns of followers whose leader is dead
 * @param diskStallTimeoutNanos the age of a pending write at which a leader transfers leadership
 * @param progressTimeoutNanos how long a leader can be blocked or commit nothing before it does so
 * @param maxPromotionLagNanos the highest lag at which a member counts as keeping up
 * @param promotionIntervalNanos how long a learner must keep up before its promotion
 * @param maxMessageBytes the limit of one append request; a larger entry travels alone
 * @param maxInFlightBytes the limit of entries that a member has been sent but has not fsynced
 */
public record RaftOptions(
    long heartbeatIntervalNanos,
    long minElectionTimeoutNanos,
    long maxElectionTimeoutNanos,
    long electionStaggerNanos,
    long diskStallTimeoutNanos,
    long progressTimeoutNanos,
    long maxPromotionLagNanos,
    long promotionIntervalNanos,
    int maxMessageBytes,
    int maxInFlightBytes) {
  private static final long MILLISECOND_NANOS = 1_000_000;

  public RaftOptions {
    requireAbove("heartbeatIntervalNanos", heartbeatIntervalNanos, 0);
    requireAbove("minElectionTimeoutNanos", minElectionTimeoutNanos, 2 * heartbeatIntervalNanos);
    requireAbove("maxElectionTimeoutNanos", maxElectionTimeoutNanos, minElectionTimeoutNanos);
    requireAbove("electionStaggerNanos", electionStaggerNanos, 0);
    requireAbove("diskStallTimeoutNanos", diskStallTimeoutNanos, 0);
    requireAbove("progressTimeoutNanos", progressTimeoutNanos, 2 * diskStallTimeoutNanos);
    requireAbove("maxPromotionLagNanos", maxPromotionLagNanos, 0);
    requireAbove("promotionIntervalNanos", promotionIntervalNanos, 0);
    requireAbove("maxMessageBytes", maxMessageBytes, 0);
    requireAbove("maxInFlightBytes", maxInFlightBytes, 0);
  }

  public static RaftOptions createDefault() {
    return new RaftOptions(
        50 * MILLISECOND_NANOS,
        300 * MILLISECOND_NANOS,
        500 * MILLISECOND_NANOS,
        20 * MILLISECOND_NANOS,
        1_000 * MILLISECOND_NANOS,
        5_000 * MILLISECOND_NANOS,
        300 * MILLISECOND_NANOS,
        1_000 * MILLISECOND_NANOS,
        256 << 10,
        4 << 20);
  }

  public RaftOptions withByteLimits(int maxMessageBytes, int maxInFlightBytes) {
    return new RaftOptions(
        heartbeatIntervalNanos,
        minElectionTimeoutNanos,
        maxElectionTimeoutNanos,
        electionStaggerNanos,
        diskStallTimeoutNanos,
        progressTimeoutNanos,
        maxPromotionLagNanos,
        promotionIntervalNanos,
        maxMessageBytes,
        maxInFlightBytes);
  }

  private static void requireAbove(String name, long value, long bound) {
    if (value <= bound) {
      throw new IllegalArgumentException(
          "%s must exceed %d: value=%d".formatted(name, bound, value));
    }
  }
}
