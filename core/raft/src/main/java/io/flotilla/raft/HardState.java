package io.flotilla.raft;

/** The current term and the replica ID that got the vote in it, or {@link #NO_VOTE}. */
public record HardState(long term, long votedFor) {
  public static final long NO_VOTE = 0;
}
