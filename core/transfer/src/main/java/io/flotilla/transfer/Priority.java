package io.flotilla.transfer;

/** The order in which downloads get the bandwidth of a node, highest first. */
public enum Priority {
  /** A lagging voter or a corrupt segment: the group has lost redundancy. */
  REPAIR,
  LEARNER,
  /** The history of a moved partition. */
  HISTORY
}
