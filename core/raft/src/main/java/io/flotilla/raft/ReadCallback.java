package io.flotilla.raft;

/** Receives the outcome of {@link RaftReplica#requestRead}, exactly once, during a flush. */
public interface ReadCallback {
  /**
   * If {@code confirmed}, every entry that was committed before the request has been applied.
   * Otherwise this replica is not the leader.
   */
  void handleReadResult(boolean confirmed);
}
