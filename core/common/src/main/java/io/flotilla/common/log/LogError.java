package io.flotilla.common.log;

/** The outcome of an append or a read. */
public enum LogError {
  NONE,
  /** Refused: this node does not serve the partition. The result has a route if one is known. */
  NOT_LEADER,
  /** Refused for now: overload, a full disk or unreachable history. The client retries here. */
  UNAVAILABLE,
  /** The append was proposed and may or may not commit. */
  OUTCOME_UNKNOWN,
  /** Refused: the base sequence is ahead of the producer's next sequence. */
  SEQUENCE_GAP,
  /** Refused: the base sequence is used, and the batch differs from the one that used it. */
  SEQUENCE_CONFLICT,
  /** Refused: the producer epoch is lower than the stored one. */
  INVALID_PRODUCER_EPOCH,
  /** Refused: the producer's state has expired. */
  UNKNOWN_PRODUCER,
  /** Refused: the first batch of an epoch equals a stored batch of the producer's former epoch. */
  POSSIBLE_DUPLICATE,
  /** The offset is outside the log, as confirmed by a quorum. */
  OFFSET_OUT_OF_RANGE,
  /** The client's leader epoch is lower than the partition's. The result has a route. */
  FENCED_LEADER_EPOCH,
  /** The client's leader epoch is higher than the partition's. */
  UNKNOWN_LEADER_EPOCH
}
