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
  private int timeoutScale = 1;
  private boolean deferring;

  ElectionBackoff(RaftLog log) {
    this.log = log;
  }

  void recordTerm(long nextTerm) {
    uncommittedTermCount = hasCommittedInTerm() ? 0 : uncommittedTermCount + 1;
    term = nextTerm;
  }

  void setTimeoutScale(int timeoutScale) {
    this.timeoutScale = timeoutScale;
  }

  /** Returns the factor of the timeouts that end a leadership, even in a term with commits. */
  int getTimeoutScale() {
    return timeoutScale;
  }

  void setDeferring(boolean deferring) {
    this.deferring = deferring;
  }

  /** Returns whether the election timeouts of this replica begin where those of its peers end. */
  boolean isDeferring() {
    return deferring;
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
