package io.flotilla.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.Revocations;
import io.flotilla.common.security.User;
import io.flotilla.common.security.UserEdit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates and applies the changes to users and their grants. */
public final class AccessRules {
  // Every node gets the whole policy with each topology, so its size is bounded.
  static final int MAX_USER_COUNT = 10_000;
  static final int MAX_SERIAL_NUMBER_COUNT = 10_000;
  static final int MAX_DELETED_USER_COUNT = 100_000;
  static final int MAX_GRANT_COUNT = 50_000;

  static final int MAX_PATTERN_BYTES = 4 << 20;

  private static final Pattern SERIAL_NUMBER =
      Pattern.compile("(0|-?[1-9a-f][0-9a-f]{0,63})(@[0-9a-f]{16})?");

  private AccessRules() {}

  /** Returns why {@code change} cannot be applied to {@code policy}, or null. */
  public static @Nullable String findError(AccessPolicy policy, AccessChange change) {
    if (change instanceof AccessChange.RevokeCertificates(Revocations added)) {
      return findRevocationError(policy, added);
    }
    if (change instanceof AccessChange.SetQuotas(List<Quota> quotas)) {
      return findQuotaError(policy, quotas);
    }
    if (change instanceof AccessChange.EditUsers(List<UserEdit> edits)) {
      return findEditError(policy, edits);
    }
    if (change instanceof AccessChange.SetRetiredHosts) {
      return null;
    }
    if (User.findNameError(change.user()) != null) {
      return User.findNameError(change.user());
    }
    if (change instanceof AccessChange.RestoreUser restore) {
      return findRestoreError(policy, restore);
    }
    User user = policy.findUser(change.user());
    if (user == null && !(change instanceof AccessChange.CreateUser)) {
      return "User '%s' does not exist; 'flotilla user list' shows the users"
          .formatted(change.user());
    }
    return switch (change) {
      case AccessChange.CreateUser create -> findCreationError(policy, create);
      case AccessChange.SetPassword set -> findVerifierError(set.verifiers());
      case AccessChange.AddGrants add -> findGrantError(policy, add.grants());
      case AccessChange.RemoveGrants remove -> findAbsentGrant(requireNonNull(user), remove);
      case AccessChange.SetRole _,
          AccessChange.RestoreUser _,
          AccessChange.DeleteUser _,
          AccessChange.RevokeCertificates _,
          AccessChange.SetQuotas _,
          AccessChange.SetRetiredHosts _,
          AccessChange.EditUsers _ ->
          null;
    };
  }

  /**
   * Like {@link #findError}, with a limit that only the leader checks, because a replica of an
   * earlier release would apply the change regardless.
   */
  public static @Nullable String findProposalError(AccessPolicy policy, AccessChange change) {
    String error = findError(policy, change);
    if (error != null
        || !(change instanceof AccessChange.AddGrants
            || change instanceof AccessChange.EditUsers
            || change instanceof AccessChange.RestoreUser)
        || isInEffect(policy, change)) {
      return error;
    }
    long patternBytes =
        applyChange(policy, change, /* atMillis= */ 0).usersByName().values().stream()
            .flatMap(user -> user.grants().stream())
            .mapToLong(grant -> grant.pattern().getBytes(UTF_8).length)
            .sum();
    return patternBytes > MAX_PATTERN_BYTES
        ? "The patterns of all grants would have patternBytes=%d, above maxPatternBytes=%d; replace names by prefixes"
            .formatted(patternBytes, MAX_PATTERN_BYTES)
        : null;
  }

  /** Returns whether {@code policy} is what {@code change} asks for. */
  public static boolean isInEffect(AccessPolicy policy, AccessChange change) {
    if (change instanceof AccessChange.RevokeCertificates(Revocations added)) {
      return policy.getRevocations().addAll(added).equals(policy.getRevocations());
    }
    if (change instanceof AccessChange.SetQuotas(List<Quota> quotas)) {
      return policy.withChangedQuotas(quotas).getQuotas().equals(policy.getQuotas());
    }
    if (change instanceof AccessChange.EditUsers(List<UserEdit> edits)) {
      return policy.withEditedUsers(edits).equals(policy);
    }
    if (change instanceof AccessChange.SetRetiredHosts(Map<String, Long> hosts)) {
      return policy.getRetiredHosts().equals(hosts);
    }
    User user = policy.findUser(change.user());
    if (user == null) {
      return change instanceof AccessChange.DeleteUser;
    }
    if (change instanceof AccessChange.RestoreUser restore) {
      return user.equals(restore.createUser());
    }
    return change instanceof AccessChange.CreateUser create
        ? findCreationError(policy, create) == null
        : user.equals(changeUser(user, change));
  }

