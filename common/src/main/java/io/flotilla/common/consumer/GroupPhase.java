package io.flotilla.common.consumer;

/** The state of a consumer group in the rebalance protocol. */
public enum GroupPhase {
  /** The group has no members. It can have committed offsets. */
  EMPTY,
  /** Waiting for the members to join the next generation. */
  PREPARING_REBALANCE,
  /** Waiting for the leader's assignment. */
  COMPLETING_REBALANCE,
  STABLE
}
