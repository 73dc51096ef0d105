package io.flotilla.raft;

/** Whether a replica takes part in its group. */
public enum Lifecycle {
  /** Has no snapshot, or waits for the other voters' positions. Neither votes nor acknowledges. */
  STARTING,
  ACTIVE,
  /** Has lost entries that it acknowledged. Final: the group must replace this member. */
  REGRESSED,
  /**
   * The group has committed entries that contradict its committed ones, because a majority has lost
   * writes. Final: the host must keep its data, which can be the only copy.
   */
  DIVERGED,
  /** Its removal from the group is committed. Final: the host can delete it. */
  REMOVED
}
