package io.flotilla.common.security;

/** What a principal may do with a topic or a consumer group. Each one implies {@link #DESCRIBE}. */
public enum Permission {
  /** See the resource, its settings and its offsets, but no record. */
  DESCRIBE,
  /** Fetch the records of a topic; join a consumer group and commit its offsets. */
  READ,
  /** Append to a topic. */
  WRITE,
  /** Create, extend, reconfigure and delete the resource. */
  MANAGE
}
