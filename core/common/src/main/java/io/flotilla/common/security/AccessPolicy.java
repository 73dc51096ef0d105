package io.flotilla.common.security;

import io.flotilla.common.quota.Quota;
import io.flotilla.schema.Since;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * All users of a cluster, ordered by name, its {@link Revocations} and its quotas. Immutable.
 *
 * @param decoyKey the key of the salts of unknown users, unless the founding record has a secret
 *     one
 * @param retiredAtMsByHost the advertised hosts whose nodes are all retired and have stopped. Their
 *     node certificates are revoked unless they were issued later
 */
public record AccessPolicy(
    Map<String, User> usersByName,
    @Since(4) @Nullable Revocations revocations,
    @Since(4) @Nullable UUID decoyKey,
    @Since(4) @Nullable List<Quota> quotas,
    @Since(5) @Nullable Map<String, Long> retiredAtMsByHost) {
  public static final AccessPolicy EMPTY = new AccessPolicy(Map.of());

  public AccessPolicy(Map<String, User> usersByName) {
    this(usersByName, null, null, null, null);
  }

  public Revocations getRevocations() {
    return revocations == null ? Revocations.NONE : revocations;
  }

  public AccessPolicy withUsers(Map<String, User> users) {
    return new AccessPolicy(
        Collections.unmodifiableMap(users), revocations, decoyKey, quotas, retiredAtMsByHost);
  }

  public AccessPolicy withEditedUsers(List<UserEdit> edits) {
    Map<String, User> users = new TreeMap<>(usersByName);
    edits.forEach(edit -> users.compute(edit.user(), (_, user) -> edit.applyTo(user)));
    return withUsers(users);
  }

  public AccessPolicy withAddedRevocations(Revocations added) {
    return new AccessPolicy(
        usersByName, getRevocations().addAll(added), decoyKey, quotas, retiredAtMsByHost);
  }

  public AccessPolicy withDecoyKey(UUID key) {
    return new AccessPolicy(usersByName, revocations, key, quotas, retiredAtMsByHost);
  }

  public List<Quota> getQuotas() {
    return quotas == null ? List.of() : quotas;
  }

  public AccessPolicy withChangedQuotas(List<Quota> changes) {
    List<Quota> changed = Quota.applyChanges(getQuotas(), changes);
    return new AccessPolicy(
        usersByName, revocations, decoyKey, changed.isEmpty() ? null : changed, retiredAtMsByHost);
  }

  public Map<String, Long> getRetiredHosts() {
    return retiredAtMsByHost == null ? Map.of() : retiredAtMsByHost;
  }

  public AccessPolicy withRetiredHosts(Map<String, Long> hosts) {
    return new AccessPolicy(
        usersByName, revocations, decoyKey, quotas, hosts.isEmpty() ? null : hosts);
  }

  public @Nullable User findUser(String name) {
    return usersByName.get(name);
  }

  /** Returns the number of users plus those of their grants and of the quotas. */
  public int countElements() {
    return usersByName.values().stream().mapToInt(user -> 1 + user.grants().size()).sum()
        + getQuotas().size();
  }

  /** Returns an equal policy that shares the unchanged users with {@code previous}. */
  public AccessPolicy reuseUsers(AccessPolicy previous) {
    if (equals(previous)) {
      return previous;
    }
    Map<String, User> users = new LinkedHashMap<>(usersByName);
    users.replaceAll(
        (name, user) -> user.equals(previous.findUser(name)) ? previous.findUser(name) : user);
    return withUsers(users);
  }
}
