package io.flotilla.common.consumer;

/** The outcome of a consumer group request. Each has the name and meaning of a Kafka error code. */
public enum GroupError {
  NONE,
  /** This node does not coordinate the group. The request may have taken effect. */
  NOT_COORDINATOR,
  /** Neither the owner of a topic nor the catalog has confirmed its name. */
  COORDINATOR_LOAD_IN_PROGRESS,
  /** The member has committed on a later connection, so it needs a new one. */
  COORDINATOR_NOT_AVAILABLE,
  UNKNOWN_TOPIC_OR_PARTITION,
  GROUP_SUBSCRIBED_TO_TOPIC,
  INVALID_GROUP_ID,
  INVALID_REQUEST,
  INVALID_SESSION_TIMEOUT,
  INCONSISTENT_GROUP_PROTOCOL,
  MEMBER_ID_REQUIRED,
  UNKNOWN_MEMBER_ID,
  FENCED_INSTANCE_ID,
  ILLEGAL_GENERATION,
  REBALANCE_IN_PROGRESS,
  GROUP_MAX_SIZE_REACHED,
  INVALID_COMMIT_OFFSET_SIZE,
  NON_EMPTY_GROUP,
  GROUP_ID_NOT_FOUND,
  GROUP_AUTHORIZATION_FAILED
}
