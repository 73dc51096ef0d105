package io.flotilla.common.log;

import io.flotilla.schema.Tag;

/** The outcome of an append or a read. */
public enum LogError {
  @Tag(4300)
  NONE,
  /** Refused: this node does not serve the partition. The result has a route if one is known. */
  @Tag(4301)
  NOT_LEADER,
  /** Refused for now: overload, a full disk or unreachable history. The client retries here. */
  @Tag(4302)
  UNAVAILABLE,
  /** The append was proposed and may or may not commit. */
  @Tag(4303)
  OUTCOME_UNKNOWN,
  /** Refused: the base sequence is ahead of the producer's next sequence. */
  @Tag(4304)
  SEQUENCE_GAP,
  /** Refused: the base sequence is used, and the batch differs from the one that used it. */
  @Tag(4305)
  SEQUENCE_CONFLICT,
  /** Refused: the producer epoch is lower than the stored one. */
  @Tag(4306)
  INVALID_PRODUCER_EPOCH,
  /** Refused: the producer's state has expired. */
  @Tag(4307)
  UNKNOWN_PRODUCER,
  /**
   * The batch repeats stored records, and has no base offset. It begins an epoch and is refused, or
   * its records are stored in several ranges of offsets.
   */
  @Tag(4308)
  POSSIBLE_DUPLICATE,
  /** The offset is outside the log, as confirmed by a quorum. */
  @Tag(4309)
  OFFSET_OUT_OF_RANGE,
  /** The client's leader epoch is lower than the partition's. The result has a route. */
  @Tag(4310)
  FENCED_LEADER_EPOCH,
  /** The client's leader epoch is higher than the partition's. */
  @Tag(4311)
  UNKNOWN_LEADER_EPOCH
}
