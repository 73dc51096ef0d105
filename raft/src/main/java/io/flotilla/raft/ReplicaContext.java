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
    ReadQueue reads) {

  long getNowNanos() {
    return clock.getElapsedNanos();
  }

  long getTerm() {
    return writer.getHardState().term();
  }

  Configuration getConfiguration() {
    return log.getConfiguration();
  }

  long drawElectionDeadline() {
    return getNowNanos()
        + random.nextLong(options.minElectionTimeoutNanos(), options.maxElectionTimeoutNanos());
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