  /** Returns {@code policy} itself if {@link #findError} reports an error. */
  static AccessPolicy applyChange(AccessPolicy policy, AccessChange change, long atMillis) {
    if (!isApplicable(policy, change)) {
      return policy;
    }
    if (change instanceof AccessChange.RevokeCertificates(Revocations added)) {
      return policy.withAddedRevocations(added);
    }
    if (change instanceof AccessChange.SetQuotas(List<Quota> quotas)) {
      return policy.withChangedQuotas(quotas);
    }
    if (change instanceof AccessChange.EditUsers(List<UserEdit> edits)) {
      return policy.withEditedUsers(edits);
    }
    if (change instanceof AccessChange.SetRetiredHosts(Map<String, Long> hosts)) {
      return policy.withRetiredHosts(hosts);
    }
    AccessPolicy changed = applyUncheckedChanges(policy, List.of(change));
    return change instanceof AccessChange.DeleteUser && atMillis != 0
        ? changed.withAddedRevocations(new Revocations(List.of(), Map.of(change.user(), atMillis)))
        : changed;
  }

  /** Returns whether {@code change} is valid, and is not the repetition of a creation. */
  static boolean isApplicable(AccessPolicy policy, AccessChange change) {
    return findError(policy, change) == null
        && !(change instanceof AccessChange.CreateUser && policy.findUser(change.user()) != null);
  }

  /** A creation replaces an existing user. Any other change of an absent user has no effect. */
  static AccessPolicy applyUncheckedChanges(AccessPolicy policy, List<AccessChange> changes) {
    SortedMap<String, User> users = new TreeMap<>(policy.usersByName());
    for (AccessChange change : changes) {
      if (change instanceof AccessChange.CreateUser create) {
        users.put(
            create.user(), new User(create.user(), create.role(), create.verifiers(), List.of()));
      } else if (change instanceof AccessChange.RestoreUser restore) {
        users.put(restore.user(), restore.createUser());
      } else {
        users.computeIfPresent(change.user(), (_, user) -> changeUser(user, change));
      }
    }
    return policy.withUsers(users);
  }

  /** Returns null for a deletion. */
  private static @Nullable User changeUser(User user, AccessChange change) {
    return switch (change) {
      case AccessChange.CreateUser _,
          AccessChange.RestoreUser _,
          AccessChange.RevokeCertificates _,
          AccessChange.SetQuotas _,
          AccessChange.SetRetiredHosts _,
          AccessChange.EditUsers _ ->
          user;
      case AccessChange.DeleteUser _ -> null;
      case AccessChange.SetRole set ->
          new User(user.name(), set.role(), user.verifiers(), user.grants());
      case AccessChange.SetPassword set ->
          new User(user.name(), user.role(), set.verifiers(), user.grants());
      case AccessChange.AddGrants add ->
          replaceGrants(user, Stream.concat(user.grants().stream(), add.grants().stream()));
      case AccessChange.RemoveGrants remove -> {
        Set<Grant> removedGrants = new HashSet<>(remove.grants());
        yield replaceGrants(user, user.grants().stream().filter(g -> !removedGrants.contains(g)));
      }
    };
  }

  private static User replaceGrants(User user, Stream<Grant> grants) {
    return new User(user.name(), user.role(), user.verifiers(), grants.distinct().toList());
  }

  private static @Nullable String findEditError(AccessPolicy policy, List<UserEdit> edits) {
    Set<String> names = new HashSet<>();
    int userCount = policy.usersByName().size();
    for (UserEdit edit : edits) {
      if (!names.add(edit.user())) {
        return "edits names user '%s' twice".formatted(edit.user());
      }
      String error = User.findNameError(edit.user());
      if (error == null) {
        error = findVerifierError(edit.verifiers());
      }
      if (error == null && policy.findUser(edit.user()) == null && edit.applyTo(null) != null) {
        error = findUserCountError(policy, edit.user(), userCount++);
      }
      if (error != null) {
        return error;
      }
    }
    return findGrantError(
        policy, edits.stream().flatMap(edit -> edit.addedGrants().stream()).toList());
  }

  /** The repetition of a creation succeeds, so that a client can retry it. */
  private static @Nullable String findCreationError(
      AccessPolicy policy, AccessChange.CreateUser create) {
    User existing = policy.findUser(create.user());
    if (existing != null) {
      return existing.role() == create.role() && existing.verifiers().equals(create.verifiers())
          ? null
          : "User '%s' already exists; 'flotilla user alter' changes it".formatted(create.user());
    }
    String error = findUserCountError(policy, create.user(), policy.usersByName().size());
    return error != null ? error : findVerifierError(create.verifiers());
  }

