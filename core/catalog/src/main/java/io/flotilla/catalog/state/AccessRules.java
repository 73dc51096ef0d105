package io.flotilla.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.common.quota.Quota;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Revocations;
import io.flotilla.common.security.User;
import io.flotilla.common.security.UserEdit;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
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

  private static final Pattern USER_NAME = Pattern.compile("[A-Za-z0-9._@-]{1,64}");
  private static final Pattern SERIAL_NUMBER = Pattern.compile("0|-?[1-9a-f][0-9a-f]{0,63}");
  private static final Pattern RESOURCE_PATTERN = Pattern.compile("[^*\\p{Cntrl}]{1,255}\\*?|\\*");
  private static final Map<String, Integer> KEY_BYTES_BY_MECHANISM =
      Map.of("SCRAM-SHA-256", 32, "SCRAM-SHA-512", 64);

  // The range of iteration counts that Kafka clients accept.
  private static final int MIN_ITERATION_COUNT = 4096;
  private static final int MAX_ITERATION_COUNT = 16_384;
  private static final int MIN_SALT_BYTES = 16;
  private static final int MAX_SALT_BYTES = 64;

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
    if (findNameError(change.user()) != null) {
      return findNameError(change.user());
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
          AccessChange.DeleteUser _,
          AccessChange.RevokeCertificates _,
          AccessChange.SetQuotas _,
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
        || !(change instanceof AccessChange.AddGrants || change instanceof AccessChange.EditUsers)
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
    User user = policy.findUser(change.user());
    if (user == null) {
      return change instanceof AccessChange.DeleteUser;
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
          AccessChange.RevokeCertificates _,
          AccessChange.SetQuotas _,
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

  private static @Nullable String findNameError(String name) {
    return USER_NAME.matcher(name).matches()
        ? null
        : "A user name has 1 to 64 letters, digits and characters of '._@-', but is '%s'"
            .formatted(name);
  }

  private static @Nullable String findEditError(AccessPolicy policy, List<UserEdit> edits) {
    Set<String> names = new HashSet<>();
    int userCount = policy.usersByName().size();
    for (UserEdit edit : edits) {
      if (!names.add(edit.user())) {
        return "edits names user '%s' twice".formatted(edit.user());
      }
      String error = findNameError(edit.user());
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
      if (!USER_NAME.matcher(user).matches()) {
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
      Integer keyBytes = KEY_BYTES_BY_MECHANISM.get(verifier.mechanism());
      if (keyBytes == null) {
        return "mechanism must be SCRAM-SHA-256 or SCRAM-SHA-512, but is '%s'"
            .formatted(verifier.mechanism());
      }
      if (verifier.iterationCount() < MIN_ITERATION_COUNT
          || verifier.iterationCount() > MAX_ITERATION_COUNT) {
        return "iteration_count must be from %d to %d, but is %d"
            .formatted(MIN_ITERATION_COUNT, MAX_ITERATION_COUNT, verifier.iterationCount());
      }
      if (verifier.salt().length < MIN_SALT_BYTES
          || verifier.salt().length > MAX_SALT_BYTES
          || verifier.storedKey().length != keyBytes
          || verifier.serverKey().length != keyBytes) {
        return "A verifier for %s needs a salt of %d to %d bytes and two keys of %d bytes"
            .formatted(verifier.mechanism(), MIN_SALT_BYTES, MAX_SALT_BYTES, keyBytes);
      }
    }
    return null;
  }

  private static @Nullable String findGrantError(AccessPolicy policy, List<Grant> grants) {
    for (Grant grant : grants) {
      if (!RESOURCE_PATTERN.matcher(grant.pattern()).matches()) {
        return "A pattern is a name of up to 255 characters, a prefix followed by '*', or '*', but is '%s'"
            .formatted(grant.pattern());
      }
      if (grant.resourceType() == ResourceType.CONSUMER_GROUP
          && (grant.permission() == Permission.WRITE || grant.permission() == Permission.CREATE)) {
        return "The permission '%s' does not apply to consumer group '%s'; a member needs 'read'"
            .formatted(grant.permission().name().toLowerCase(Locale.ROOT), grant.pattern());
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
