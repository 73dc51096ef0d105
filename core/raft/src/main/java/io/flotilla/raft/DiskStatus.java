package io.flotilla.raft;

/** What the host knows about the age of a replica's durable state. */
public enum DiskStatus {
  /** The state has every write that the host has reported as durable. */
  CURRENT,
  /**
   * The evidence that the state is current predates a reboot, which can have rolled back both. The
   * replica waits for all other voters, and never serves as an only voter.
   */
  REBOOTED,
  /** The state can be a backup. The replica waits likewise, and at first reports no position. */
  UNKNOWN_AGE
}
