package io.flotilla.catalog.admin;

import io.flotilla.common.security.Grant;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.Role;
import io.flotilla.schema.Tag;
import java.util.List;

/** A change to one user. */
public sealed interface AccessChange {
  String user();

  /** Without {@code verifiers}, the user can authenticate only with a certificate. */
  @Tag(0xc86eff07)
  record CreateUser(String user, Role role, List<PasswordVerifier> verifiers)
      implements AccessChange {}

  @Tag(0xd98847d8)
  record SetRole(String user, Role role) implements AccessChange {}

  /** Empty {@code verifiers} remove the password. */
  @Tag(0x228600fd)
  record SetPassword(String user, List<PasswordVerifier> verifiers) implements AccessChange {}

  /** Deletes the user's grants too. */
  @Tag(0xdffff436)
  record DeleteUser(String user) implements AccessChange {}

  @Tag(0x62e12ab8)
  record AddGrants(String user, List<Grant> grants) implements AccessChange {}

  @Tag(0xc24f289b)
  record RemoveGrants(String user, List<Grant> grants) implements AccessChange {}
}
