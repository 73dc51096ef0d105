package io.flotilla.common.consumer;

import io.flotilla.schema.Tag;

/** The state of a consumer group in the rebalance protocol. */
public enum GroupPhase {
  /** The group has no members. It can have committed offsets. */
  @Tag(0x03f08d2d)
  EMPTY,
  /** Waiting for the members to join the next generation. */
  @Tag(0x8374228e)
  PREPARING_REBALANCE,
  /** Waiting for the leader's assignment. */
  @Tag(0x9a79bfe0)
  COMPLETING_REBALANCE,
  @Tag(0x92607f3b)
  STABLE
}
