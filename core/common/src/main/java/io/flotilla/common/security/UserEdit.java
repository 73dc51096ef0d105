package io.flotilla.common.security;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change with the semantics of Kafka's ACL and SCRAM APIs: an addition creates its user, and the
 * removal of something absent is no error.
 *
 * @param verifiers each replaces the verifier of its mechanism
 */
public record UserEdit(
    String user,
    List<Grant> addedGrants,
    List<Grant> removedGrants,
    List<PasswordVerifier> verifiers,
    List<String> removedMechanisms) {

  public static UserEdit createGrant(String user, List<Grant> grants) {
    return new UserEdit(user, grants, List.of(), List.of(), List.of());
  }

  public static UserEdit createRevocation(String user, List<Grant> grants) {
    return new UserEdit(user, List.of(), grants, List.of(), List.of());
  }

  /** Returns null if {@code previous} is null and nothing is added. */
  public @Nullable User applyTo(@Nullable User previous) {
    if (previous == null) {
      return addedGrants.isEmpty() && verifiers.isEmpty()
          ? null
          : applyTo(new User(user, Role.NONE, List.of(), List.of()));
    }
    Set<String> replacedMechanisms = new HashSet<>(removedMechanisms);
    verifiers.forEach(verifier -> replacedMechanisms.add(verifier.mechanism()));
    Set<Grant> removedGrantSet = new HashSet<>(removedGrants);
    // HTTP Basic authentication checks the first verifier, which is thus the latest password.
    return new User(
        user,
        previous.role(),
        Stream.concat(
                verifiers.stream(),
                previous.verifiers().stream()
                    .filter(verifier -> !replacedMechanisms.contains(verifier.mechanism())))
            .toList(),
        Stream.concat(previous.grants().stream(), addedGrants.stream())
            .filter(grant -> !removedGrantSet.contains(grant))
            .distinct()
            .toList());
  }
}
