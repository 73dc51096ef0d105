package io.flotilla.common.security;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All users of a cluster, ordered by name. Immutable. */
public record AccessPolicy(Map<String, User> usersByName) {
  public static final AccessPolicy EMPTY = new AccessPolicy(Map.of());

  public @Nullable User findUser(String name) {
    return usersByName.get(name);
  }
}
