package io.flotilla.common.security;

/** A principal's access to the admin API. Each role includes the roles before it. */
public enum Role {
  NONE,
  /** Reads the status and the metrics, and describes every topic and consumer group. */
  READ_ONLY,
  /** Changes the cluster, and manages every topic and consumer group. */
  OPERATOR;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  /** No role implies access to records: that always takes a {@link Grant}. */
  public boolean implies(Permission permission) {
    return switch (permission) {
      case DESCRIBE -> includes(READ_ONLY);
      case MANAGE -> includes(OPERATOR);
      case READ, WRITE -> false;
    };
  }
}
