package io.flotilla.common.security;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;

/** What a principal may do with a topic or a consumer group. Each one implies {@link #DESCRIBE}. */
public enum Permission {
  /** See the resource, its settings and its offsets, but no record. */
  @Tag(0x6b56a6cb)
  DESCRIBE,
  /** Fetch the records of a topic; join a consumer group and commit its offsets. */
  @Tag(0x00265196)
  READ,
  /** Append to a topic. */
  @Tag(0x04f05fbf)
  WRITE,
  /** Create, extend, reconfigure and delete the resource. */
  @Tag(0x871d9165)
  MANAGE,
  /** Create the topic. {@link #MANAGE} implies it. */
  @Tag(6900)
  @Since(4)
  CREATE;

  public boolean implies(Permission other) {
    return other == this || other == DESCRIBE || (this == MANAGE && other == CREATE);
  }
}
