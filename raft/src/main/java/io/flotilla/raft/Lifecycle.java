package io.flotilla.raft;

/** Whether a replica takes part in its group. */
public enum Lifecycle {
  /** Has no snapshot, or waits for the other voters' positions. Neither votes nor acknowledges. */
  STARTING,
  ACTIVE,
  /** Has lost entries that it acknowledged. Final: the group must replace this member. */
  REGRESSED,
  /** Its removal from the group is committed. Final: the host can delete it. */
  REMOVED
}
