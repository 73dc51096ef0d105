package io.flotilla.common.security;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A principal, which a SCRAM user name or the common name of a client certificate selects.
 *
 * @param verifiers one per SCRAM mechanism; empty if the user has no password
 */
public record User(String name, Role role, List<PasswordVerifier> verifiers, List<Grant> grants) {
  private static final Pattern USER_NAME = Pattern.compile("[A-Za-z0-9._@-]{1,64}");

  public static @Nullable String findNameError(String name) {
    return USER_NAME.matcher(name).matches()
        ? null
        : "A user name has 1 to 64 letters, digits and characters of '._@-', but is '%s'"
            .formatted(name);
  }

  public @Nullable PasswordVerifier findVerifier(String mechanism) {
    return verifiers.stream().filter(v -> v.mechanism().equals(mechanism)).findFirst().orElse(null);
  }

  /** Denies whatever neither the role nor a grant allows. */
  public boolean isAllowed(Permission permission, ResourceType resourceType, String resourceName) {
    return role.implies(permission)
        || grants.stream().anyMatch(grant -> grant.allows(permission, resourceType, resourceName));
  }
}
