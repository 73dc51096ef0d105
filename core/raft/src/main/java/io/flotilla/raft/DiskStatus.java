package io.flotilla.raft;

/** What the host knows about the age of a replica's durable state. */
public enum DiskStatus {
  /** The state has every write that the host has reported as durable. */
  CURRENT,
  /**
   * The evidence that the state is current predates a reboot, which can have rolled back both. The
   * replica waits for each silent voter until that is reported as lost.
   */
  REBOOTED,
  /**
   * The state can be a backup. The replica waits for each silent voter, also for a lost one, and
   * reports no position meanwhile. It never serves as an only voter.
   */
  UNKNOWN_AGE
}
