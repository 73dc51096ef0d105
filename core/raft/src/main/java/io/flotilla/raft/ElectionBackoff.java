package io.flotilla.raft;

/**
 * Extends the election timeouts with each term that passes without a commit, so that they come to
 * exceed the fsyncs and round trips of an election.
 */
final class ElectionBackoff {
  private static final int MAX_MULTIPLIER = 30;

  private final RaftLog log;
  private long term;
  private int uncommittedTermCount;

  ElectionBackoff(RaftLog log) {
    this.log = log;
  }

  void recordTerm(long nextTerm) {
    uncommittedTermCount = hasCommittedInTerm() ? 0 : uncommittedTermCount + 1;
    term = nextTerm;
  }

  /** One failed term, as after a split vote, extends nothing. */
  int getMultiplier() {
    return uncommittedTermCount == 0 || hasCommittedInTerm()
        ? 1
        : Math.min(uncommittedTermCount, MAX_MULTIPLIER);
  }

  private boolean hasCommittedInTerm() {
    return log.getTerm(log.getCommitIndex()) >= term;
  }
}
