package io.flotilla.catalog.admin;

import io.flotilla.common.security.Grant;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.Role;
import java.util.List;

/** A change to one user. */
public sealed interface AccessChange {
  String user();

  /** Without {@code verifiers}, the user can authenticate only with a certificate. */
  record CreateUser(String user, Role role, List<PasswordVerifier> verifiers)
      implements AccessChange {}

  record SetRole(String user, Role role) implements AccessChange {}

  /** Empty {@code verifiers} remove the password. */
  record SetPassword(String user, List<PasswordVerifier> verifiers) implements AccessChange {}

  /** Deletes the user's grants too. */
  record DeleteUser(String user) implements AccessChange {}

  record AddGrants(String user, List<Grant> grants) implements AccessChange {}

  record RemoveGrants(String user, List<Grant> grants) implements AccessChange {}
}
