package io.flotilla.kafka.auth;

import io.flotilla.common.security.Authorization;
import io.flotilla.common.security.Credential;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Role;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The role and the administrative permissions that the latest request of a connection has used. */
final class UsedAccess {
  private Role role = Role.NONE;

  /** Null while it is empty, which it is for nearly all requests. */
  private @Nullable Set<Grant> permissions;

  void clear() {
    role = Role.NONE;
    permissions = null;
  }

  void addOperatorRole() {
    role = Role.OPERATOR;
  }

  void addPermission(Grant permission) {
    if (permissions == null) {
      permissions = new LinkedHashSet<>();
    }
    permissions.add(permission);
  }

  Authorization createAuthorization(Credential credential) {
    return new Authorization(
        credential, role, permissions == null ? List.of() : List.copyOf(permissions));
  }
}
