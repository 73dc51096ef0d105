package io.flotilla.common.security;

import io.flotilla.schema.Tag;

/** A principal's access to the admin API. Each role includes the roles before it. */
public enum Role {
  @Tag(0x0024a738)
  NONE,
  /** Reads the status and the metrics, and describes every topic and consumer group. */
  @Tag(0x657b0cb5)
  READ_ONLY,
  /** Changes the cluster, and manages every topic and consumer group. */
  @Tag(0x10d018a4)
  OPERATOR;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  /** No role implies access to records: that always takes a {@link Grant}. */
  public boolean implies(Permission permission) {
    return switch (permission) {
      case DESCRIBE -> includes(READ_ONLY);
      case MANAGE, CREATE -> includes(OPERATOR);
      case READ, WRITE -> false;
    };
  }
}
