package io.flotilla.kafka.api;

import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import org.jspecify.annotations.Nullable;

/** Decides what the principal of one connection may do. Confined to its event loop. */
public interface Authorizer {
  /** The authorizer of a server without authentication. */
  Authorizer ALLOW_ALL = (_, _, _) -> true;

  boolean isAllowed(Permission permission, ResourceType resourceType, String resourceName);

  /** As {@link #isAllowed}, for a query about access. It is not audited. */
  default boolean hasPermission(
      Permission permission, ResourceType resourceType, String resourceName) {
    return isAllowed(permission, resourceType, resourceName);
  }

  /**
   * Returns whether the principal is an operator. Audits a denial, the connection's first call, and
   * {@code call} unless it is null.
   */
  default boolean isOperatorCallAllowed(@Nullable String call) {
    return equals(ALLOW_ALL);
  }
}
