package io.flotilla.common.security;

import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a user's access control list.
 *
 * @param pattern a resource name, or a prefix followed by {@link #WILDCARD}
 */
public record Grant(ResourceType resourceType, String pattern, Permission permission) {
  public static final String WILDCARD = "*";

  private static final Pattern RESOURCE_PATTERN = Pattern.compile("[^*\\p{Cntrl}]{1,255}\\*?|\\*");

  public @Nullable String findError() {
    if (!RESOURCE_PATTERN.matcher(pattern).matches()) {
      return "A pattern is a name of up to 255 characters, a prefix followed by '*', or '*', but is '%s'"
          .formatted(pattern);
    }
    if (resourceType == ResourceType.CONSUMER_GROUP
        && (permission == Permission.WRITE || permission == Permission.CREATE)) {
      return "The permission '%s' does not apply to consumer group '%s'; a member needs 'read'"
          .formatted(permission.name().toLowerCase(Locale.ROOT), pattern);
    }
    return null;
  }

  public boolean allows(Permission requested, ResourceType requestedType, String resourceName) {
    return requestedType == resourceType
        && permission.implies(requested)
        && (pattern.endsWith(WILDCARD)
            ? resourceName.regionMatches(0, pattern, 0, pattern.length() - WILDCARD.length())
            : resourceName.equals(pattern));
  }
}
