package io.flotilla.raft;

/** The outcome of a membership request. Every value except {@link #ACCEPTED} changes nothing. */
public enum MembershipResult {
  /** The entry is appended. A later leader can still overwrite it. */
  ACCEPTED,
  NOT_LEADER,
  /** The expected configuration index is not that of the current configuration. */
  STALE_CONFIGURATION,
  /** The leader has not committed an entry of its term, or is transferring leadership. */
  LEADER_NOT_READY,
  /** The current configuration is joint or uncommitted. */
  CHANGE_IN_PROGRESS,
  /** {@link RaftOutput#canAppendConfiguration} returned false. */
  VETOED,
  ALREADY_MEMBER,
  NOT_A_LEARNER,
  NOT_A_VOTER,
  /** The voter to demote is the leader. Transfer leadership first. */
  LEADER_WOULD_BE_DEMOTED,
  /** The learner has not kept up for {@link RaftOptions#promotionIntervalNanos}. */
  LEARNER_LAGGING,
  /** {@link RaftOutput#hasCompleteHistory} returned false. */
  HISTORY_INCOMPLETE,
  /** A voter that would remain is unresponsive or lagging. */
  VOTER_UNAVAILABLE
}
