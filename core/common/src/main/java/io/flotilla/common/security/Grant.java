package io.flotilla.common.security;

/**
 * One entry of a user's access control list.
 *
 * @param pattern a resource name, or a prefix followed by {@link #WILDCARD}
 */
public record Grant(ResourceType resourceType, String pattern, Permission permission) {
  public static final String WILDCARD = "*";

  public boolean allows(Permission requested, ResourceType requestedType, String resourceName) {
    return requestedType == resourceType
        && permission.implies(requested)
        && (pattern.endsWith(WILDCARD)
            ? resourceName.regionMatches(0, pattern, 0, pattern.length() - WILDCARD.length())
            : resourceName.equals(pattern));
  }
}
