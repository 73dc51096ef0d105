package io.flotilla.kafka.auth;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.User;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The topic names that users were allowed, shared by the connections of one event loop. Clients
 * choose the names, so the cache is emptied when it is full.
 */
final class AuthorizationCache {
  private static final int CAPACITY_BYTES = 2 << 20;
  private static final int NAME_OVERHEAD_BYTES = 96;

  /** By identity, because comparing two users compares all their grants. */
  private final IdentityHashMap<User, Map<Permission, Set<String>>> namesByUser =
      new IdentityHashMap<>();

  private @Nullable AccessPolicy currentPolicy;
  private long usedBytes;

  /** Drops the users of earlier policies. */
  @SuppressWarnings("ReferenceEquality") // Policies are immutable, and comparing them is expensive.
  void setPolicy(AccessPolicy policy) {
    if (policy != currentPolicy) {
      currentPolicy = policy;
      clearNames();
    }
  }

  boolean containsName(User user, Permission permission, String topicName) {
    return namesByUser
        .getOrDefault(user, Map.of())
        .getOrDefault(permission, Set.of())
        .contains(topicName);
  }

  void addName(User user, Permission permission, String topicName) {
    if (usedBytes >= CAPACITY_BYTES) {
      clearNames();
    }
    usedBytes += NAME_OVERHEAD_BYTES + topicName.length();
    namesByUser
        .computeIfAbsent(user, _ -> new EnumMap<>(Permission.class))
        .computeIfAbsent(permission, _ -> new HashSet<>())
        .add(topicName);
  }

  private void clearNames() {
    namesByUser.clear();
    usedBytes = 0;
  }
}
