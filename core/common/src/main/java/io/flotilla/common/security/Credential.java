package io.flotilla.common.security;

import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client has proven. Any node can evaluate it against its own {@link AccessPolicy}. */
public sealed interface Credential {
  String name();

  /** Returns the principal that this authenticates, or null if {@code policy} has ended it. */
  @Nullable User findUser(AccessPolicy policy);

  /** The client knows the password of {@code verifier}. */
  @Tag(7410)
  @Since(5)
  record Password(String name, PasswordVerifier verifier) implements Credential {
    @Override
    public @Nullable User findUser(AccessPolicy policy) {
      User user = policy.findUser(name);
      return user != null && user.verifiers().contains(verifier) ? user : null;
    }
  }

  /**
   * The client has the key of a user's or an operator's certificate.
   *
   * @param serialNumbers each entry of {@link Revocations#serialNumbers} that would revoke it
   */
  @Tag(7411)
  @Since(5)
  record Certificate(String name, boolean operator, long issuedAtMillis, List<String> serialNumbers)
      implements Credential {
    public boolean isRevoked(AccessPolicy policy) {
      Revocations revocations = policy.getRevocations();
      Long deletedAtMillis = revocations.deletedAtMsByUser().get(name);
      return revocations.containsAny(serialNumbers)
          || (deletedAtMillis != null && issuedAtMillis <= deletedAtMillis);
    }

    @Override
    public @Nullable User findUser(AccessPolicy policy) {
      if (isRevoked(policy)) {
        return null;
      }
      User user = policy.findUser(name);
      return operator
          ? new User(name, Role.OPERATOR, List.of(), user == null ? List.of() : user.grants())
          : user;
    }
  }
}
