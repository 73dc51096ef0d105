package io.flotilla.common.security;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All users of a cluster, ordered by name. Immutable. */
public record AccessPolicy(Map<String, User> usersByName) {
  public static final AccessPolicy EMPTY = new AccessPolicy(Map.of());

  public @Nullable User findUser(String name) {
    return usersByName.get(name);
  }

  /** Returns the number of users plus that of their grants. */
  public int countElements() {
    return usersByName.values().stream().mapToInt(user -> 1 + user.grants().size()).sum();
  }

  /** Returns an equal policy that shares the unchanged users with {@code previous}. */
  public AccessPolicy reuseUsers(AccessPolicy previous) {
    if (equals(previous)) {
      return previous;
    }
    Map<String, User> users = new LinkedHashMap<>(usersByName);
    users.replaceAll(
        (name, user) -> user.equals(previous.findUser(name)) ? previous.findUser(name) : user);
    return new AccessPolicy(Collections.unmodifiableMap(users));
  }
}
