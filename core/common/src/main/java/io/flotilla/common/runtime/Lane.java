package io.flotilla.common.runtime;

/** A class of peer traffic. Each has its own connection, so that none queues behind another. */
public enum Lane {
  /** Heartbeats, votes and other small messages with deadlines. */
  CONTROL,
  /** Log entries, their acknowledgments and handoff steps. */
  REPLICATION,
  /** Segment chunks, snapshots and other large messages. */
  BULK
}
