package io.flotilla.common.security;

import java.util.List;

/**
 * The access by which a request was admitted, so that it can be checked again where the request
 * takes effect.
 *
 * @param permissions each has the name of a resource as its pattern
 */
public record Authorization(Credential credential, Role role, List<Grant> permissions) {
  public boolean isGrantedBy(AccessPolicy policy) {
    User user = credential.findUser(policy);
    return user != null
        && user.role().includes(role)
        && permissions.stream()
            .allMatch(
                used -> user.isAllowed(used.permission(), used.resourceType(), used.pattern()));
  }

  public String formatRefusal() {
    return "The credentials or the permissions of '%s' were removed before the request took effect"
        .formatted(credential.name());
  }
}
