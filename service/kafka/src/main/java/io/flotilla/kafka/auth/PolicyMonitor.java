package io.flotilla.kafka.auth;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.User;
import io.flotilla.kafka.api.Backend;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies each new policy to all connections of one event loop. Otherwise an idle connection would
 * outlive its user, and keep its old policy in memory.
 */
public final class PolicyMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 100;

  final AuthorizationCache authorizationCache = new AuthorizationCache();

  private final Backend backend;
  private final Set<Authenticator> authenticators = new HashSet<>();
  private @Nullable AccessPolicy policy;
  private boolean started;

  /** By old list of grants, whether {@link #policy} still has all of them. */
  private final IdentityHashMap<List<?>, Boolean> retentionByGrants = new IdentityHashMap<>();

  public PolicyMonitor(Backend backend) {
    this.backend = backend;
  }

  void addAuthenticator(Authenticator authenticator, Channel channel) {
    authenticators.add(authenticator);
    if (!started) {
      started = true;
      var _ =
          channel
              .eventLoop()
              .scheduleWithFixedDelay(
                  this::refreshPolicy,
                  CHECK_INTERVAL_MILLIS,
                  CHECK_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
  }

  void removeAuthenticator(Authenticator authenticator) {
    authenticators.remove(authenticator);
  }

  /** Returns the node's current policy, after all connections have got it. */
  @SuppressWarnings("ReferenceEquality") // Policies are immutable, and comparing them is expensive.
  @Nullable AccessPolicy refreshPolicy() {
    AccessPolicy current = backend.getView().findAccessPolicy();
    if (current != policy && current != null) {
      policy = current;
      List.copyOf(authenticators).forEach(authenticator -> authenticator.applyNewPolicy(current));
      retentionByGrants.clear();
    }
    return current;
  }

  /**
   * Returns whether {@code updated} has all the permissions of {@code old}. Thousands of
   * connections can share a user with thousands of grants, so those are compared once per policy.
   */
  boolean retainsAccess(User old, User updated) {
    return updated.role().includes(old.role())
        && retentionByGrants.computeIfAbsent(
            old.grants(), grants -> new HashSet<>(updated.grants()).containsAll(grants));
  }
}
