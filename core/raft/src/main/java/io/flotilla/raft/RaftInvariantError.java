package io.flotilla.raft;

/** A programming error. Nothing catches it: the node stops instead of serving a wrong answer. */
public final class RaftInvariantError extends Error {
  public RaftInvariantError(String message) {
    super(message);
  }
}