  /** A repetition succeeds, and changes nothing. */
  private static @Nullable String findRestoreError(
      AccessPolicy policy, AccessChange.RestoreUser restore) {
    User existing = policy.findUser(restore.user());
    if (existing != null) {
      return existing.equals(restore.createUser())
          ? null
          : "User '%s' already exists, and a restore overwrites none".formatted(restore.user());
    }
    if (policy.getRevocations().getDeletionMillis(restore.user()) > restore.deletedAtMs()) {
      return "User '%s' was deleted after the backup".formatted(restore.user());
    }
    String error =
        findCreationError(
            policy,
            new AccessChange.CreateUser(restore.user(), restore.role(), restore.verifiers()));
    return error != null ? error : findGrantError(policy, restore.grants());
  }

  private static @Nullable String findUserCountError(
      AccessPolicy policy, String newName, int userCount) {
    // A deletion must not fail, and must not evict an earlier one.
    if (policy.getRevocations().deletedAtMsByUser().size() >= MAX_DELETED_USER_COUNT
        && !policy.getRevocations().deletedAtMsByUser().containsKey(newName)) {
      return "The cluster has reached maxDeletedUserCount=%d; reuse the name of a deleted user"
          .formatted(MAX_DELETED_USER_COUNT);
    }
    return userCount >= MAX_USER_COUNT
        ? "The cluster has reached maxUserCount=%d; delete a user".formatted(MAX_USER_COUNT)
        : null;
  }

  private static @Nullable String findRevocationError(AccessPolicy policy, Revocations added) {
    for (String serialNumber : added.serialNumbers()) {
      if (!SERIAL_NUMBER.matcher(serialNumber).matches()) {
        return "A serial number has up to 64 lower-case hexadecimal digits without leading zeros, but is '%s'"
            .formatted(serialNumber);
      }
    }
    for (String user : added.deletedAtMsByUser().keySet()) {
      if (User.findNameError(user) != null) {
        return "deleted_at_ms_by_user has an invalid user name: '%s'".formatted(user);
      }
    }
    Revocations all = policy.getRevocations().addAll(added);
    return all.serialNumbers().size() > MAX_SERIAL_NUMBER_COUNT
            || (!added.deletedAtMsByUser().isEmpty()
                && all.deletedAtMsByUser().size() > MAX_DELETED_USER_COUNT + MAX_USER_COUNT)
        ? "The cluster would exceed maxSerialNumberCount=%d or maxDeletedUserCount=%d; replace the authority instead"
            .formatted(MAX_SERIAL_NUMBER_COUNT, MAX_DELETED_USER_COUNT)
        : null;
  }

  private static @Nullable String findQuotaError(AccessPolicy policy, List<Quota> changes) {
    for (Quota change : changes) {
      if (change.findError() != null) {
        return change.findError();
      }
    }
    return policy.withChangedQuotas(changes).getQuotas().size() > Quota.MAX_COUNT
        ? "The cluster would exceed maxQuotaCount=%d; replace names by '*'"
            .formatted(Quota.MAX_COUNT)
        : null;
  }

  private static @Nullable String findVerifierError(List<PasswordVerifier> verifiers) {
    if (verifiers.stream().map(PasswordVerifier::mechanism).distinct().count() < verifiers.size()) {
      return "The verifiers repeat a mechanism: " + verifiers;
    }
    for (PasswordVerifier verifier : verifiers) {
      if (verifier.findError() != null) {
        return verifier.findError();
      }
    }
    return null;
  }

  private static @Nullable String findGrantError(AccessPolicy policy, List<Grant> grants) {
    for (Grant grant : grants) {
      if (grant.findError() != null) {
        return grant.findError();
      }
    }
    int existingCount =
        policy.usersByName().values().stream().mapToInt(user -> user.grants().size()).sum();
    return existingCount + grants.size() > MAX_GRANT_COUNT
        ? "The cluster would exceed maxGrantCount=%d; replace names by prefixes"
            .formatted(MAX_GRANT_COUNT)
        : null;
  }

  /** A revocation that matches nothing is an error, because the access may well remain. */
  private static @Nullable String findAbsentGrant(User user, AccessChange.RemoveGrants remove) {
    Set<Grant> existingGrants = new HashSet<>(user.grants());
    for (Grant grant : remove.grants()) {
      if (!existingGrants.contains(grant)) {
        return "User '%s' has no grant of %s on %s '%s'; 'flotilla acl list' shows the grants"
            .formatted(user.name(), grant.permission(), grant.resourceType(), grant.pattern());
      }
    }
    return null;
  }
}
