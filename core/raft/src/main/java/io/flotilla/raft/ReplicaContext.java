package io.flotilla.raft;

import java.util.random.RandomGenerator;

/** The parts of a replica that outlive its roles. */
record ReplicaContext(
    RaftOptions options,
    Member self,
    RandomGenerator random,
    RaftOutput output,
    ReplicaClock clock,
    RaftLog log,
    LogWriter writer,
    Outbox outbox,
    ReadQueue reads,
    StallTracker stalls,
    ElectionBackoff backoff) {

  long getNowNanos() {
    return clock.getElapsedNanos();
  }

  long getTerm() {
    return writer.getHardState().term();
  }

  Configuration getConfiguration() {
    return log.getConfiguration();
  }

  /**
   * A demoted voter campaigns until its demotion commits, since it may hold the only copy of it.
   */
  boolean isElectable() {
    Configuration latest = log.getConfiguration();
    return latest.isVoter(self)
        || (!log.isConfigurationCommitted()
            && log.getConfigurationAt(latest.index() - 1).isVoter(self));
  }

  void enterTerm(long term, long votedFor) {
    backoff.recordTerm(term);
    writer.setHardState(new HardState(term, votedFor));
  }

  long drawElectionDeadline() {
    return getNowNanos()
        + Math.max(backoff.getMultiplier(), backoff.getTimeoutScale())
            * random.nextLong(options.minElectionTimeoutNanos(), options.maxElectionTimeoutNanos());
  }

  /**
   * Estimates the consecutive fsyncs of a candidate and a voter. The backoff covers slower ones.
   */
  long estimateVoteSyncNanos() {
    return 2 * Math.min(writer.getLastWriteNanos(), options.diskStallTimeoutNanos());
  }

  boolean isDiskStalled() {
    return writer.getPendingNanos(getNowNanos()) > options.diskStallTimeoutNanos();
  }

  /** Appends an entry of the current term and returns its index. */
  long appendPayload(Payload payload) {
    log.appendEntry(new Entry(getTerm(), log.getLastIndex() + 1, payload));
    return log.getLastIndex();
  }
}
